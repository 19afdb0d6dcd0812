#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "metadata/mirror/mirror_objects.h"
#include "metadata/prefix_watcher.h"
#include "runtime/health_checks.h"

namespace storylog {

struct MirrorTiming {
  Duration urgent_delay;    // From a change of an urgent key to its write.
  Duration deferred_delay;  // The same for a deferred key.
  Duration grace_period;    // For which the destination may still lose an object after confirming it.
};

using ValueObserver = std::function<void(const std::string& key, const std::string& value)>;

// Copies every metadata key to an object store: a snapshot, then the changes that a watch reports. Several mirrors may
// share a destination. A new snapshot follows once the changes outweigh the last one, or after a few minutes, which
// also repairs a destination that has lost objects. It is computed from a copy in memory, without a request to etcd.
// About once an hour that copy is compared with a listing and corrected, while the changes continue to be written.
// A new mirror continues from the destination's objects if they are verified and etcd still has the later changes;
// otherwise it lists all keys.
//
// Invariants:
// - The copy is always a state that etcd had: each object of changes starts at the revision where the previous one
//   ends, and a failed write is repeated with the later changes. Recovery thus never sees half a transaction.
// - Objects are deleted only on the evidence of a snapshot that is older than the grace period and is not the newest,
//   because the destination may lose a younger one.
class MetadataMirror {
 public:
  // The references must outlive the mirror. `on_value` gets each key's initial value, and every later one.
  MetadataMirror(Runtime& runtime, MetadataStore& store, ObjectStore& destination, MirrorTiming timing,
                 ValueObserver on_value = {});

  // Succeeds when the destination durably has all changes through `revision`. `is_urgent` cuts the delay of deferred
  // keys short.
  void wait_for_revision(Revision revision, bool is_urgent, Callback<void> callback);

  // Returns a snapshot of the keys that start with `prefix`, as of the last write.
  Result<MirrorObject> list_written_keys(const std::string& prefix) const;

  // Returns whether the watch has reached `revision`, and no write has failed or run for more than
  // `max_write_duration`.
  bool is_current(Revision revision, Duration max_write_duration) const;

  // Returns whether it waits for its first listing of the store, or for the first change after a resumed copy.
  bool is_loading() const { return watcher_ && !has_read_store_; }

  void report_problems(Problems& problems) const {
    if (!status_) problems.push_back("cannot save a copy of the metadata: " + status_.error().message);
  }
  // Returns the newest snapshot and the objects of changes that follow it.
  const std::vector<ObjectInfo>& get_required_objects() const { return required_objects_; }
  // Returns whether no job uses the destination, so that destruction does not block.
  bool is_idle() const { return watcher_ && !is_writing_ && !is_writing_snapshot_ && !is_deleting_; }

 private:
  struct Waiter {
    bool is_urgent = false;
    Callback<void> callback;
  };
  struct Snapshot {
    ObjectInfo object;
    MonotonicTime write_time;
  };

  void resume_copy(Result<std::optional<MirrorObject>> stored);
  void start_watcher(Revision known_revision);
  void replace_copy(MirrorObject snapshot);
  void handle_listing(KeyListing listing);
  void handle_changes(const std::vector<KeyChange>& changes);
  void schedule_write(Duration delay);
  void advance_state();
  void write_pending_object();
  void finish_write(MirrorObject object, const Result<ObjectInfo>& written);
  void start_audit_if_due();
  void write_snapshot_if_due();
  void record_snapshot(const ObjectInfo& object);

  Runtime& runtime_;
  MetadataStore& store_;
  ObjectStore& destination_;
  const MirrorTiming timing_;
  const ValueObserver on_value_;
  MirrorObject pending_;                     // What the watch has reported since the start of the last write.
  std::optional<MonotonicTime> write_time_;  // Set while `pending_` has content.
  MonotonicTime write_start_time_;
  bool has_read_store_ = false;
  bool is_writing_ = false;
  bool is_writing_snapshot_ = false;
  bool is_deleting_ = false;
  Result<void> status_;  // Of the last write.
  Revision durable_revision_;
  std::multimap<Revision, Waiter> waiters_;
  std::deque<Snapshot> snapshots_;
  std::vector<ObjectInfo> required_objects_;
  std::shared_ptr<MirrorObject> last_snapshot_;  // Only the job that writes the next snapshot accesses the object.
  std::vector<MirrorObject> later_changes_;      // Written, but not yet applied to `last_snapshot_`.
  uint64_t change_bytes_ = 0;                    // Written since the last snapshot.
  MonotonicTime next_audit_time_;
  std::shared_ptr<KeyListing> audit_listing_;  // For the first snapshot that has reached its revision.
  std::unique_ptr<Timer> timer_;
  CallbackScope scope_;
  std::unique_ptr<WorkerPool> workers_;
  std::optional<PrefixWatcher> watcher_;
};

}  // namespace storylog
