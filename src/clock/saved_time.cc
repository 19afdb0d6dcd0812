#include "clock/saved_time.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {
namespace {

constexpr size_t kMaxGapCount = 64;
constexpr Duration kTickInterval = 500ms;

// Above the limit, it moves the shortest run between two gaps to before them, which makes no event older.
void add_gap(std::vector<TimeGap>& gaps, const TimeGap& gap) {
  gaps.push_back(gap);
  if (gaps.size() <= kMaxGapCount) return;
  const auto get_preceding_run = [&](size_t index) { return gaps[index].start - gaps[index - 1].end; };
  size_t index = 1;
  for (size_t candidate = 2; candidate < gaps.size(); ++candidate) {
    if (get_preceding_run(candidate) < get_preceding_run(index)) index = candidate;
  }
  gaps[index].start = gaps[index - 1].start + get_preceding_run(index);
  gaps.erase(gaps.begin() + static_cast<ptrdiff_t>(index) - 1);
}

}  // namespace

Timestamp SavedTimeRecord::skip_gaps(Timestamp start, Timestamp end) const {
  SavedTimeRecord record = *this;
  record.skip_to_time(time);
  return storylog::skip_gaps(record.gaps, start, end);
}

void SavedTimeRecord::skip_to_time(Timestamp later_time) {
  const TimeGap gap{std::min(time, get_running_through() + kMaxSaveDelay), later_time};
  if (gap.start < gap.end) gaps.push_back(gap);
  time = later_time;
  downtime = {};
}

SavedTime::SavedTime(Runtime& runtime, MetadataStore& metadata)
    : runtime_(runtime),
      metadata_(metadata),
      tick_time_(runtime.get_monotonic_time()),
      tick_timer_(runtime, kTickInterval, [this] { record_tick(); }) {}

void SavedTime::set_cluster_running(bool is_cluster_running) {
  if (is_cluster_running == is_cluster_running_) return;
  record_tick();
  is_cluster_running_ = is_cluster_running;
}

void SavedTime::record_tick() {
  tick_running_time_ = get_running_time();
  tick_time_ = runtime_.get_monotonic_time();
}

Duration SavedTime::get_running_time() const {
  if (!is_cluster_running_) return tick_running_time_;
  return tick_running_time_ + std::min<Duration>(runtime_.get_monotonic_time() - tick_time_, 2 * kTickInterval);
}

void SavedTime::load_time(Callback<void> callback) {
  read_record<SavedTimeRecord>(metadata_, kSavedTimeKey, make_reply_handler(std::move(callback)));
}

void SavedTime::save_time(Timestamp time, Callback<void> callback) {
  update_time(time, std::nullopt, /*ends_downtime=*/is_cluster_running_, std::move(callback));
}

void SavedTime::save_jump(Timestamp time, Callback<void> callback) {
  update_time(time, std::nullopt, /*ends_downtime=*/true, std::move(callback));
}

void SavedTime::save_start_time(Timestamp time, Callback<void> callback) {
  const Timestamp previous_time = get_time();
  auto on_saved = [=, this, callback = std::move(callback)](const Result<void>& saved) {
    if (!saved || get_time() == time || get_time() == previous_time) return callback(saved);
    callback(make_error(ErrorCode::kUnavailable, "another node has saved the cluster time {}", get_time()));
  };
  update_time(time, previous_time, /*ends_downtime=*/true, std::move(on_saved));
}

RunningTime SavedTime::get_running_time_until(Timestamp time, bool includes_unsaved_time) const {
  if (!stored_.record) return {};
  if (!includes_unsaved_time || !is_cluster_running_) time = std::min(time, get_running_through() + kMaxSaveDelay);
  const std::optional<TimeGap> gap = find_new_gap(*stored_.record, time);
  return {gap ? gap->start : time, stored_.record->gaps};
}

Timestamp SavedTime::subtract_running_time(Timestamp time, Duration duration) const {
  return get_running_time_until(time, /*includes_unsaved_time=*/true).subtract_duration(duration);
}

std::optional<TimeGap> SavedTime::find_new_gap(const SavedTimeRecord& record, Timestamp time) const {
  const Timestamp measured_time =
      stored_.record ? get_running_through() + (get_running_time() - read_running_time_) : Timestamp();
  const TimeGap gap{std::max(record.get_running_through(), measured_time) + kMaxSaveDelay, time};
  return gap.start < gap.end ? std::optional(gap) : std::nullopt;
}

void SavedTime::update_time(Timestamp time, std::optional<Timestamp> expected_time, bool ends_downtime,
                            Callback<void> callback) {
  const auto raise_time = [=, this](std::optional<SavedTimeRecord>& stored, Transaction&) {
    SavedTimeRecord record = stored.value_or(SavedTimeRecord{});
    const Timestamp previous_time = ends_downtime ? record.get_running_through() : record.time;
    if (expected_time ? record.time != *expected_time || time <= record.time : time < previous_time + kSaveInterval)
      return false;
    if (const std::optional<TimeGap> gap = find_new_gap(record, time); gap && ends_downtime) {
      if (stored) STORYLOG_LOG(kInfo, "the time from {} to {} does not count towards retention", gap->start, gap->end);
      add_gap(record.gaps, *gap);
    }
    const Timestamp running_through = ends_downtime ? time : record.get_running_through();
    record.time = std::max(record.time, time);
    record.downtime = record.time - running_through;
    stored = std::move(record);
    return true;
  };
  update_record<SavedTimeRecord>(metadata_, scope_, kSavedTimeKey, stored_, raise_time,
                                 make_reply_handler(std::move(callback)));
}

Callback<StoredRecord<SavedTimeRecord>> SavedTime::make_reply_handler(Callback<void> callback) {
  return scope_.bind([this, start_time = get_running_time(),
                      callback = std::move(callback)](const Result<StoredRecord<SavedTimeRecord>>& stored) {
    if (!stored) return callback(stored.error());
    if (stored->revision > stored_.revision) {
      const Timestamp previous_running_through = get_running_through();
      stored_ = *stored;
      if (get_running_through() != previous_running_through) read_running_time_ = start_time;
    }
    callback({});
  });
}

}  // namespace storylog
