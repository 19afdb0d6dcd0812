#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "core/event_record.h"
#include "keeper/ids/id_table.h"
#include "keeper/ids/published_ids.h"
#include "keeper/ids/registration.h"
#include "keeper/ids/surviving_ids.h"
#include "keeper/state/shard_record.h"

namespace storylog::keeper {

using PublishedIdsFactory = std::function<std::unique_ptr<PublishedIds>(StoryId, HashRange)>;

// `event` must have its final timestamp.
IdEntry make_id_entry(const EventView& event, IdFingerprint fingerprint);

// A trim point. While a copy exists, no id at or above it leaves the table.
using TrimPin = std::shared_ptr<const Timestamp>;

// The operation ids that one replica knows for one story. The story's shards in the partition share them, so a
// handoff inside the partition copies none.
//
// Invariant: every id in an open shard's hash range is in the table, or lies below the trim point and is covered by
// that shard's PublishedIds. If the story routes by writer, that holds for generated ids. For all others it holds on
// the id owner, whose table may have a registration in place of the event.
class StoryIds {
 public:
  // Holds the committed ids in log order, followed by the leader's reservations.
  const IdTable& get_table() const { return table_; }
  uint64_t get_committed_end_sequence() const { return table_.get_end_sequence() - reservation_count_; }
  Timestamp get_trim_point() const { return trim_point_; }
  TrimPin pin_trim_point();
  // `record` is that of a registration's entry in the table.
  const Registration& get_registration(const IdRecord& record) const {
    return registrations_[record.content_checksum - first_registration_number_].registration;
  }
  // Requires that the shard has not ended.
  PublishedIds& get_published_ids(ShardId shard) const { return *ranges_.at(shard).published_ids; }

  // The highest ShardRecord::ids_expired_through. The leader raises it with its reservations, before they commit.
  Timestamp get_expired_through() const { return expired_through_; }
  void raise_expired_through(Timestamp time) { expired_through_ = std::max(expired_through_, time); }

  // Starts to read them if `record` is an id owner that has waited in vain for the publication of its lost range.
  void load_surviving_ids(Session& session, const ShardRecord& record, Timestamp partition_clock);
  // Returns null unless they are complete through `record.lost_through`.
  std::shared_ptr<const SurvivingIds> find_surviving_ids(const ShardRecord& record) const {
    return surviving_ids_ && surviving_ids_->get_complete_through() >= std::max(record.lost_through, Timestamp(1ns))
               ? surviving_ids_
               : nullptr;
  }

  // The leader reserves ids in the order in which it logs them.
  void reserve_id(const IdEntry& entry);
  void reserve_registration(const RegisteredIds& ids);
  void drop_reservations();

  // Applies the next committed id. That is the oldest reservation if there is one, so `make_entry()` is not needed.
  template <typename Function>
  void commit_id(Function make_entry) {
    if (reservation_count_ > 0) {
      --reservation_count_;
    } else {
      table_.push_back(make_entry());
    }
  }

  void commit_registration(const RegisteredIds& ids);

  void apply_shard_record(const ShardRecord& record, const PublishedIdsFactory& create_published_ids);
  void remove_shard(ShardId shard) { ranges_.erase(shard); }
  // Declares that this replica never held the ids below the trim point.
  void skip_trimmed_ids();

  // Moves up to `max_count` unpinned ids below the trim point out of the table, and returns their number.
  size_t release_trimmed_ids(size_t max_count);
  // Returns whether a pin below the trim point limited the last release.
  bool has_earlier_pin() const { return !earlier_pins_.empty(); }

 private:
  struct Range {
    ShardDescriptor shard;
    std::shared_ptr<PublishedIds> published_ids;
    Timestamp skipped_through;

    HashRange get_hash_range() const { return is_id_owner(shard) ? HashRange() : shard.hash_range; }
    void skip_through(Timestamp trim_point);
  };

  struct StoredRegistration {
    Registration registration;
    uint64_t end_sequence = 0;  // Of its entries in the table.
  };

  void add_registration(const RegisteredIds& ids);

  IdTable table_;
  BlockDeque<StoredRegistration> registrations_;
  uint64_t first_registration_number_ = 0;
  ShardId handing_off_owner_;  // The last id owner that started a handoff, and its successor with hash 0.
  ShardId next_owner_;
  size_t reservation_count_ = 0;
  Timestamp trim_point_;
  TrimPin pin_;                        // Of `trim_point_`, or null.
  std::vector<TrimPin> earlier_pins_;  // Ascending.
  Timestamp expired_through_;
  std::shared_ptr<const SurvivingIds> surviving_ids_;
  std::map<ShardId, Range> ranges_;  // Of the importing and open shards.
};

}  // namespace storylog::keeper
