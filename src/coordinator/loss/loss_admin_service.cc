#include "coordinator/loss/loss_admin_service.h"

#include <set>

#include "client/loss_operations.h"
#include "client/open_shard_calls.h"
#include "coordinator/stories/story_record.h"
#include "metadata/keys.h"
#include "metadata/merger_ranking.h"
#include "metadata/unknown_time.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr Duration kMergerTimeout = 20s;
constexpr Duration kLossListingTimeout = 2s;
constexpr size_t kConcurrentStoryCount = 64;
// A failover that needs no operator has finished by then.
constexpr Duration kFailoverDuration = 1s;

// Returns what a keeper reports as lost in the active epoch, or nothing.
std::string find_loss_cause(const ClusterView& view, const PartitionRecord& partition) {
  std::vector<NodeEndpoint> keepers = partition.assignees;
  for (const EpochMember& member : partition.epochs.back().members) keepers.push_back(member.node);
  for (const NodeEndpoint& endpoint : keepers) {
    const NodeView* keeper = view.find_node(endpoint.name);
    if (keeper == nullptr) continue;
    for (const PartitionLoad& replica : keeper->load.partitions) {
      if (replica.partition == partition.id && replica.epoch == partition.epochs.back().number &&
          !replica.loss_cause.empty())
        return replica.loss_cause;
    }
  }
  return {};
}

// A partition without a leader may need the answer of any keeper that may hold its entries.
std::set<std::string> list_awaited_keepers(const ClusterView& view, const PartitionRecord& partition) {
  std::set<std::string> names;
  if (view.has_live_leader(partition)) return names;
  for (const NodeEndpoint& keeper : list_entry_holders(partition)) {
    const NodeView* node = view.find_node(keeper.name);
    if (node != nullptr && !node->status.is_live && node->status.absent_for >= kFailoverDuration)
      names.insert(keeper.name);
  }
  return names;
}

bool has_working_epoch(const ClusterView& view, const PartitionRecord& partition) {
  return view.has_live_leader(partition) && find_loss_cause(view, partition).empty();
}

// LossRepair needs the answer of every partition.
std::vector<uint64_t> list_blocking_partitions(const ClusterView& view, PartitionId reopened_partition) {
  std::vector<uint64_t> partitions;
  for (const auto& [id, partition] : view.partitions) {
    if (id == reopened_partition || partition.epochs.empty() || is_loss_accepted(partition)) continue;
    if (!find_loss_cause(view, partition).empty()) partitions.push_back(id.value);
  }
  return partitions;
}

// Repairs finish one partition at a time, and the last reopening must return only once all of them take appends.
ReopenPartitionReply make_poll_reply(const ClusterView& view, const PartitionRecord& partition) {
  std::vector<uint64_t> blocking_partitions = list_blocking_partitions(view, partition.id);
  if (!has_working_epoch(view, partition) || partition.unrepaired_epoch)
    return {.blocking_partitions = std::move(blocking_partitions)};
  const auto is_reopening = [](const auto& entry) {
    return entry.second.unrepaired_epoch || is_loss_accepted(entry.second);
  };
  return {.is_open = !blocking_partitions.empty() || std::ranges::none_of(view.partitions, is_reopening)};
}

}  // namespace

void add_operator_actions(const ClusterView& view, ClusterStatus& status) {
  for (const auto& [id, partition] : view.partitions) {
    if (partition.unrepaired_epoch)
      status.problems.push_back(fmt::format("partition {} has lost entries, and its shards are being restored", id));
    if (partition.epochs.empty()) continue;
    for (const std::string& name : list_awaited_keepers(view, partition)) {
      status.problems.push_back(
          fmt::format("partition {0} waits for {1}; start it or, if its disk is gone for good, run `storylog node "
                      "remove {1} --lost`",
                      id, name));
    }
    const std::string cause = find_loss_cause(view, partition);
    if (cause.empty() || is_loss_accepted(partition)) continue;
    status.problems.push_back(fmt::format(
        "partition {0} has lost data: {1}; restore the keepers' disks or, to go on without it, run `storylog partition "
        "reopen {0}`",
        id, cause));
  }
}

