#pragma once

#include <algorithm>
#include <map>

#include "keeper/ids/published_ids.h"

namespace storylog::keeper {

struct FakeIdFiles {
  std::map<IdFingerprint, IdRecord> records;
  Duration lookup_delay = 30ms;
  bool is_reachable = true;
  bool has_false_positives = false;
};

// Knows no more than the PublishedIds contract entitles it to, so a keeper that breaks it stores a duplicate.
class FakePublishedIds final : public PublishedIds {
 public:
  FakePublishedIds(Runtime& runtime, const FakeIdFiles& runs) : runtime_(runtime), runs_(runs) {}

  void add_trimmed_id(IdFingerprint fingerprint, TimeRange range) override {
    trimmed_ids_[fingerprint] = range.end - 1ns;
  }
  void advance_trim_point(Timestamp time) override { trim_point_ = std::max(trim_point_, time); }
  void skip_trim_point(Timestamp time) override {
    skipped_through_ = std::max(skipped_through_, time);
    advance_trim_point(time);
  }

  void keep_filters() override {}
  Timestamp get_expired_through() const override { return {}; }

  bool may_contain(IdFingerprint fingerprint, Timestamp /*id_time*/, Timestamp start) override {
    if (runs_.has_false_positives && start == Timestamp()) return true;
    const bool is_trimmed = trimmed_ids_.contains(fingerprint) && trimmed_ids_.at(fingerprint) >= start;
    return is_trimmed || (skipped_through_ > start && find_id(fingerprint, skipped_through_));
  }

  void find_ids(std::vector<QueriedId> ids, Timestamp /*start*/,
                Callback<std::vector<std::optional<IdRecord>>> callback) override {
    std::vector<std::optional<IdRecord>> records(ids.size());
    std::ranges::transform(ids, records.begin(), [&](const QueriedId& id) {
      const std::optional<IdRecord> record = find_id(id.fingerprint, id.unfiltered_range.end);
      if (record && record->timestamp >= id.unfiltered_range.start) return record;
      return may_contain(id.fingerprint, id.id_time, {}) ? find_id(id.fingerprint, trim_point_) : std::nullopt;
    });
    timers_.emplace_back(runtime_.create_timer())->start(runs_.lookup_delay, [this, callback, records] {
      runs_.is_reachable ? callback(records) : callback(Error{ErrorCode::kUnavailable, "no merger answers"});
    });
  }

  void check_expiry(Timestamp /*timestamp*/, Callback<ExpiryStatus> callback) override {
    timers_.emplace_back(runtime_.create_timer())->start(0ms, [callback] { callback(ExpiryStatus()); });
  }

 private:
  std::optional<IdRecord> find_id(IdFingerprint fingerprint, Timestamp end) const {
    const auto record = runs_.records.find(fingerprint);
    if (record == runs_.records.end() || record->second.timestamp >= end) return std::nullopt;
    return record->second;
  }

  Runtime& runtime_;
  const FakeIdFiles& runs_;
  std::map<IdFingerprint, Timestamp> trimmed_ids_;
  Timestamp trim_point_;
  Timestamp skipped_through_;
  std::vector<std::unique_ptr<Timer>> timers_;
};

}  // namespace storylog::keeper
