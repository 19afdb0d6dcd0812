#include "replication/failover/failure_detector.h"

#include <algorithm>

#include "replication/failover/membership.h"

namespace storylog {
namespace {

// Each follower's share of a link of 20 Mbit/s, less a margin.
constexpr uint64_t kMinTransferBytesPerSecond = 750'000;
// Entries can wait behind the windows of several other partitions, at a follower's share of such a link.
constexpr Duration kMaxQueueingDuration = 30s;
// The other follower may see the leader's connection close this much later, and vote against a failover until then.
constexpr Duration kMaxCloseSkew = 30ms;
constexpr Duration kRetryDelayAfterClose = 3ms;

}  // namespace

FailureDetector::FailureDetector(ReplicaState& state)
    : state_(state), last_check_time_(get_time()), postponed_until_(last_check_time_) {}

void FailureDetector::record_entries(const ReplicateRequest& request, const ReplyChannel& channel) {
  ReplicationContext& context = state_.context;
  const MonotonicTime now = get_time();
  if (link_ && link_->epoch == request.epoch && request.commit_index > 0)
    context.stall_history.record_delay(now - link_->receive_time - context.options.idle_interval, now);
  link_ = LeaderLink{request.epoch, channel, request.silence_timeout, now, now, channel.get_received_bytes()};
}

bool FailureDetector::has_active_link() const {
  return link_ && link_->epoch == get_active_epoch(state_.key.get_record()).number;
}

// The connection may also be that of a claimant, which sends its carry-over.
void FailureDetector::poll_slow_transfer() {
  const PartitionRecord& record = state_.key.get_record();
  if (link_->epoch >= record.last_claimed_epoch && get_time() - link_->entry_time < kMaxQueueingDuration &&
      state_.context.link_monitor.is_receiving_slowly(link_->channel))
    transfer_time_ = get_time();
}

void FailureDetector::poll_link(Duration check_gap) {
  const MonotonicTime now = get_time();
  if (!link_->channel.is_connected()) {
    if (!link_->close_time) link_->close_time = now;
    return;
  }
  const uint64_t received_bytes = link_->channel.get_received_bytes();
  const uint64_t new_bytes = received_bytes - std::exchange(link_->received_bytes, received_bytes);
  if (new_bytes == 0) return;
  link_->receive_time = now;
  // The bytes may belong to another partition of the same leader, so they excuse it only for a limited time.
  const bool is_recent = now - link_->entry_time < state_.context.options.follower_timeout;
  const double min_bytes = kMinTransferBytesPerSecond * std::chrono::duration<double>(check_gap).count();
  if (is_recent && static_cast<double>(new_bytes) >= min_bytes) transfer_time_ = now;
}

Duration FailureDetector::get_silence_timeout() const {
  const ReplicationContext& context = state_.context;
  // This keeper's own stalls are not counted, so only the leader's extend the timeout beyond failover_timeout.
  const Duration own_timeout =
      std::min(context.stall_history.get_silence_timeout(get_time()), context.options.failover_timeout);
  return std::max(link_->silence_timeout, own_timeout) + context.link_delay;
}

Duration FailureDetector::get_commit_timeout() const {
  const ReplicationContext& context = state_.context;
  const std::vector<EpochMember>& members = get_active_epoch(state_.key.get_record()).members;
  Duration announced_timeout = has_active_link() ? link_->silence_timeout : 0ns;
  if (!members.empty() && members.front().incarnation == context.node.self.incarnation)
    announced_timeout = state_.get_announced_silence_timeout();
  return std::max(context.options.failover_timeout, announced_timeout) + context.link_delay;
}

MonotonicTime FailureDetector::get_progress_time() const {
  return std::max(state_.last_commit_time.value_or(MonotonicTime::min()), transfer_time_);
}

Duration FailureDetector::check_leader() {
  const ReplicationContext& context = state_.context;
  const Duration timeout = context.options.failover_timeout;
  const MonotonicTime now = get_time();
  const Duration check_gap = now - std::exchange(last_check_time_, now);
  if (check_gap > timeout / 2 || !context.is_available(context.get_node_status())) postpone_failover(timeout / 2);
  if (has_active_link()) poll_link(check_gap);
  if (link_) poll_slow_transfer();
  MonotonicTime deadline = get_progress_time() + get_commit_timeout();
  if (has_active_link())
    deadline = std::min(deadline, link_->close_time.value_or(link_->receive_time + get_silence_timeout()));
  MonotonicTime probe_time = std::max(deadline, postponed_until_) - get_probe_duration(timeout);
  const auto rank = static_cast<int64_t>(get_candidate_rank(state_.key.get_record(), state_.get_node_name()));
  // No story waits for a partition's first epoch, and a wrong first leader would stay for seconds.
  probe_time += rank * (state_.key.get_record().epochs.empty() ? 2 * timeout : timeout / 4);
  return probe_time - now;
}

void FailureDetector::cancel_postponement() {
  postponed_until_ = std::min(postponed_until_, get_time() + state_.context.options.failover_timeout);
}

void FailureDetector::postpone_next_attempt() {
  const ReplicationContext& context = state_.context;
  if (has_active_link() && link_->close_time && get_time() - *link_->close_time < kMaxCloseSkew)
    return postpone_failover(get_probe_duration(context.options.failover_timeout) + kRetryDelayAfterClose);
  // The random part separates candidates that keep superseding each other.
  const Duration base_delay = context.options.failover_timeout / 4;
  postpone_failover(base_delay + base_delay * static_cast<int>(context.node.runtime.generate_random() % 16) / 16);
}

bool FailureDetector::has_working_leader() const {
  const MonotonicTime now = get_time();
  if (get_progress_time() + get_commit_timeout() * 2 / 3 <= now) return false;
  return !has_active_link() ||
         (link_->channel.is_connected() && now - link_->receive_time < get_silence_timeout() * 2 / 3);
}

}  // namespace storylog
