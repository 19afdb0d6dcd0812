#include "client/read/partition_watch.h"

#include <algorithm>
#include <limits>
#include <map>
#include <set>

#include "core/coverage.h"

namespace storylog {
namespace {

// A request names up to this many shards, so that the other stories of their chronicles do not end its long poll.
constexpr size_t kMaxListedShardCount = 128;
// Updating a read this much early aligns the progress marks of all reads with one reply.
constexpr Duration kEarlyWakeDuration = 45ms;
// Each read's own timeout is checked once a second.
constexpr Duration kCallTimeout = 24h;

}  // namespace

PartitionWatch::PartitionWatch(Session& session, PartitionId partition)
    : session_(session), call_(session, *this), request_{.partition = partition, .max_wait = kLongPollDuration} {
  call_.prefer_leader();
}

PartitionWatch::Subscription PartitionWatch::add_shard(IdleShard idle_shard) {
  idle_shard.is_requested = is_covered_by_request(idle_shard);
  return shards_.insert(shards_.end(), std::move(idle_shard));
}

void PartitionWatch::remove_shard(Subscription shard) {
  shards_.erase(shard);
  if (shards_.empty()) call_.cancel_call();
}

void PartitionWatch::set_wake_clock(Subscription shard, Timestamp wake_clock) {
  if (std::exchange(shard->wake_clock, wake_clock) == Timestamp::max()) {
    shard->waiting_since = session_.get_runtime().get_monotonic_time();
  }
  if (!call_.is_active() || !shard->is_requested || wake_clock < request_.wait_clock) schedule_request();
}

bool PartitionWatch::is_covered_by_request(const IdleShard& shard) const {
  return shard.index >= request_.after_index && std::ranges::binary_search(request_.chronicles, shard.chronicle) &&
         std::ranges::binary_search(request_.open_durations, shard.open_duration) &&
         (request_.shards.empty() || std::ranges::count(request_.shards, shard.id) > 0);
}

void PartitionWatch::schedule_request() {
  if (std::exchange(is_request_scheduled_, true)) return;
  session_.get_runtime().post_task(scope_.bind([this] {
    is_request_scheduled_ = false;
    const MonotonicTime now = session_.get_runtime().get_monotonic_time();
    if (!call_.is_active()) call_start_time_ = now;
    // If shards kept joining, replacing a request whose reply is due would discard every reply.
    const bool is_reply_due =
        request_.wait_clock <= session_.estimate_cluster_time() || now - call_start_time_ >= request_.max_wait;
    if (!call_.is_active() || !is_reply_due) send_request();
  }));
}

void PartitionWatch::send_request() {
  std::set<std::string_view> chronicles;
  std::set<Duration> open_durations;
  request_.shards.clear();
  request_.after_index = std::numeric_limits<LogIndex>::max();
  request_.wait_clock = Timestamp::max();
  for (IdleShard& shard : shards_) {
    shard.is_requested = true;
    chronicles.insert(shard.chronicle);
    open_durations.insert(shard.open_duration);
    if (shards_.size() <= kMaxListedShardCount) request_.shards.push_back(shard.id);
    request_.after_index = std::min(request_.after_index, shard.index);
    request_.wait_clock = std::min(request_.wait_clock, shard.wake_clock);
  }
  request_.chronicles = {chronicles.begin(), chronicles.end()};
  request_.open_durations = {open_durations.begin(), open_durations.end()};
  request_.wait_clock == Timestamp::max() ? call_.cancel_call() : call_.start_call(kLongPollHedgeDelay, kCallTimeout);
}

void PartitionWatch::send_attempt(const NodeEndpoint& node) {
  session_.get_rpc_client().call(
      node.address, request_, request_.max_wait + HedgedCall::kAttemptTimeout,
      call_.get_scope().bind([this, node_name = node.name](const Result<WatchPartitionReply>& reply) {
        if (call_.check_reply(request_.partition, node_name, reply)) handle_reply(node_name, *reply);
      }));
}

void PartitionWatch::handle_reply(const std::string& node_name, const WatchPartitionReply& reply) {
  if (reply.closed_times.size() != request_.open_durations.size())
    return call_.report_failure(node_name, {ErrorCode::kUnavailable, "closed_times does not match open_durations"});
  last_reply_time_ = session_.get_runtime().get_monotonic_time();
  if (reply.partition_clock < reply.cluster_time - kMaxReplicaLag) call_.report_lag(node_name);
  if (reply.applied_index <= request_.after_index) {
    request_.wait_clock = reply.partition_clock + 1ns;
    return call_.report_stall(node_name);
  }
  call_.report_success(node_name);
  advance_shards(reply);
  schedule_request();
}

void PartitionWatch::advance_shards(const WatchPartitionReply& reply) {
  std::map<ShardId, LogIndex> change_indexes;
  for (const ShardChange& change : reply.changes) change_indexes[change.shard] = change.index;
  const bool is_due = reply.partition_clock >= request_.wait_clock || reply.changes.empty();
  const Timestamp max_wake_clock = reply.partition_clock + (is_due ? kEarlyWakeDuration : 0ms);
  for (auto shard = shards_.begin(); shard != shards_.end();) {
    const auto change = change_indexes.find(shard->id);
    if (!shard->is_requested) {
      ++shard;
    } else if (shard->index < (change == change_indexes.end() ? reply.listed_after_index : change->second)) {
      STORYLOG_COVER("read.idle_shard_changed");
      shard = release_shard(shard);
    } else {
      shard->index = std::max(shard->index, reply.applied_index);
      const auto open_duration = std::ranges::lower_bound(request_.open_durations, shard->open_duration);
      shard->subscriber->handle_idle_progress(reply.closed_times.at(open_duration - request_.open_durations.begin()));
      if (shard->wake_clock <= max_wake_clock) {
        shard->wake_clock = Timestamp::max();
        shard->context->schedule_story_update(shard->story);
      }
      ++shard;
    }
  }
}

PartitionWatch::Subscription PartitionWatch::release_shard(Subscription shard) {
  shard->subscriber->handle_shard_change();
  shard->context->schedule_story_update(shard->story);
  return shards_.erase(shard);
}

void PartitionWatch::handle_call_delay() {
  session_.refresh_route(request_.partition);
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  for (const IdleShard& shard : shards_) {
    const Duration timeout = shard.context->get_parameters().timeout;
    const Duration silence = now - std::max(shard.waiting_since, last_reply_time_);
    if (shard.wake_clock == Timestamp::max() || silence - request_.max_wait < timeout) continue;
    shard.context->fail_read(make_error(
        ErrorCode::kUnavailable, "no replica of partition={} answered within timeout={}", request_.partition, timeout));
  }
}

// The error may concern only one chronicle, so each read finds out by itself.
void PartitionWatch::handle_call_failure(const Error& /*error*/) {
  while (!shards_.empty()) release_shard(shards_.begin());
}

}  // namespace storylog
