#include "coordinator/loss/loss_repair.h"

#include <algorithm>

#include "coordinator/balancer/shard_planner.h"
#include "core/coverage.h"
#include "metadata/keys.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr size_t kConcurrentStoryCount = 64;

const HandoffIntent* find_handoff(const StoryRecord& record, const ShardDescriptor& source) {
  const auto handoff = std::ranges::find_if(
      record.handoffs, [&](const HandoffIntent& intent) { return std::ranges::count(intent.sources, source) > 0; });
  return handoff == record.handoffs.end() ? nullptr : &*handoff;
}

bool names_shard(const StoryRecord& record, ShardId id) {
  const auto contains_shard = [id](const std::vector<ShardDescriptor>& shards) {
    return std::ranges::count(shards, id, &ShardDescriptor::id) > 0;
  };
  return contains_shard(record.shards) ||
         std::ranges::any_of(record.handoffs, contains_shard, &HandoffIntent::successors);
}

}  // namespace

// Nothing new may depend on the salvaged log while it has one copy.
std::map<PartitionId, Epoch> LossRepair::list_due_partitions(const ClusterView& view) {
  std::map<PartitionId, Epoch> epochs;
  for (const auto& [id, partition] : view.partitions) {
    if (!partition.unrepaired_epoch || partition.epochs.empty()) continue;
    const auto has_log = [&, &record = partition](const EpochMember& member) {
      return view.is_caught_up(record, member.node.name);
    };
    if (std::ranges::count_if(partition.epochs.back().members, has_log) >= 2) epochs[id] = partition.unrepaired_epoch;
  }
  return epochs;
}

LossRepair::LossRepair(CoordinatorContext& context, std::map<PartitionId, Epoch> epochs)
    : context_(context), epochs_(std::move(epochs)) {
  // A partition that the cache lacks may have the only successor that bounds a lost shard's events.
  context_.cluster.refresh_view(scope_.bind([this](const Result<void>& refreshed) {
    if (!refreshed) return fail_attempt(refreshed.error());
    for (const auto& [id, partition] : context_.cluster.get_view().partitions) {
      if (partition.epochs.empty()) continue;
      ++pending_count_;
      list_shards(id, {});
    }
  }));
}

void LossRepair::list_shards(PartitionId partition, ShardId start_after) {
  const auto on_reply = [this, partition](const Result<ListUnpublishedShardsReply>& reply) {
    // The other shards are restored without this partition, but the repair must then be repeated.
    if (!reply) error_ = reply.error();
    for (size_t index = 0; reply && index < reply->shards.size(); ++index) {
      const ShardDescription& shard = reply->shards[index];
      if (shard.closed_through != Timestamp()) opened_shards_.insert(shard.shard.id);
      for (const ShardPredecessor& predecessor : shard.predecessors) {
        if (is_unrepaired(predecessor.shard)) predecessors_[shard.story.id][predecessor.shard.id] = predecessor;
      }
      record_successors(shard);
    }
    if (reply && reply->has_more && !reply->shards.empty())
      return list_shards(partition, reply->shards.back().shard.id);
    if (--pending_count_ > 0) return;
    list_records<StoryRecord>(context_.node.metadata, std::string(kStoryPrefix),
                              scope_.bind(std::bind_front(&LossRepair::select_stories, this)));
  };
  context_.session.call_leader(partition, ListUnpublishedShardsRequest{partition, start_after}, kRequestTimeout,
                               scope_.bind(on_reply));
}

void LossRepair::record_successors(const ShardDescription& shard) {
  if (!shard.end) return;
  for (const ShardDescriptor& successor : shard.end->successors) {
    if (!is_unrepaired(successor)) continue;
    Successor& entry = successors_[shard.story.id][successor.id];
    entry = {successor, std::max(entry.inherited_timestamp, shard.highest_timestamp)};
  }
}

