#include "merger/maintenance/loss_notification.h"

#include "metadata/keys.h"
#include "metadata/records.h"
#include "runtime/concurrent_loop.h"
#include "schema/catalog_refresh_messages.h"
#include "schema/keeper_control_messages.h"
#include "schema/mirror_messages.h"

namespace storylog {
namespace {

constexpr Duration kNotificationTimeout = 3s;

void notify_nodes(Tiers& tiers, const RefreshCatalogRecordRequest& refresh, Revision revision,
                  const std::vector<RegisteredNode>& nodes, const Callback<void>& callback) {
  const auto failures = std::make_shared<std::vector<std::string>>();
  const auto notify_node = [=, &tiers](size_t index, const Task& on_done) {
    const NodeRecord& node = nodes[index].record;
    const auto on_reply = [failures, name = node.name, on_done](const Result<EmptyReply>& reply) {
      if (!reply) failures->push_back(fmt::format("{} ({})", name, reply.error().message));
      on_done();
    };
    RpcClient& client = tiers.get_rpc_client();
    if (node.role == NodeRole::kMerger) return client.call(node.address, refresh, kNotificationTimeout, on_reply);
    const WaitForMirrorRequest request{revision, /*is_urgent=*/true, node.incarnation};
    client.call(node.address, request, kNotificationTimeout, on_reply);
  };
  run_concurrent_loop(tiers.runtime, nodes.size(), SIZE_MAX, notify_node, [failures, callback] {
    if (failures->empty()) return callback({});
    callback(make_error(ErrorCode::kUnavailable,
                        "every merger and coordinator must take notice of an accepted loss, but these have not: {}; "
                        "start or reconnect each, or stop it and run `storylog node remove NAME --lost`, and repeat "
                        "the command",
                        fmt::join(*failures, ", ")));
  });
}

void poll_archive_mirror(Tiers& tiers, MirrorPosition position, MonotonicTime deadline,
                         const Callback<void>& callback) {
  constexpr Duration kPollInterval = 100ms;
  const auto on_listed = [=, &tiers](const Result<MirrorPosition>& mirrored) {
    if (mirrored && *mirrored >= position) return callback({});
    if (tiers.get_monotonic_time() < deadline) {
      tiers.session.schedule_task(kPollInterval,
                                  [=, &tiers] { poll_archive_mirror(tiers, position, deadline, callback); });
      return;
    }
    callback(make_error(ErrorCode::kUnavailable,
                        "no archive object is given up while the archive's copy of the metadata is not current ({}); "
                        "`storylog status` names the cause",
                        mirrored ? fmt::format("it lacks revision={}", position.revision) : mirrored.error().message));
  };
  tiers.archive.run_maintenance_job<MirrorPosition>(find_gapless_position, on_listed);
}

void trim_open_shard(Session& session, const ShardDescriptor& shard, const StoryWatermark& watermark,
                     const Callback<void>& callback) {
  const auto on_described = [=](const Result<DescribeShardReply>& reply) {
    if (!reply) return callback(Error{ErrorCode::kUnavailable, reply.error().message});
    const ShardState state = reply->description.state;
    if (!reply->rejection && (state == ShardState::kOpen || state == ShardState::kHandingOff)) return callback({});
    callback(make_error(ErrorCode::kUnavailable, "shard={} is not open", shard.id));
  };
  const auto on_trimmed = [=, &session](const Result<ControlReply>& reply) {
    if (!reply) return callback(Error{ErrorCode::kUnavailable, reply.error().message});
    session.call_leader(shard.partition, DescribeShardRequest{shard.partition, shard.id}, kNotificationTimeout,
                        on_described);
  };
  session.call_leader(shard.partition, TrimStoriesRequest{shard.partition, {watermark}}, kNotificationTimeout,
                      on_trimmed);
}

}  // namespace

void notify_registered_nodes(Tiers& tiers, LossMonitor& losses, const RefreshCatalogRecordRequest& request,
                             const Callback<std::vector<RegisteredNode>>& callback) {
  const auto on_listed = [=, &tiers](Revision revision, const Result<KeyListing>& listing) {
    if (!listing) return callback(listing.error());
    std::vector<RegisteredNode> nodes;
    for (const KeyValue& entry : listing->entries) {
      Result<NodeRecord> record = decode_record<NodeRecord>(entry.key, entry.value);
      if (!record) return callback(record.error());
      if (record->role != NodeRole::kKeeper) nodes.push_back({std::move(*record), entry.revision});
    }
    std::vector<RegisteredNode> mergers = nodes;
    std::erase_if(mergers, [](const RegisteredNode& node) { return node.record.role != NodeRole::kMerger; });
    notify_nodes(tiers, request, revision, nodes, [mergers, callback](const Result<void>& notified) {
      notified ? callback(mergers) : callback(notified.error());
    });
  };
  losses.revoke_leases([=, &tiers](const Result<Revision>& revision) {
    if (!revision) return callback(revision.error());
    tiers.metadata.list_keys(std::string(kNodePrefix), std::bind_front(on_listed, *revision));
  });
}

void require_current_archive_mirror(Tiers& tiers, const Callback<void>& callback) {
  read_record<ClusterRecord>(tiers.metadata, kClusterKey, [&tiers, callback](const auto& stored) {
    if (!stored) return callback(stored.error());
    const MirrorPosition position{stored->record.value_or(ClusterRecord()).recoveries.size(), stored->revision};
    poll_archive_mirror(tiers, position, tiers.get_monotonic_time() + kNotificationTimeout, callback);
  });
}

void trim_lost_ranges(Tiers& tiers, StoryId story, const CatalogRecord& record,
                      const std::vector<ShardDescriptor>& shards, const Callback<void>& callback) {
  const StoryWatermark watermark{.story = story,
                                 .published_through = record.lost_through,
                                 .lost_through = record.lost_through,
                                 .last_loss_at = record.last_loss_at,
                                 .max_id_lead = record.max_id_lead};
  const auto trim_shard = [=, &tiers](size_t index, const Callback<void>& on_done) {
    trim_open_shard(tiers.session, shards[index], watermark, on_done);
  };
  // Keepers must never trim beyond a catalog that a recovery would restore.
  tiers.session.call_coordinator(ProtectRevisionRequest{tiers.catalog.get_highest_revision()}, kMergerCallTimeout,
                                 [=, &tiers, shard_count = shards.size()](const Result<EmptyReply>& reply) {
                                   if (!reply) return callback(reply.error());
                                   run_operations(tiers.runtime, shard_count, SIZE_MAX, trim_shard, callback);
                                 });
}

}  // namespace storylog
