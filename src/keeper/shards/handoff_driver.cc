#include "keeper/shards/handoff_driver.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

// From the start of a handoff, its source waits this long for the successors' id filters. A split is more urgent,
// because its story may be outgrowing the keeper.
constexpr Duration kMoveFilterTimeout = 2s;
constexpr Duration kSplitFilterTimeout = 500ms;

}  // namespace

HandoffDriver::HandoffDriver(PartitionContext& partition, Proposer& proposer)
    : partition_(partition), proposer_(proposer) {
  for (const auto& [shard_id, shard] : partition.state.get_shards()) {
    if (shard.record.state != ShardState::kHandingOff && shard.record.state != ShardState::kEnding) continue;
    if (shard.record.is_suspended) continue;
    STORYLOG_COVER("keeper.handoff_resumed");
    start_handoff(shard.record);
  }
}

HandoffDriver::Handoff& HandoffDriver::start_handoff(const ShardRecord& source) {
  const auto [handoff, is_new] = handoffs_.try_emplace(source.shard.id);
  if (!is_new) return handoff->second;
  STORYLOG_CHECK(!source.successors.empty(), "shard={}", source.shard.id);
  handoff->second.start_time = partition_.keeper.node.runtime.get_monotonic_time();
  const Task on_progress = [this, shard = source.shard.id] {
    partition_.keeper.node.runtime.post_task(scope_.bind([this, shard] { advance_handoff(shard); }));
  };
  for (const ShardDescriptor& successor : source.successors) {
    handoff->second.transfers.push_back(std::make_unique<ShardTransfer>(partition_, source, successor, on_progress));
  }
  return handoff->second;
}

void HandoffDriver::complete_handoff(ShardId shard, Responder<ControlReply> responder) {
  constexpr size_t kMaxResponderCount = 16;
  const ShardRecord& source = *proposer_.find_shard(shard);
  if (source.state == ShardState::kEnded) return proposer_.reply_after_commit(std::move(responder), ControlReply());
  auto& responders = start_handoff(source).responders;
  // The oldest call has been repeated many times, so its caller no longer waits.
  if (responders.size() == kMaxResponderCount) responders.erase(responders.begin());
  responders.push_back(std::move(responder));
}

void HandoffDriver::resume_handoff(ShardId shard) {
  proposer_.wait_for_commit([this, shard](bool is_committed) {
    const ShardRecord* source = proposer_.find_shard(shard);
    if (is_committed && source != nullptr && source->state == ShardState::kEnding && !source->is_suspended)
      start_handoff(*source);
  });
}

void HandoffDriver::stop_cancelled_handoffs() {
  for (auto next_handoff = handoffs_.begin(); next_handoff != handoffs_.end();) {
    const ShardRecord& source = *proposer_.find_shard((next_handoff++)->first);
    if (source.state == ShardState::kEnded) finish_handoff(source.shard.id, {make_ended_rejection(source)});
  }
}

void HandoffDriver::fail_handoffs() {
  for (const auto& [shard, handoff] : std::exchange(handoffs_, {})) {
    for (const auto& responder : handoff.responders) responder.send_error(Proposer::make_deposed_error());
  }
}

std::vector<StuckHandoff> HandoffDriver::list_stuck_handoffs() const {
  constexpr Duration kMaxEndingDuration = 1s;
  constexpr Duration kMaxPrefetchDuration = 30s;
  std::vector<StuckHandoff> stuck_handoffs;
  for (const auto& [shard, handoff] : handoffs_) {
    const ShardRecord& source = *proposer_.find_shard(shard);
    StuckHandoff stuck{source.story.id, shard, source.has_ended()};
    stuck.duration = stuck.has_ended ? partition_.state.get_clock() - source.min_stamp
                                     : partition_.keeper.node.runtime.get_monotonic_time() - handoff.start_time;
    if (stuck.duration < (stuck.has_ended ? kMaxEndingDuration : kMaxPrefetchDuration)) continue;
    for (const auto& transfer : handoff.transfers) {
      if (!transfer->is_successor_open()) stuck.awaited_partitions.push_back(transfer->get_successor().partition);
    }
    stuck_handoffs.push_back(std::move(stuck));
  }
  return stuck_handoffs;
}

void HandoffDriver::advance_handoff(ShardId shard) {
  const auto handoff = handoffs_.find(shard);
  if (handoff == handoffs_.end()) return;
  ShardRecord source = *proposer_.find_shard(shard);
  if (source.is_open()) return end_source_if_prefetched(std::move(source), handoff->second);
  if (!std::ranges::all_of(handoff->second.transfers, &ShardTransfer::is_successor_open)) return;
  STORYLOG_LOG(kInfo, "story={:?} shard={} was handed off to {} successors, {} after its end", source.story.path, shard,
               source.successors.size(), partition_.log.advance_clock() - source.min_stamp);
  STORYLOG_CHECK(source.state == ShardState::kEnding && partition_.state.find_shard(shard)->record.has_ended(),
                 "the successors of shard={} opened before its end was committed", shard);
  source.state = ShardState::kEnded;
  proposer_.update_shard(std::move(source));
  finish_handoff(shard, {});
}

void HandoffDriver::end_source_if_prefetched(ShardRecord source, const Handoff& handoff) {
  STORYLOG_CHECK(source.state == ShardState::kHandingOff, "shard={}", source.shard.id);
  source.prefetched_ids_through = Timestamp::max();
  for (const auto& transfer : handoff.transfers) {
    const std::optional<Timestamp> prefetched_through = transfer->get_prefetched_through();
    if (!prefetched_through) return;
    source.prefetched_ids_through = std::min(source.prefetched_ids_through, *prefetched_through);
  }
  const Duration filter_timeout = handoff.transfers.size() > 1 ? kSplitFilterTimeout : kMoveFilterTimeout;
  if (partition_.keeper.node.runtime.get_monotonic_time() < handoff.start_time + filter_timeout &&
      std::ranges::any_of(handoff.transfers, &ShardTransfer::is_successor_loading_filters))
    return;
  for (const auto& transfer : handoff.transfers) transfer->stop_prefetching();
  const ShardId shard = source.shard.id;
  source.end_at(partition_.log.advance_clock(), ShardState::kEnding);
  proposer_.update_shard(std::move(source));
  proposer_.wait_for_commit([this, shard](bool is_committed) {
    if (!is_committed) return;
    for (const auto& transfer : handoffs_.at(shard).transfers) transfer->send_request();
  });
}

void HandoffDriver::finish_handoff(ShardId shard, const ControlReply& reply) {
  for (const auto& responder : handoffs_.at(shard).responders) proposer_.reply_after_commit(responder, reply);
  handoffs_.erase(shard);
}

}  // namespace storylog::keeper