void LossRepair::select_stories(const Result<std::vector<StoryRecord>>& records) {
  if (!records) return fail_attempt(records.error());
  const auto has_unrepaired_shard = [this](const std::vector<ShardDescriptor>& shards) {
    return std::ranges::any_of(shards, std::bind_front(&LossRepair::is_unrepaired, this));
  };
  for (const StoryRecord& record : *records) {
    if (has_unrepaired_shard(record.shards) ||
        std::ranges::any_of(record.handoffs, has_unrepaired_shard, &HandoffIntent::successors) ||
        (record.state != StoryState::kDeleted &&
         (predecessors_.contains(record.story.id) || successors_.contains(record.story.id)))) {
      remaining_stories_.push_back(record);
    }
  }
  pending_count_ = kConcurrentStoryCount;
  for (size_t count = 0; count < kConcurrentStoryCount; ++count) repair_next_story();
}

void LossRepair::repair_next_story() {
  if (remaining_stories_.empty()) {
    if (--pending_count_ == 0) error_ ? fail_attempt(*error_) : clear_next_partition();
    return;
  }
  const StoryRecord record = std::move(remaining_stories_.back());
  remaining_stories_.pop_back();
  if (record.state == StoryState::kCreating) return replace_first_shards(record);
  const auto on_read = [this, record](const Result<std::optional<KeyValue>>& entry) {
    if (!entry) return fail_attempt(entry.error());
    const Result<CatalogHead> head = *entry ? unseal_record<CatalogHead>((*entry)->value) : CatalogHead();
    if (!head) return fail_attempt(head.error());
    head->merged_through == Timestamp::max() ? repair_next_story() : restore_sources(record, *head);
  };
  context_.node.metadata.get_key(make_catalog_key(record.story.id), scope_.bind(on_read));
}

// They have no events yet. New ids keep a coordinator that has already created them from activating the story.
void LossRepair::replace_first_shards(const StoryRecord& listed) {
  const auto mutation = [this, listed](std::optional<StoryRecord>& record, Transaction&) {
    if (!record || record->state != StoryState::kCreating || record->shards != listed.shards) return false;
    assign_shard_ids(record->shards, context_.node.runtime);
    return true;
  };
  context_.stories.update_story(scope_, listed.story.path, mutation, [this](const Result<const StoryRecord*>& record) {
    if (!record) return fail_attempt(record.error());
    if (*record != nullptr && (*record)->state != StoryState::kCreating) remaining_stories_.push_back(**record);
    repair_next_story();
  });
}

// A successor that has opened knows the highest timestamp of `shard`, so its own later events are not declared lost.
std::optional<Timestamp> LossRepair::find_event_end(const StoryRecord& record, const ShardDescriptor& shard,
                                                    const std::vector<ShardDescriptor>& successors) {
  const std::map<ShardId, ShardPredecessor>& predecessors = predecessors_[record.story.id];
  if (predecessors.contains(shard.id)) return predecessors.at(shard.id).highest_timestamp + 1ns;
  const auto has_opened = [this](const ShardDescriptor& successor) { return opened_shards_.contains(successor.id); };
  return std::ranges::any_of(successors, has_opened) ? std::optional(Timestamp()) : std::nullopt;
}

void LossRepair::restore_sources(const StoryRecord& record, const CatalogHead& catalog) {
  const Timestamp published_through = catalog.merged_through;
  std::vector<RestoreShardRequest> requests;
  std::map<ShardId, ShardPredecessor> ancestors = predecessors_[record.story.id];
  for (const ShardDescriptor& shard : record.shards) {
    ancestors.erase(shard.id);
    RestoreShardRequest request{record.story, shard, published_through};
    // A handoff may have opened any of its successors, so it is finished and not started again.
    if (const HandoffIntent* handoff = find_handoff(record, shard)) {
      request.state = handoff->sources.size() == 1 ? ShardState::kEnding : ShardState::kEnded;
      request.successors = handoff->successors;
      request.event_end = find_event_end(record, shard, handoff->successors);
    } else if (record.state == StoryState::kDeleting && record.handoffs.empty()) {
      request.state = ShardState::kEnded;
    }
    if (is_unrepaired(shard) ||
        std::ranges::any_of(request.successors, std::bind_front(&LossRepair::is_unrepaired, this)))
      requests.push_back(std::move(request));
  }
  const auto restore_ancestor = [&](const ShardDescriptor& ancestor, std::optional<Timestamp> event_end) {
    RestoreShardRequest request{record.story, ancestor, published_through, ShardState::kEnded};
    request.event_end = event_end;
    for (const ShardDescriptor& shard : record.shards) {
      if (shard.hash_range.first <= request.shard.hash_range.last &&
          request.shard.hash_range.first <= shard.hash_range.last)
        request.successors.push_back(shard);
    }
    requests.push_back(std::move(request));
  };
  for (const auto& [id, ancestor] : ancestors) restore_ancestor(ancestor.shard, ancestor.highest_timestamp + 1ns);
  // Readers also follow an unpublished shard to its successors. Nothing bounds the events of one that no shard names as
  // a predecessor. After an error, an unlisted partition may have that bound, so the next attempt decides.
  for (const auto& [id, successor] : successors_[record.story.id]) {
    if (error_ || ancestors.contains(id) || names_shard(record, id)) continue;
    if (successor.inherited_timestamp >= published_through) restore_ancestor(successor.shard, std::nullopt);
  }
  for (RestoreShardRequest& request : requests) request.max_id_lead = catalog.max_id_lead;
  send_requests(std::move(requests), std::bind_front(&LossRepair::restore_successors, this, record, catalog));
}

