#include "replication/replica_state.h"

#include <limits>
#include <utility>

#include "core/logging.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "replication/failover/membership.h"

namespace storylog {
namespace {

constexpr Duration kMinStalledTickGap = 50ms;

}  // namespace

ReplicationContext::ReplicationContext(NodeContext node_context, const ReplicationOptions& replication_options,
                                       LocalRequestHandler& handler)
    : node(std::move(node_context)),
      options(replication_options),
      wal(node.runtime, node.data_directory + "/wal", node.cluster, node.self.incarnation, options.wal_file_bytes,
          options.max_wal_file_age),
      cache(options.cache_bytes),
      readers(node.runtime.create_worker_pool("wal-read", 2)),
      control_rpc(node.runtime),
      replicate_rpc(node.runtime, /*has_priority=*/true),
      fetch_rpc(node.runtime),
      local_handler(handler) {}

ReplicaStatus ReplicationContext::get_node_status() const {
  return {.incarnation = node.self.incarnation,
          .disk = node.self.disk,
          .is_stopping = is_stopping,
          .sync_delay = wal.get_sync_delay(),
          .cluster_time = node.clock.get_time(),
          .peak_sync_duration = wal.get_peak_sync_duration(),
          .resource_level = resource_level,
          .declines_leadership = slow_leader_hold_down.is_active(get_monotonic_time()),
          .follower_latency = follower_latency,
          .is_unreachable = is_unreachable,
          .link_delay = link_delay,
          .is_reserve_low = disk_reserve.is_low()};
}

void ReplicationContext::record_tick(Duration interval) {
  const MonotonicTime now = get_monotonic_time();
  const Duration gap = now - std::exchange(last_tick_time, now).value_or(now);
  if (gap >= kMinStalledTickGap) last_stall_time = now;
  stall_history.record_delay(gap - interval, now);
}

bool ReplicationContext::has_stalled_since(MonotonicTime time) const {
  return last_stall_time >= time || (last_tick_time && get_monotonic_time() - *last_tick_time >= kMinStalledTickGap);
}

PartitionKey::PartitionKey(const NodeContext& node, PartitionId partition, Task on_change)
    : metadata_(node.metadata),
      key_(make_partition_key(partition)),
      on_change_(std::move(on_change)),
      version_{.cluster = node.cluster, .record = {.id = partition}} {}

void PartitionKey::adopt_version(const PartitionVersion& version) {
  if (version.revision <= version_.revision || version.record.last_claimed_epoch < version_.record.last_claimed_epoch)
    return;
  version_ = version;
  on_change_();
}

void PartitionKey::refresh_version() {
  if (!is_stale_ || std::exchange(is_refreshing_, true)) return;
  is_stale_ = false;
  read_key([this] { is_refreshing_ = false; });
}

void PartitionKey::read_key(Task on_done) {
  const auto on_read = [this, on_done = std::move(on_done)](const Result<StoredRecord<PartitionRecord>>& stored) {
    if (stored) {
      if (stored->record) adopt_version({version_.cluster, stored->revision, *stored->record});
    } else if (stored.error().code == ErrorCode::kDataLoss) {
      STORYLOG_LOG(kError, "{}", stored.error());
    } else {
      is_stale_ = true;
    }
    on_done();
  };
  read_record<PartitionRecord>(metadata_, key_, scope_.bind(on_read));
}

void PartitionKey::compare_and_swap(const PartitionRecord& record, Task on_done) {
  metadata_.commit_transaction(
      {{{key_, version_.revision}}, {{key_, serialize_versioned(record)}}},
      scope_.bind([this, record, expected_revision = version_.revision,
                   on_done = std::move(on_done)](const Result<std::optional<Revision>>& revision) {
        if (revision && *revision) adopt_version({version_.cluster, **revision, record});
        // Any later value shows the outcome. The loser of a race for a claim usually has it from the winner's fence.
        version_.revision > expected_revision ? on_done() : read_key(on_done);
      }));
}

void PartitionKey::test_write(Callback<void> callback) {
  constexpr Revision kUnreachableRevision{std::numeric_limits<int64_t>::max()};
  metadata_.commit_transaction({{{key_, kUnreachableRevision}}, {{key_, serialize_versioned(version_.record)}}},
                               [callback = std::move(callback)](const Result<std::optional<Revision>>& revision) {
                                 revision ? callback({}) : callback(revision.error());
                               });
}

ReplicaState::ReplicaState(ReplicationContext& replication_context, PartitionId partition_id, Task schedule)
    : context(replication_context),
      partition(partition_id),
      schedule_update(std::move(schedule)),
      store(partition, context.wal, context.cache, *context.readers),
      key(context.node, partition, [this, known_epoch = Epoch()]() mutable {
        if (const Epoch epoch = get_active_epoch(key.get_record()).number; std::exchange(known_epoch, epoch) != epoch)
          epoch_adoption_time = context.get_monotonic_time();
        store.apply_epoch_chain(key.get_record().epochs);
        if (!is_loss_accepted(key.get_record()))
          store.discard_abandoned_salvages(get_active_epoch(key.get_record()), key.get_record().salvage_number);
        catch_up_index = std::max(catch_up_index, get_active_epoch(key.get_record()).base_index);
        schedule_update();
      }) {}

ReplicaStatus ReplicaState::get_status() const {
  ReplicaStatus status = context.get_node_status();
  status.revision = key.get_version().revision;
  status.durable_index = durable_index;
  return status;
}

bool ReplicaState::is_member() const {
  const EpochMember* member = find_member(get_active_epoch(key.get_record()), get_node_name());
  return member != nullptr && member->incarnation == context.node.self.incarnation;
}

Duration ReplicaState::get_unavoidable_disk_delay(const EpochRecord& epoch) const {
  constexpr Duration kMaxDelay = 30s;
  const Duration own_delay = epoch.members.size() > 2 ? 0ns : context.get_expected_disk_delay();
  return std::min(std::max(peer_disk_delay, own_delay), kMaxDelay);
}

void ReplicaState::advance_commit_index(Epoch epoch, LogIndex commit_index) {
  if (commit_index <= store.get_commit_index(epoch)) return;
  store.commit_entries(epoch, commit_index);
  last_commit_time = context.get_monotonic_time();
  schedule_update();
}

}  // namespace storylog