LossAdminService::LossAdminService(CoordinatorContext& context, StoryDriver& driver)
    : context_(context), driver_(driver) {
  RpcServer& server = context.node.server;
  context.register_view_handler<ReopenPartitionRequest>(std::bind_front(&LossAdminService::reopen_partition, this));
  server.register_handler<AcceptStoryLossRequest>([this](const AcceptStoryLossRequest& request,
                                                         const Responder<EmptyReply>& responder) {
    // A shard accepts the losses up to its clock, which may lag by the offset. A loss's time leads by it.
    const Duration delay = 2 * context_.node.clock.get_max_offset();
    const Timestamp now = context_.node.clock.get_time();
    const Timestamp max_loss_time = std::clamp(request.requested_at.value_or(now), Timestamp(), now) + delay;
    const LossLimits limits{max_loss_time, request.requested_at ? std::optional(max_loss_time) : std::nullopt,
                            request.object_keys};
    context_.session.schedule_task(delay, scope_.bind([=, this] { accept_story_loss(request, limits, responder); }));
  });
}

void LossAdminService::reopen_partition(const ReopenPartitionRequest& request,
                                        const Responder<ReopenPartitionReply>& responder) {
  const ClusterView& view = context_.cluster.get_view();
  const auto entry = view.partitions.find(request.partition);
  if (entry == view.partitions.end())
    return responder.send_error(make_error(ErrorCode::kNotFound, "partition {} does not exist", request.partition));
  const PartitionRecord& partition = entry->second;
  if (request.is_poll) return responder.send_reply(make_poll_reply(view, partition));
  // The permission lasts for the whole epoch, so it is not given in advance.
  if (partition.epochs.empty() || has_working_epoch(view, partition)) {
    if (partition.unrepaired_epoch) return responder.send_reply({});
    return responder.send_error(
        make_error(ErrorCode::kInvalidArgument, "partition {} is open, and reports no lost data", request.partition));
  }
  if (find_loss_cause(view, partition).empty()) {
    if (partition.unrepaired_epoch || is_loss_accepted(partition)) return responder.send_reply({});
    return responder.send_error(
        make_error(ErrorCode::kUnavailable,
                   "partition {} has no leader, but reports no lost data; `storylog status` names what it waits for",
                   partition.id));
  }
  const auto mutation = [epoch = partition.epochs.back().number](std::optional<PartitionRecord>& record, Transaction&) {
    if (!record || record->accepted_loss_epoch >= epoch) return false;
    record->accepted_loss_epoch = epoch;
    return true;
  };
  update_record<PartitionRecord>(context_.node.metadata, scope_, make_partition_key(partition.id), mutation,
                                 [responder](const Result<StoredRecord<PartitionRecord>>& stored) {
                                   stored ? responder.send_reply({}) : responder.send_error(stored.error());
                                 });
}

void LossAdminService::accept_story_loss(const AcceptStoryLossRequest& request, const LossLimits& limits,
                                         const Responder<EmptyReply>& responder) {
  const auto send_reply = [responder](const Result<void>& result) {
    result ? responder.send_reply({}) : responder.send_error(result.error());
  };
  if (request.path == AcceptStoryLossRequest::kAllStories) return join_pass(request, std::nullopt, limits, send_reply);
  if (get_chronicle_name(request.path) == request.path) {
    if (auto valid = validate_name("chronicle", request.path); !valid) return responder.send_error(valid.error());
    return join_pass(request, request.path, limits, send_reply);
  }
  if (auto valid = validate_story_path(request.path); !valid) return responder.send_error(valid.error());
  accept_loss(request.path, limits, send_reply);
}

void LossAdminService::join_pass(const AcceptStoryLossRequest& request, const std::optional<std::string>& chronicle,
                                 const LossLimits& limits, const Callback<void>& callback) {
  // Without requested_at, an attempt looks like a later command, which must also accept the losses in between.
  if (!request.requested_at)
    return accept_every_loss(chronicle, limits, std::make_shared<std::set<std::string>>(), callback);
  const RequestKey key{request.path, *request.requested_at, request.object_keys};
  if (accepted_paths_.find(key) == nullptr) accepted_paths_.insert(key, std::make_shared<std::set<std::string>>());
  passes_.join_request(
      key, std::bind_front(&LossAdminService::accept_every_loss, this, chronicle, limits, *accepted_paths_.find(key)),
      callback);
}

