#include "coordinator/stories/story_operation.h"

#include <algorithm>
#include <set>

#include "coordinator/balancer/shard_planner.h"
#include "coordinator/stories/new_shards.h"
#include "coordinator/stories/story_record.h"
#include "core/coverage.h"
#include "core/names.h"
#include "metadata/keys.h"

namespace storylog {
namespace {

constexpr Duration kStepTimeout = 10s;
// The tombstone waits this long for supplied timestamps, so that follows get those of a writer whose clock is ahead.
constexpr Duration kMaxTombstoneWait = 500ms;

// A keeper removes a shard only long after the shard has ended and its successors have opened.
bool is_tombstone_expired(const Error& error) { return error.code == ErrorCode::kExpired; }

}  // namespace

StoryOperation::StoryOperation(CoordinatorContext& context, std::string path, Timestamp read_time,
                               Callback<void> on_progress)
    : context_(context), path_(std::move(path)), read_time_(read_time), on_progress_(std::move(on_progress)) {}

void StoryOperation::run_next_step() {
  record_ = *context_.stories.find_story(path_);
  if (record_.state == StoryState::kCreating) {
    if (is_registry_path(path_)) return create_shards(record_.story.created_at);
    return append_registry_entry(false, [this](Timestamp created_at) { create_shards(created_at); });
  }
  const bool is_deleting = record_.state == StoryState::kDeleting;
  if (!record_.handoffs.empty()) return is_deleting ? cancel_handoffs() : run_handoffs();
  is_deleting ? end_shards() : plan_handoffs();
}

void StoryOperation::create_shards(Timestamp created_at) {
  record_.story.created_at = created_at;
  const auto on_reply = join_replies(record_.shards.size(), [this] {
    commit_step([this](StoryRecord& record) {
      if (record.state != StoryState::kCreating || record.shards != record_.shards) return false;
      record.state = StoryState::kActive;
      record.story = record_.story;
      record.registry_id_time = {};
      return true;
    });
  });
  for (const ShardDescriptor& shard : record_.shards) {
    context_.session.call_leader(shard.partition,
                                 CreateShardRequest{record_.story, shard, read_time_ + kShardOpenTimeout,
                                                    record_.retention.value_or(Duration::max())},
                                 kStepTimeout, on_reply);
  }
}

void StoryOperation::plan_handoffs() {
  LoadModel& model = context_.cluster.get_load_model();
  if (model.get_partition_count() == 0)
    return fail_operation({ErrorCode::kUnavailable, "no partition has a live leader"});
  record_.handoffs = plan_resharding(record_.shards, get_next_shard_count(record_), model);
  for (HandoffIntent& handoff : record_.handoffs) initialize_successors(handoff, context_.node.runtime);
  commit_step([this](StoryRecord& record) {
    if (!is_active(record) || !record.handoffs.empty() || record.shards != record_.shards) return false;
    record.handoffs = record_.handoffs;
    return true;
  });
}

// A split or move may wait for memory that only the deletion frees. It can be cancelled until its source has ended.
void StoryOperation::cancel_handoffs() {
  std::vector<ShardDescriptor> sources;
  for (const HandoffIntent& handoff : record_.handoffs) {
    if (handoff.sources.size() == 1) sources.push_back(handoff.sources.front());
  }
  if (sources.empty()) return run_handoffs();
  const auto cancelled_sources = std::make_shared<std::set<ShardId>>();
  const auto on_reply = join_replies(sources.size(), [this, cancelled_sources] {
    if (cancelled_sources->empty()) return run_handoffs();
    commit_step([cancelled_sources](StoryRecord& record) {
      return std::erase_if(record.handoffs, [&](const HandoffIntent& handoff) {
               return cancelled_sources->contains(handoff.sources.front().id);
             }) > 0;
    });
  });
  for (const ShardDescriptor& source : sources) {
    const auto on_ended = [on_reply, cancelled_sources, shard = source.id](const Result<DescribeShardReply>& reply) {
      if (!reply) return on_reply(reply.error());
      if (const std::optional<ShardEnd>& end = reply->description.end; end && end->successors.empty())
        cancelled_sources->insert(shard);
      on_reply(ControlReply{reply->rejection});
    };
    context_.session.call_leader(source.partition, EndShardRequest{source.partition, source.id}, kStepTimeout,
                                 on_ended);
  }
}

void StoryOperation::run_handoffs() {
  const auto on_reply = join_replies(record_.handoffs.size(), [this] {
    commit_step([this](StoryRecord& record) {
      if (record.handoffs != record_.handoffs) return false;
      for (const HandoffIntent& handoff : std::exchange(record.handoffs, {})) apply_handoff(record.shards, handoff);
      STORYLOG_LOG(kInfo, "story={:?} finished its handoffs: shard_count={}", path_, record.shards.size());
      return true;
    });
  });
  for (const auto& [sources, successors] : record_.handoffs) {
    const PartitionId partition = sources.front().partition;
    if (sources.size() == 1) {
      context_.session.call_leader(partition, HandOffShardRequest{partition, sources.front().id, successors},
                                   kStepTimeout, on_reply);
      continue;
    }
    JoinShardsRequest request{.successor = successors.front()};
    for (const ShardDescriptor& source : sources) request.sources.push_back(source.id);
    context_.session.call_leader(partition, std::move(request), kStepTimeout, on_reply);
  }
}

void StoryOperation::end_shards() {
  const auto on_reply = join_replies(record_.shards.size(), [this] {
    // `end_time_` can be further ahead than a keeper holds an append.
    const Duration delay = std::max<Duration>(end_time_ - context_.node.clock.get_time(), 0ms);
    context_.session.schedule_task(delay, scope_.bind([this] { register_tombstone(); }));
  });
  const auto on_ended = scope_.bind([this, on_reply](const Result<DescribeShardReply>& reply) {
    if (!reply) return on_reply(reply.error());
    const ShardDescription& shard = reply->description;
    end_time_ = std::max(
        {end_time_, shard.closed_through, std::min(shard.highest_timestamp, shard.min_stamp + kMaxTombstoneWait)});
    on_reply(ControlReply{reply->rejection});
  });
  for (const ShardDescriptor& shard : record_.shards) {
    context_.session.call_leader(shard.partition, EndShardRequest{shard.partition, shard.id}, kStepTimeout, on_ended);
  }
}

void StoryOperation::register_tombstone() {
  context_.session.raise_min_timestamp(end_time_);
  append_registry_entry(true, [this](Timestamp deleted_at) {
    commit_step([deleted_at](StoryRecord& record) {
      if (record.state != StoryState::kDeleting) return false;
      record.state = StoryState::kDeleted;
      record.deleted_at = deleted_at;
      record.shards.clear();
      record.registry_id_time = {};
      return true;
    });
  });
}

void StoryOperation::append_registry_entry(bool is_deletion, std::function<void(Timestamp)> on_appended) {
  const StoryDescriptor& story = record_.story;
  const std::string payload = serialize_versioned(RegistryEntry{story.id, path_, story.acceptance_window, is_deletion});
  std::string operation_id = fmt::format("{}/{:016x}", is_deletion ? "delete" : "create", story.id);
  std::optional<Timestamp> id_horizon;
  // A keeper needs no merger to know that an id which is newer than the published events is not among them.
  if (record_.registry_id_time != Timestamp()) {
    operation_id = format_generated_id({record_.registry_id_time, WriterId{story.id.value}, is_deletion ? 1U : 0U});
    id_horizon = record_.registry_id_time - kMaxTimestampLead;
  }
  registry_writer_ = std::make_unique<StoryWriter>(context_.session, fmt::format("{}/", get_chronicle_name(path_)),
                                                   StoryWriterOptions{.timeout = kStepTimeout, .is_registry = true});
  registry_writer_->append_event({.payload = payload, .operation_id = operation_id, .id_horizon = id_horizon},
                                 [this, on_appended = std::move(on_appended)](const AppendResult& result) {
                                   if (!result) return fail_operation(result.error());
                                   if (result->duplicate) STORYLOG_COVER("coordinator.registry_entry_repeated");
                                   on_appended(result->timestamp);
                                 });
}

Callback<ControlReply> StoryOperation::join_replies(size_t request_count, Task on_success) {
  pending_request_count_ = request_count;
  return scope_.bind([this, on_success = std::move(on_success)](const Result<ControlReply>& reply) {
    if (!reply && !is_tombstone_expired(reply.error())) return fail_operation(reply.error());
    if (reply && reply->rejection) return fail_operation({ErrorCode::kUnavailable, reply->rejection->message});
    if (--pending_request_count_ == 0) on_success();
  });
}

void StoryOperation::commit_step(RecordChange change) {
  const auto mutation = [this, change = std::move(change)](std::optional<StoryRecord>& record, Transaction&) {
    const bool is_changed = record && record->story.id == record_.story.id && change(*record);
    if (!is_changed) STORYLOG_COVER("coordinator.step_already_committed");
    return is_changed;
  };
  context_.stories.update_story(scope_, path_, mutation, [this](const Result<const StoryRecord*>& record) {
    if (!record) return fail_operation(record.error());
    if (*record == nullptr) return fail_operation(make_missing_story_error(path_, nullptr));
    const bool is_finished = is_settled(**record);
    on_progress_({});
    if (!is_finished) run_next_step();
  });
}

void StoryOperation::fail_operation(const Error& error) {
  STORYLOG_COVER("coordinator.story_operation_failed");
  scope_.cancel_callbacks();
  on_progress_(make_error(ErrorCode::kUnavailable, "story {:?} is still {}: {}", path_, summarize_story(record_).state,
                          error.message));
}

}  // namespace storylog
