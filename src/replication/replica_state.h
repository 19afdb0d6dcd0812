// The state that the parts of a replica (follower, leader, reconfiguration, catch-up) share.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "replication/catch_up_schedule.h"
#include "replication/failover/hold_down_timer.h"
#include "replication/failover/link_monitor.h"
#include "replication/failover/stall_history.h"
#include "replication/log/disk_reserve.h"
#include "replication/log/entry_store.h"
#include "replication/replication_options.h"
#include "replication/sync_pacer.h"
#include "role/node_context.h"
#include "rpc/rpc_client.h"
#include "schema/replication_messages.h"

namespace storylog {

// An entry waits for the sync in progress and then for its own. The third allows for their variance.
constexpr int kSyncsPerCommit = 3;

// Executes the requests that a keeper sends to itself, as it does those of its peers.
class LocalRequestHandler {
 public:
  virtual ~LocalRequestHandler() = default;

  virtual void handle_request(const ProbeRequest& request, Callback<ProbeReply> callback) = 0;
  virtual void handle_request(const FenceRequest& request, Callback<FenceReply> callback) = 0;
  virtual void handle_request(const RecordEpochRequest& request, Callback<EmptyReply> callback) = 0;
};

// The resources of one keeper, used by all of its replicas.
struct ReplicationContext {
  ReplicationContext(NodeContext node_context, const ReplicationOptions& replication_options,
                     LocalRequestHandler& handler);

  // As `control_rpc.call`, but a request to this keeper bypasses the network and has no timeout. Behind a NAT without
  // hairpinning, a keeper cannot connect to its own address.
  template <typename Request>
  void call_keeper(const NodeEndpoint& keeper, const Request& request, Duration timeout,
                   Callback<typename Request::Reply> callback) {
    if (!is_self(keeper)) return control_rpc.call(keeper.address, request, timeout, std::move(callback));
    node.runtime.post_task(local_request_scope.bind(
        [this, request, callback = std::move(callback)] { local_handler.handle_request(request, callback); }));
  }
  bool is_self(const NodeEndpoint& keeper) const {
    return keeper.name == node.self.name && keeper.address == node.self.address;
  }

  // Sets the time by which the WAL starts to sync an entry that it has just received. See SyncPacer.
  void schedule_sync(Timestamp entry_clock, Duration slot_interval, SyncPacer::Role role) {
    wal.set_max_batch_delay(sync_pacer.record_entry(entry_clock, slot_interval, role));
  }

  // Returns the status of a replica that has no record and no entries.
  ReplicaStatus get_node_status() const;
  // Returns the delay of a commit or a peer's sync that this keeper's own disk could have caused too. Timeouts are
  // extended by it, because a change of leader or members cannot help while all disks are saturated.
  Duration get_expected_disk_delay() const { return kSyncsPerCommit * wal.get_peak_sync_duration(); }
  // Returns whether a keeper in this state should join an epoch or start to lead.
  bool is_available(const ReplicaStatus& status) const {
    return !status.is_stopping && status.sync_delay < options.failover_timeout / 2 + get_expected_disk_delay();
  }
  MonotonicTime get_monotonic_time() const { return node.runtime.get_monotonic_time(); }

  // Call it at the start of each tick, whose timer has the period `interval`.
  void record_tick(Duration interval);
  // Returns whether this keeper's event loop has been paused or blocked noticeably since `time`.
  bool has_stalled_since(MonotonicTime time) const;
  // Returns whether a leader has recently committed without this keeper, and no peer's request has arrived since.
  bool has_missed_commits() const {
    constexpr Duration kMaxAge = 10s;  // Bounds the delay of a failover that no other keeper can start.
    return missed_commit_time && get_monotonic_time() - *missed_commit_time < kMaxAge;
  }