void LossAdminService::accept_every_loss(const std::optional<std::string>& chronicle, const LossLimits& limits,
                                         const PathSetPointer& accepted_paths, const Callback<void>& callback) {
  const auto accept_stories = [=, this](const Result<std::vector<StoryRecord>>& records) {
    if (!records) return callback(records.error());
    // After a restore, an unknown chronicle may be one that the backup lacks.
    if (chronicle && records->empty() && context_.node.unknown_ranges.empty())
      return callback(make_error(ErrorCode::kNotFound, "chronicle {:?} has no stories", *chronicle));
    std::vector<std::string> paths;
    std::set<std::string_view> chronicles;
    for (const StoryRecord& record : *records) {
      if (record.state > StoryState::kActive || is_registry_path(record.story.path)) continue;
      paths.push_back(record.story.path);
      chronicles.insert(get_chronicle_name(record.story.path));
    }
    // The call of accept_loss for a story includes its registry.
    for (const StoryRecord& record : *records) {
      const std::string& path = record.story.path;
      if (is_registry_path(path) && !chronicles.contains(get_chronicle_name(path))) paths.push_back(path);
    }
    std::erase_if(paths, [&](const std::string& path) { return accepted_paths->contains(path); });
    accept_losses(paths, limits, accepted_paths, callback);
  };
  const auto accept_unknown_time = [chronicle](std::optional<UnknownTimeRecord>& record, Transaction&) {
    if (!chronicle) return record && !std::exchange(record->is_accepted, true);
    if (!record || record->allows_claims(*chronicle)) return false;
    record->accepted_chronicles.push_back(*chronicle);
    return true;
  };
  const std::string key_prefix = chronicle ? make_story_key(*chronicle + '/') : std::string(kStoryPrefix);
  update_record<UnknownTimeRecord>(context_.node.metadata, scope_, kUnknownTimeKey, accept_unknown_time,
                                   [=, this](const auto& stored) {
                                     if (!stored) return callback(stored.error());
                                     list_records<StoryRecord>(context_.node.metadata, key_prefix, accept_stories);
                                   });
}

void LossAdminService::accept_losses(const std::vector<std::string>& paths, const LossLimits& limits,
                                     const PathSetPointer& accepted_paths, const Callback<void>& callback) {
  // A conflict stops no other story, so that one request detects all lost segments, and the next abandons them.
  const auto conflict = std::make_shared<Result<void>>();
  run_operations(
      context_.node.runtime, paths.size(), kConcurrentStoryCount,
      [this, paths, limits, accepted_paths, conflict](size_t index, const Callback<void>& on_done) {
        accept_loss(paths[index], limits,
                    [on_done, accepted_paths, conflict, path = paths[index]](const Result<void>& result) {
                      if (result) accepted_paths->insert(path);
                      const bool was_deleted = !result && result.error().code == ErrorCode::kNotFound;
                      const bool is_conflict = !result && result.error().code == ErrorCode::kOperationIdConflict;
                      if (is_conflict) *conflict = result;
                      on_done(was_deleted || is_conflict ? Result<void>() : result);
                    });
      },
      [callback, conflict](const Result<void>& result) { callback(result ? *conflict : result); });
}

void LossAdminService::accept_loss(const std::string& path, const LossLimits& limits, const Callback<void>& callback) {
  if (is_registry_path(path)) return mark_segments_lost(path, limits, callback);
  const auto on_registry_result = [=, this](const Result<void>& registry_result) {
    // After a conflict, the merger should detect the story's lost segments too before the request is repeated.
    if (!registry_result && registry_result.error().code != ErrorCode::kOperationIdConflict)
      return callback(registry_result);
    mark_segments_lost(path, limits, [=, this](const Result<void>& result) {
      if (!result || !registry_result) return callback(result ? registry_result : result);
      allow_claims(path, limits.max_loss_time, callback);
    });
  };
  // A lost segment of the chronicle's registry holds back the story's creation and deletion.
  mark_segments_lost(fmt::format("{}/", get_chronicle_name(path)), limits, on_registry_result);
}

