#include "client/read/partition_watch.h"

#include <algorithm>

#include "core/coverage.h"

namespace storylog {

PartitionWatch::PartitionWatch(ReadContext& context, PartitionId partition)
    : context_(context),
      replicas_(context.get_session(), partition),
      call_(context.get_session(), *this),
      request_{.partition = partition, .max_wait = kLongPollDuration} {}

void PartitionWatch::add_shard(ShardId shard, std::string_view chronicle, const IdleShard& idle_shard) {
  shards_[shard] = idle_shard;
  if (idle_shard.index < request_.after_index) call_.cancel_call();
  if (std::ranges::find(request_.chronicles, chronicle) == request_.chronicles.end()) {
    request_.chronicles.emplace_back(chronicle);
    call_.cancel_call();
  }
}

void PartitionWatch::request_progress() {
  if (shards_.empty()) return call_.cancel_call();
  LogIndex after_index = shards_.begin()->second.index;
  Timestamp wait_clock = Timestamp::max();
  for (const auto& [id, shard] : shards_) {
    after_index = std::min(after_index, shard.index);
    wait_clock = std::min(wait_clock, context_.choose_wait_through(shard.closed_through) + shard.acceptance_window);
  }
  if (call_.is_active() && request_.wait_clock <= wait_clock) return;
  request_.after_index = after_index;
  request_.wait_clock = wait_clock;
  call_.start_call(kLongPollHedgeDelay, context_.get_parameters().timeout + request_.max_wait);
}

void PartitionWatch::send_attempt(const NodeEndpoint& node) {
  context_.get_session().get_rpc_client().call(
      node.address, request_, request_.max_wait + HedgedCall::kAttemptTimeout,
      call_.get_scope().bind([this, node_name = node.name](const Result<WatchPartitionReply>& reply) {
        if (replicas_.check_reply(call_, node_name, reply)) handle_reply(node_name, *reply);
      }));
}

void PartitionWatch::handle_reply(const std::string& node_name, const WatchPartitionReply& reply) {
  if (reply.partition_clock < reply.cluster_time - kMaxReplicaLag) call_.report_lag(node_name);
  if (reply.applied_index <= request_.after_index) {
    request_.wait_clock = reply.partition_clock + 1ns;
    return call_.report_stall(node_name);
  }
  call_.report_success(node_name);
  advance_shards(reply);
  context_.schedule_update();
}

void PartitionWatch::advance_shards(const WatchPartitionReply& reply) {
  std::map<ShardId, LogIndex> change_indexes;
  for (const ShardChange& change : reply.changes) change_indexes[change.shard] = change.index;
  for (auto entry = shards_.begin(); entry != shards_.end();) {
    IdleShard& shard = entry->second;
    const auto change = change_indexes.find(entry->first);
    if (shard.index < (change == change_indexes.end() ? reply.listed_after_index : change->second)) {
      STORYLOG_COVER("read.idle_shard_changed");
      shard.subscriber->handle_shard_change();
      entry = shards_.erase(entry);
      continue;
    }
    shard.index = std::max(shard.index, reply.applied_index);
    shard.closed_through = std::max(shard.closed_through, reply.partition_clock - shard.acceptance_window);
    shard.subscriber->handle_idle_progress(shard.closed_through);
    ++entry;
  }
}

void PartitionWatch::handle_call_failure(const Error& error) {
  context_.fail_read(make_error(error.code, "cannot watch partition={}: {}", request_.partition, error.message));
}

}  // namespace storylog
