#include "clock/saved_time.h"

#include <algorithm>

#include "metadata/keys.h"

namespace storylog {

RunningTime SavedTimeRecord::convert_running_time(Timestamp max_end) const {
  return {.end = std::min(time - downtime + kMaxSaveDelay, max_end), .gaps = gaps, .legacy_end = time - downtime};
}

void SavedTime::load_time(Callback<void> callback) {
  read_record<SavedTimeRecord>(metadata_, kSavedTimeKey, make_reply_handler(std::move(callback)));
}

void SavedTime::save_time(Timestamp time, Callback<void> callback) {
  update_time(time, std::nullopt, std::move(callback));
}

void SavedTime::save_start_time(Timestamp time, Callback<void> callback) {
  const Timestamp previous_time = get_time();
  auto on_saved = [=, this, callback = std::move(callback)](const Result<void>& saved) {
    if (!saved || get_time() == time || get_time() == previous_time) return callback(saved);
    callback(make_error(ErrorCode::kUnavailable, "another node has saved the cluster time {}", get_time()));
  };
  update_time(time, previous_time, std::move(on_saved));
}

void SavedTime::update_time(Timestamp time, std::optional<Timestamp> expected_time, Callback<void> callback) {
  const auto raise_time = [=](std::optional<SavedTimeRecord>& stored, Transaction& transaction) {
    const Timestamp previous_time = stored ? stored->time : Timestamp();
    if (expected_time && previous_time != *expected_time) return false;
    const Timestamp new_time = std::max(previous_time, time);
    if (stored && !stored->is_converted) {
      const std::string running_time = serialize_versioned(stored->convert_running_time(new_time));
      transaction.writes = {{kRunningTimeKey, running_time}, {kAppliedRunningTimeKey, running_time}};
    } else if (new_time - previous_time < (expected_time ? 1ns : kSaveInterval)) {
      return false;
    }
    stored = {.time = new_time, .is_converted = true};
    return true;
  };
  update_record<SavedTimeRecord>(metadata_, scope_, kSavedTimeKey, stored_, raise_time,
                                 make_reply_handler(std::move(callback)));
}

Callback<StoredRecord<SavedTimeRecord>> SavedTime::make_reply_handler(Callback<void> callback) {
  return scope_.bind([this, callback = std::move(callback)](const Result<StoredRecord<SavedTimeRecord>>& stored) {
    if (!stored) return callback(stored.error());
    if (stored->revision > stored_.revision) stored_ = *stored;
    callback({});
  });
}

}  // namespace storylog