  const NodeContext node;
  const ReplicationOptions options;
  Wal wal;
  SyncPacer sync_pacer;
  EntryCache cache;
  std::unique_ptr<WorkerPool> readers;
  // Separate connections, so that a fence never queues behind entries, nor new entries behind a catch-up.
  RpcClient control_rpc;
  RpcClient replicate_rpc;
  RpcClient fetch_rpc;
  LocalRequestHandler& local_handler;
  CallbackScope local_request_scope;
  CatchUpSchedule catch_up_schedule;
  bool is_stopping = false;
  bool is_unreachable = false;                      // See ReachabilityMonitor.
  std::optional<MonotonicTime> missed_commit_time;  // Reset by each ReplicateRequest.
  StallHistory stall_history{options, get_monotonic_time()};
  LinkMonitor link_monitor;
  std::optional<MonotonicTime> last_tick_time;
  MonotonicTime last_stall_time = MonotonicTime::min();
  HoldDownTimer slow_leader_hold_down{std::min(options.leader_return_delay, HoldDownTimer::kMaxDuration)};
  // These are refreshed every FailureDetector::kCheckInterval.
  ResourceLevel resource_level = ResourceLevel::kNormal;
  bool must_remove_replicas = false;
  bool is_needed_while_exhausted = false;
  bool has_spare_disk_space = true;  // For two WAL files, above the reserve.
  DiskReserve disk_reserve;
  bool is_cpu_saturated = false;
  Duration follower_latency{};
  Duration link_delay{};  // See LinkMonitor.
  Duration announced_silence_timeout = options.failover_timeout;
};

// Keeps the newest known value of a partition's metadata key.
class PartitionKey {
 public:
  // `on_change` observes every newer value before any other code can read it.
  PartitionKey(const NodeContext& node, PartitionId partition, Task on_change);

  // The revision is zero until a value is known.
  const PartitionVersion& get_version() const { return version_; }
  const PartitionRecord& get_record() const { return version_.record; }

  // Returns whether the key has been read from the store since it was last invalidated, and at least once.
  bool is_confirmed() const { return !is_stale_ && !is_refreshing_; }

  // Ignores a value that is not newer.
  void adopt_version(const PartitionVersion& version);
  // Notes that the key may have changed.
  void invalidate_version() { is_stale_ = true; }
  // Starts to read the key if it may have changed and no refresh is in progress.
  void refresh_version();
  // Writes `record` if the key still has the known revision. When `on_done` runs, the known value shows whether the
  // write succeeded, except that a write that seems to have failed may commit until the key changes.
  void compare_and_swap(const PartitionRecord& record, Task on_done);
  // Sends a write whose condition cannot hold, so that no watcher is notified. Fails if the store is down or full.
  void test_write(Callback<void> callback);

 private:
  void read_key(Task on_done);

  MetadataStore& metadata_;
  const std::string key_;
  const Task on_change_;
  PartitionVersion version_;
  bool is_stale_ = true;
  bool is_refreshing_ = false;
  CallbackScope scope_;
};

struct ReplicaState {
  // `schedule` makes the replica apply entries and update its role soon, outside the current call.
  ReplicaState(ReplicationContext& replication_context, PartitionId partition_id, Task schedule);

  ReplicaStatus get_status() const;
  const std::string& get_node_name() const { return context.node.self.name; }
  // Returns whether this incarnation is a member of the active epoch.
  bool is_member() const;
  // Returns the value for ReplicateRequest::silence_timeout.
  Duration get_announced_silence_timeout() const { return context.announced_silence_timeout + 2 * min_entry_gap; }
  // Returns the delay of a commit in `epoch` that no change of members would avoid. Timeouts are extended by it.
  Duration get_unavoidable_disk_delay(const EpochRecord& epoch) const;
  // Commits the log of `epoch` through `commit_index`, and records progress if that is news.
  void advance_commit_index(Epoch epoch, LogIndex commit_index);

  ReplicationContext& context;
  const PartitionId partition;
  const Task schedule_update;
  EntryStore store;
  PartitionKey key;
  LogIndex applied_index = 0;
  Timestamp applied_clock;
  LogIndex durable_index = 0;
  LogIndex catch_up_index = 0;  // Entries through it are committed, and are copied from peers if they are missing.
  std::optional<MonotonicTime> last_commit_time;
  Duration min_entry_gap{};              // After the last entry that this keeper has created as a leader.
  Duration peer_disk_delay{};            // Of a commit, by the disk of the fastest peer that has answered.
  MonotonicTime epoch_adoption_time;     // When this replica learned of the active epoch.
  MonotonicTime next_member_check_time;  // See Reconfiguration::refresh_members.
  Epoch last_abandoned_predecessor;      // See Reconfiguration::has_faster_assignee_returned.
  // When each assignee was last silent or unavailable in a probe. See Reconfiguration::is_premature_return.
  std::map<std::string, MonotonicTime> unavailability_times;
};

}  // namespace storylog
