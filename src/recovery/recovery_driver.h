#pragma once

#include <memory>
#include <optional>

#include "metadata/records.h"
#include "recovery/metadata_rebuild.h"
#include "runtime/concurrent_loop.h"
#include "runtime/periodic_timer.h"

namespace storylog {

// Marks an empty store as being recovered, or adds `lost_nodes` to the recovery that is pending there. `cluster` is
// zero if it is unknown. Yields the store's record, which has no pending recovery if the store holds a usable cluster;
// nothing was changed then. The last call decides `keeps_tokens`, or fails if the tokens are already written otherwise.
void start_recovery(Runtime& runtime, MetadataStore& store, const CallbackScope& scope, ClusterId cluster,
                    const LostNodes& lost_nodes, const Callback<StoredRecord<ClusterRecord>>& callback);

// Competes for the ownership of a pending recovery, and as its owner finishes it: waits for the report of every node,
// seals the input, reads the archive, writes all keys, deletes the reports, and finally completes the ClusterRecord.
//
// Keys that rely on unconfirmed archive objects are not written. The driver waits for a grace period, in which the seal
// excludes any upload, reads those objects whole, and computes the keys again without the ones that did not survive.
//
// Every transaction requires the owner's claim, and no node uses the store before the last one, so a driver may be
// destroyed or paused at any point. Another takes over after a few seconds without a heartbeat.
class RecoveryDriver {
 public:
  // `cluster` has an id and a pending recovery. `archive` may be null. The references must outlive the driver.
  RecoveryDriver(Runtime& runtime, MetadataStore& store, ObjectStore* archive, StoredRecord<ClusterRecord> cluster);

  // Lets another driver take over at once, and stops this one.
  void release_ownership(const Task& on_done);

 private:
  void handle_tick();
  void observe_owner();
  void claim_ownership(Revision previous_claim);
  void reset_ownership();

  // The steps of one attempt, in order.
  void start_attempt();
  void read_archive_mirror();
  void read_input();
  void read_report(const KeyValue& header_entry, const Callback<void>& on_done);
  void evaluate_input();
  void read_archive();
  void read_shared_objects(const std::vector<size_t>& directory_indexes);
  void read_packs(std::vector<StoryId> stories);
  void read_empty_tails();
  void add_tables(const std::vector<ArchivedTable>& tables);
  void rebuild_keys(ObjectStore* archive);
  void confirm_files(RecoveryOutput output, Duration grace_period);
  void write_keys(RecoveryOutput output);
  void finish_recovery(const ClusterRecord& result);

  // Returns a callback that continues the attempt with `on_success`, or ends it.
  template <typename T, typename Function>
  Callback<T> continue_with(Function on_success);
  template <typename T>
  void run_archive_job(Result<T> (*job)(ObjectStore&), const std::function<void(T)>& on_success);
  void wait_for_next_attempt(std::string obstacle);
  void run_steps(size_t count, size_t max_concurrency, const FallibleOperation& step, const Task& on_success);
  void commit_as_owner(Transaction transaction, const Callback<void>& callback);
  void commit_in_batches(std::vector<Transaction::Write> writes, const Task& on_success);

  Runtime& runtime_;
  MetadataStore& store_;
  ObjectStore* const archive_;
  const StoredRecord<ClusterRecord> cluster_;
  Revision claim_;  // Zero unless this driver is the owner.
  Revision observed_heartbeat_;
  MonotonicTime observed_time_;
  bool is_request_pending_ = false;     // Of handle_tick.
  Revision seal_;                       // Zero unless the input is sealed.
  bool has_archive_mirror_ = false;     // `input_` has been offered it.
  std::string archive_error_;           // Otherwise, why not.
  bool is_history_unverified_ = false;  // Of the archive's mirror.
  // If the archive's mirror is unreadable, the position of its last object. A node's mirror from there on replaces it.
  std::optional<MirrorPosition> unread_position_;
  bool has_archive_files_ = false;  // `input_` has them, as of a time after the seal.
  RecoveryInput input_;
  bool has_waited_ = false;                       // For a grace period since the seal.
  std::map<SegmentFileId, bool> verified_files_;  // Whether each was intact after that wait.
  RecoveryProgress progress_;
  std::optional<PeriodicTimer> tick_timer_;
  std::unique_ptr<Timer> attempt_timer_;
  CallbackScope scope_;  // Of the current ownership, or of the wait for it.
  std::unique_ptr<WorkerPool> workers_;
  std::unique_ptr<WorkerPool> pack_workers_;  // Null unless there are many stories.
};

}  // namespace storylog