void LossRepair::restore_successors(const StoryRecord& record, const CatalogHead& catalog,
                                    const Inheritances& inheritances) {
  std::vector<RestoreShardRequest> requests;
  for (const auto& [sources, successors] : record.handoffs) {
    // No successor opens before its sources end.
    if (!std::ranges::all_of(sources, [&](const ShardDescriptor& source) { return inheritances.contains(source.id); }))
      continue;
    RestoreShardRequest request{
        .story = record.story, .published_through = catalog.merged_through, .max_id_lead = catalog.max_id_lead};
    for (const ShardDescriptor& source : sources) {
      if (const auto& inheritance = inheritances.at(source.id)) request.inheritances.push_back(*inheritance);
    }
    if (request.inheritances.size() < sources.size()) request.inheritances.clear();
    for (const ShardDescriptor& successor : successors) {
      request.shard = successor;
      if (is_unrepaired(successor)) requests.push_back(request);
    }
  }
  send_requests(std::move(requests), [this](const Inheritances&) { repair_next_story(); });
}

void LossRepair::send_requests(std::vector<RestoreShardRequest> requests,
                               const std::function<void(const Inheritances&)>& on_done) {
  if (requests.empty()) return context_.node.runtime.post_task(scope_.bind([on_done] { on_done({}); }));
  const auto remaining_count = std::make_shared<size_t>(requests.size());
  const auto inheritances = std::make_shared<Inheritances>();
  for (RestoreShardRequest& request : requests) {
    if (is_unrepaired(request.shard)) request.unrepaired_epoch = epochs_.at(request.shard.partition);
    const auto on_reply = [=, this, shard = request.shard.id](const Result<RestoreShardReply>& reply) {
      if (!reply) error_ = reply.error();
      if (reply && reply->has_ended) inheritances->emplace(shard, reply->inheritance);
      if (--*remaining_count == 0) on_done(*inheritances);
    };
    context_.session.call_leader(request.shard.partition, request, kRequestTimeout, scope_.bind(on_reply));
  }
}

void LossRepair::clear_next_partition() {
  is_finished_ = epochs_.empty();
  if (is_finished_) return;
  const auto [partition, epoch] = *epochs_.begin();
  epochs_.erase(partition);
  const auto mutation = [epoch = epoch](std::optional<PartitionRecord>& record, Transaction&) {
    if (!record || record->unrepaired_epoch != epoch) return false;
    record->unrepaired_epoch = {};
    return true;
  };
  const std::string key = make_partition_key(partition);
  update_record<PartitionRecord>(context_.node.metadata, scope_, key, mutation,
                                 [this, key](const Result<StoredRecord<PartitionRecord>>& stored) {
                                   if (!stored) return fail_attempt(stored.error());
                                   STORYLOG_COVER("coordinator.loss_repaired");
                                   STORYLOG_LOG(kWarning, "restored the shards of {} after a loss", key);
                                   context_.cluster.get_partition_records().observe_record(key, *stored);
                                   clear_next_partition();
                                 });
}

void LossRepair::fail_attempt(const Error& error) {
  STORYLOG_LOG(kWarning, "cannot restore all shards after a loss yet: {}", error);
  scope_.cancel_callbacks();
  is_finished_ = true;
}

}  // namespace storylog
