#pragma once

#include <memory>
#include <optional>

#include "clock/synchronized_clock.h"
#include "metadata/keys.h"
#include "metadata/mirror/local_mirror.h"
#include "metadata/mirror/mirrored_store.h"
#include "metadata/records.h"
#include "metadata/shared_watch_store.h"
#include "node/data_directory.h"
#include "node/health_service.h"
#include "node/node_options.h"
#include "node/registration_monitor.h"
#include "node/rollback_detector.h"
#include "node/version_tracker.h"
#include "recovery/recovery_driver.h"
#include "recovery/report_sender.h"
#include "recovery/time_recorder.h"
#include "role/node_context.h"
#include "schema/coordinator_messages.h"
#include "storage/object_store.h"

namespace storylog {

// One server process on any Runtime. It locks and verifies the data directory, joins or creates the cluster,
// listens, waits for the cluster time, registers itself and constructs its role.
//
// If the metadata store is being recovered, the node first takes part in that.
//
// Start-up waits without limit for the metadata store and for the cluster time. Any other failure ends the process
// through Runtime::terminate_process. Destroy the node only when its event loop will run no further callback.
class Node {
 public:
  // Returns the archive, which must outlive the node, or null if none is configured. Only a merger calls it.
  using ArchiveFactory = std::function<Result<ObjectStore*>(ClusterId)>;

  // The references must outlive the node.
  // Calls `on_started`, if given, once the role exists.
  Node(Runtime& runtime, MetadataStore& metadata, ArchiveFactory open_archive, NodeOptions options,
       Task on_started = {});

  // Makes the node refuse metadata that is empty, rolled back or another cluster's: during start-up by ending the
  // process, and later by treating it as unavailable. `store` is the node's store. Call it before the event loop runs.
  // If a recovery has begun there, or a clone has registered with the node's address, a running node calls
  // `restart_node`, which must replace it by a new one.
  void guard_metadata(GuardedStore& store, Task restart_node) {
    guarded_store_ = &store;
    restart_node_ = std::move(restart_node);
  }

  // It does not listen before the event loop runs.
  RpcServer& get_server() { return server_; }
  // Returns null until the role exists.
  const NodeContext* get_context() const { return context_.get(); }

  // Like Role::prepare_shutdown. During start-up it abandons the remaining steps.
  void prepare_shutdown(Task on_stopped);

 private:
  // The steps of start-up, in order.
  Result<void> open_data_directory();
  void migrate_cluster_record();
  void load_cluster_id();
  Result<void> take_part_in_recovery(const StoredRecord<ClusterRecord>& stored);
  void refuse_metadata(const StoredRecord<ClusterRecord>& stored, const Error& error);
  void start_rollback_detector(const ClusterRecord& cluster);
  Result<void> open_archive();
  Result<void> start_listening();
  void check_previous_registration();
  void start_clock();
  void register_node();
  void finish_registration(Revision revision);
  void load_unknown_ranges();
  void start_role();

  // Ends the process if the node was removed. Otherwise passes on the node's record and its state.
  // Repeats `step` if the metadata store fails.
  void check_admission(
      void (Node::*step)(),
      std::function<void(const StoredRecord<NodeRecord>&, const StoredRecord<NodeStateRecord>&)> on_admitted);
  void handle_replacement(const NodeRecord& replacement);
  void handle_guard_violation(const Error& error);
  void check_for_recovery();
  void retry_step(void (Node::*step)(), const Error& error);

  Runtime& runtime_;
  MetadataStore& metadata_;
  GuardedStore* guarded_store_ = nullptr;
  Task restart_node_;
  bool is_checking_for_recovery_ = false;
  ArchiveFactory open_archive_;
  ObjectStore* archive_ = nullptr;
  NodeOptions options_;
  Task on_started_;
  std::shared_ptr<File> directory_lock_;
  NodeIdentity identity_;                              // The cluster id is zero while the directory is uninitialized.
  std::pair<RecoveryId, Revision> observed_recovery_;  // The next two belong to it.
  std::optional<ReportSender> report_sender_;
  std::optional<RecoveryDriver> recovery_driver_;
  std::optional<RollbackDetector> rollback_detector_;
  MonotonicTime next_violation_log_time_;
  NodeRecord self_;
  bool is_registered_ = false;
  std::optional<RegistrationMonitor> registration_monitor_;
  std::optional<std::vector<TimeRange>> unknown_ranges_;
  std::unique_ptr<Timer> retry_timer_;
  RpcServer server_;
  RpcClient client_;
  std::optional<VersionTracker> version_tracker_;
  std::unique_ptr<SynchronizedClock> clock_;
  SharedWatchStore shared_watch_store_{metadata_, kStoryPrefix};  // The mirror's watch feeds the story cache.
  std::optional<LocalMirror> local_mirror_;
  std::optional<TimeRecorder> time_recorder_;
  std::optional<MirroredStore> mirrored_store_;  // Of a coordinator.
  std::unique_ptr<NodeContext> context_;
  std::optional<HealthService> health_service_;
  std::unique_ptr<Role> role_;
  CallbackScope startup_scope_;
};

}  // namespace storylog
