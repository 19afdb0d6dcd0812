#include "replication/leader/follower_stream.h"

#include "core/logging.h"
#include "replication/log/entry_batch.h"

namespace storylog {
namespace {

constexpr size_t kWindowBytes = 8 * kMiB;
constexpr Duration kRetryDelay = 20ms;
// Allows for durable_index being refreshed only a few times a second.
constexpr LogIndex kMaxReadyLag = 1024;

}  // namespace

FollowerStream::FollowerStream(ReplicaState& state, const EpochRecord& epoch, EpochMember member,
                               const LogIndex& log_end, Task on_acknowledged)
    : state_(state),
      epoch_(epoch),
      member_(std::move(member)),
      log_end_(log_end),
      on_acknowledged_(std::move(on_acknowledged)),
      sent_index_(epoch.base_index),
      synced_index_(epoch.base_index),
      last_acknowledgement_time_(state.context.get_monotonic_time()),
      retry_timer_(state.context.node.runtime.create_timer()) {}

void FollowerStream::send_entries() {
  const bool is_window_full = is_retrying_ ? sent_index_ > synced_index_ : in_flight_bytes_ >= kWindowBytes;
  if (sent_index_ == log_end_ || is_window_full || is_reading_ || has_restarted_ || retry_timer_->is_pending()) return;
  if (is_suspended()) return;
  // Until the follower answers again, one entry at a time tests it cheaply.
  const LogIndex last_index = is_retrying_ ? sent_index_ + 1 : log_end_;
  if (auto entries = state_.store.find_cached_entries(epoch_.number, sent_index_ + 1, last_index))
    return handle_entries(std::move(*entries));
  is_reading_ = true;
  state_.store.read_entries(epoch_.number, sent_index_ + 1, last_index,
                            scope_.bind(std::bind_front(&FollowerStream::handle_entries, this)));
}

void FollowerStream::handle_entries(const Result<std::vector<LogEntry>>& entries) {
  is_reading_ = false;
  if (!entries || entries->empty())
    return handle_error(make_error(ErrorCode::kUnavailable, "the leader no longer has entry {}", sent_index_ + 1));
  STORYLOG_CHECK(entries->front().index == sent_index_ + 1 && entries->back().index <= log_end_);
  send_request(*entries);
  send_entries();
}

void FollowerStream::send_request(const std::vector<LogEntry>& entries) {
  EntryBatch batch = encode_entries(entries);
  ReplicateRequest request{.partition = state_.partition,
                           .epoch = epoch_.number,
                           .member = member_.incarnation,
                           .base_index = epoch_.base_index,
                           .commit_index = state_.store.get_commit_index(epoch_.number),
                           .first_index = entries.front().index,
                           .entries = std::move(batch.headers),
                           .has_normal_peers = has_normal_peers_,
                           .silence_timeout = state_.get_announced_silence_timeout(),
                           .slot_interval = entries.front().index == log_end_ ? slot_interval_ : 0ns};
  if (request.commit_index == 0)
    request.was_leader_slow =
        state_.context.slow_leader_hold_down.was_recently_active(state_.context.get_monotonic_time());
  const PartitionVersion& version = state_.key.get_version();
  if (std::exchange(sent_revision_, version.revision) < version.revision) request.version = version;
  sent_index_ = entries.back().index;
  in_flight_bytes_ += batch.payloads.size();
  state_.context.replicate_rpc.call(member_.node.address, request, batch.payloads, get_timeout(),
                                    scope_.bind([this, last_index = sent_index_, size_bytes = batch.payloads.size()](
                                                    const Result<ReplicaStatus>& status) {
                                      if (!status) return handle_error(status.error());
                                      in_flight_bytes_ -= size_bytes;
                                      handle_acknowledgement(last_index, *status);
                                    }));
}

void FollowerStream::handle_acknowledgement(LogIndex last_index, const ReplicaStatus& status) {
  const ReplicationContext& context = state_.context;
  const bool was_ready = get_ready_duration().has_value();
  last_acknowledgement_time_ = context.get_monotonic_time();
  if (!context.is_available(status) || status.durable_index < epoch_.base_index ||
      status.durable_index + kMaxReadyLag < log_end_) {
    ready_since_.reset();
  } else if (!was_ready) {
    ready_since_ = last_acknowledgement_time_;
  }
  is_clock_ahead_ = status.cluster_time > context.node.clock.get_time() + context.node.clock.get_max_offset();
  if (status.revision > state_.key.get_version().revision) state_.key.invalidate_version();
  status_ = status;
  state_.peer_disk_delay = std::min(state_.peer_disk_delay, kSyncsPerCommit * status.peak_sync_duration);
  STORYLOG_CHECK(last_index <= sent_index_, "last_index={} sent_index={}", last_index, sent_index_);
  synced_index_ = std::max(synced_index_, last_index);
  is_retrying_ = false;
  on_acknowledged_();
  send_entries();
}

void FollowerStream::handle_error(const Error& error) {
  if (!is_retrying_)
    STORYLOG_LOG(kInfo, "partition={} epoch={} cannot replicate to {}: {}", state_.partition, epoch_.number,
                 member_.node.name, error.message);
  scope_.cancel_callbacks();
  sent_index_ = synced_index_;
  sent_revision_ = {};
  in_flight_bytes_ = 0;
  is_reading_ = false;
  is_retrying_ = true;
  has_restarted_ = error.code == ErrorCode::kNotFound;
  ready_since_.reset();
  retry_timer_->start(kRetryDelay, [this] { send_entries(); });
}

bool FollowerStream::has_failed() const {
  const ReplicationContext& context = state_.context;
  if (has_restarted_ || status_.is_stopping) return true;
  // The pending request's timeout decides, because it excludes a slow transfer.
  if (sent_index_ > synced_index_ && !is_retrying_) return false;
  return context.get_monotonic_time() - last_acknowledgement_time_ > get_timeout();
}

bool FollowerStream::is_leader_sync_stalled() const {
  const ReplicationContext& context = state_.context;
  const MonotonicTime now = context.get_monotonic_time();
  // Beyond the gap between entries, the follower's silence is a sync that it has not reported yet.
  const Duration silence = now - last_acknowledgement_time_ - context.options.idle_interval;
  // A sync that began before this keeper was paused may have finished long ago.
  const MonotonicTime start_time = std::max(now - context.wal.get_sync_delay(), context.last_stall_time);
  return now - start_time >
         context.options.failover_timeout + kSyncsPerCommit * std::max(status_.peak_sync_duration, silence);
}

std::optional<Duration> FollowerStream::get_ready_duration() const {
  const ReplicationContext& context = state_.context;
  const MonotonicTime now = context.get_monotonic_time();
  if (!ready_since_ || now - last_acknowledgement_time_ > context.options.failover_timeout + context.link_delay)
    return std::nullopt;
  return now - *ready_since_;
}

}  // namespace storylog
