// The cluster time in the metadata store.
//
// Invariant: a node saves a time before it starts from it or jumps to it. A cluster that restarts therefore never
// finds logs more than kMaxSaveDelay in its future, provided that the store was reachable when it stopped.
#pragma once

#include <optional>
#include <vector>

#include "core/running_time.h"
#include "metadata/records.h"

namespace storylog {

constexpr const char* kSavedTimeKey = "clock";
constexpr Duration kSaveInterval = 3s;
// Bounds the age of the saved time while the cluster runs.
constexpr Duration kMaxSaveDelay = 5s;

struct SavedTimeRecord {
  static constexpr uint8_t kFormatVersion = 1;

  Timestamp time;
  // Releases up to 0.4.0 kept the running time in these two fields: the cluster had run until `time - downtime`, and
  // for up to kMaxSaveDelay longer, except in `gaps`.
  std::vector<TimeGap> gaps;
  Duration downtime{};
  bool is_converted = false;  // The running time has its own keys.

  // Returns the running time of an unconverted record. It is no less than any that the old release has applied before
  // `max_end`, which must be at least `time`.
  RunningTime convert_running_time(Timestamp max_end) const;

  STORYLOG_FIELDS((1, time), (2, gaps), (3, downtime), (70, is_converted))
};

// Destruction discards pending callbacks.
class SavedTime {
 public:
  explicit SavedTime(MetadataStore& metadata) : metadata_(metadata) {}

  // As of the last finished call; the epoch if none was ever saved.
  Timestamp get_time() const { return stored_.record ? stored_.record->time : Timestamp(); }

  void load_time(Callback<void> callback);
  // After a success, the saved time is less than kSaveInterval below `time`.
  void save_time(Timestamp time, Callback<void> callback);
  // Saves `time` if it is later, but fails if the saved time is no longer get_time(), which shows that another node
  // runs. The same transaction creates the running time's keys from an unconverted record.
  void save_start_time(Timestamp time, Callback<void> callback);

 private:
  void update_time(Timestamp time, std::optional<Timestamp> expected_time, Callback<void> callback);
  Callback<StoredRecord<SavedTimeRecord>> make_reply_handler(Callback<void> callback);

  MetadataStore& metadata_;
  StoredRecord<SavedTimeRecord> stored_;
  CallbackScope scope_;
};

}  // namespace storylog