void LossAdminService::mark_segments_lost(const std::string& path, const LossLimits& limits,
                                          const Callback<void>& callback) {
  const auto on_read = [=, this](const Result<StoredRecord<StoryRecord>>& stored) {
    if (!stored) return callback(stored.error());
    const std::optional<StoryRecord>& record = stored->record;
    if (!record) return callback({});
    const std::vector<NodeEndpoint> mergers = rank_mergers(record->story.id, context_.cluster.get_mergers(), 1);
    if (mergers.empty()) return require_no_segments(record->story.id, callback);
    AbandonLostSegmentsRequest request{.story = record->story.id,
                                       .loss_time = limits.max_loss_time,
                                       .max_detection_time = limits.max_detection_time,
                                       .object_keys = limits.object_keys};
    if (!is_registry_path(path) && record->state <= StoryState::kActive) request.shards = record->shards;
    context_.session.get_rpc_client().call(
        mergers.front().address, request, kMergerTimeout,
        [callback](const Result<EmptyReply>& reply) { callback(reply ? Result<void>() : reply.error()); });
  };
  read_record<StoryRecord>(context_.node.metadata, make_story_key(path), scope_.bind(on_read));
}

void LossAdminService::require_no_segments(StoryId story, const Callback<void>& callback) {
  const auto on_read = [this, callback](const Result<std::optional<KeyValue>>& head) {
    if (!head) return callback(head.error());
    if (!*head) return callback({});
    std::vector<std::string> names;
    for (const NodeStatus& merger : context_.cluster.get_mergers()) names.push_back(merger.node.name);
    callback(make_error(ErrorCode::kUnavailable, "no merger is live to check the story's segments; start {}",
                        names.empty() ? "one" : fmt::to_string(fmt::join(names, ", "))));
  };
  context_.node.metadata.get_key(make_catalog_key(story), scope_.bind(on_read));
}

void LossAdminService::allow_claims(const std::string& path, Timestamp max_loss_time, const Callback<void>& callback) {
  const auto resume_retention = [](StoryRecord& record) { return std::exchange(record.is_retention_suspended, false); };
  const auto call_shards = [=, this](const std::vector<ShardDescriptor>& shards, bool may_have_lost_range) {
    const AcceptShardLossRequest request{.max_loss_time = max_loss_time, .may_have_lost_range = may_have_lost_range};
    if (shards.size() == 1) return call_open_shards(context_.session, shards, request, callback);
    // No take may win before the other shards have revoked their stamp bounds, on any clock.
    std::vector<ShardDescriptor> id_owners;
    std::vector<ShardDescriptor> others;
    for (const ShardDescriptor& shard : shards) (shard.hash_range.contains(0) ? id_owners : others).push_back(shard);
    const Task call_id_owner =
        scope_.bind([=, this] { call_open_shards(context_.session, id_owners, request, callback); });
    call_open_shards(context_.session, others, request, scope_.bind([=, this](const Result<void>& accepted) {
      if (!accepted) return callback(accepted);
      context_.session.schedule_task(2 * context_.node.clock.get_max_offset(), call_id_owner);
    }));
  };
  const auto on_settled = [=, this](const Result<StoryRecord>& record) {
    if (!record) return callback(record.error());
    if (!is_active(*record)) return callback(make_missing_story_error(record->story.path, &*record));
    check_unreported_loss(*record, std::bind_front(call_shards, record->shards));
  };
  driver_.change_retention(path, resume_retention, [=, this](const Result<StoryRecord>& record) {
    record ? driver_.read_story(path, StoryDriver::Wait::kUntilSettled, on_settled) : on_settled(record);
  });
}

// A single shard has all unpublished ids in memory, until a watermark that also reports their loss.
void LossAdminService::check_unreported_loss(const StoryRecord& record, const std::function<void(bool)>& callback) {
  if (record.shards.size() == 1 && !record.shards.front().routes_by_writer) return callback(false);
  const auto on_verdict = [this, callback](const Result<Verdict>& verdict) {
    if (verdict && !verdict->lost_ranges.empty()) return callback(true);
    if (verdict && verdict->overdue_keepers.empty()) return callback(false);
    const auto was_reopened = [](const auto& entry) { return entry.second.accepted_loss_epoch != Epoch(); };
    context_.cluster.refresh_view(scope_.bind([this, was_reopened, callback](const Result<void>& refreshed) {
      callback(!refreshed || std::ranges::any_of(context_.cluster.get_view().partitions, was_reopened));
    }));
  };
  read_loss_verdict(context_.session, record.story.path, kLossListingTimeout, scope_.bind(on_verdict));
}

}  // namespace storylog
