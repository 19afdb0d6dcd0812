#include "coordinator/stories/cache_confirmer.h"

#include <algorithm>

#include "core/coverage.h"
#include "metadata/keys.h"
#include "metadata/retention.h"

namespace storylog {
namespace {

constexpr Duration kConfirmationInterval = 500ms;
// How long the metadata store may take before the other coordinators are asked too.
constexpr Duration kPeerDelay = 30ms;
constexpr Duration kPeerTimeout = 1s;
// Counts from the oldest unsuccessful request, so only the first lookups of an outage wait that long.
constexpr Duration kConfirmationTimeout = 250ms;
// Exceeds the hedge delay of a lookup, so that a client prefers a coordinator which this one cannot reach.
constexpr Duration kPartitionDelay = 50ms;
constexpr Duration kWaiterPollInterval = 10ms;
// After an outage or a pause, a coordinator may save as a gap what another has measured as running time. So that time
// counts only once it is saved, or once the metadata store has answered reads for this long, since it may refuse
// writes.
constexpr Duration kUnsavedTimeDelay = 10s;
constexpr size_t kMaxPageRecordCount = 500;
constexpr size_t kMaxExaminedRecordCount = 50'000;

}  // namespace

CacheConfirmer::CacheConfirmer(const NodeContext& node, Session& session, ClusterMonitor& cluster, StoryCache& stories)
    : node_(node), session_(session), cluster_(cluster), stories_(stories) {}

void CacheConfirmer::start_confirmations() {
  node_.server.register_handler<ListStoryChangesRequest>(std::bind_front(&CacheConfirmer::list_changes, this));
  node_.server.register_handler<AnnounceStoryRequest>(
      [this](const AnnounceStoryRequest& request, const Responder<EmptyReply>& responder) {
        if (auto valid = check_generation(request.metadata_generation); !valid)
          return responder.send_error(valid.error());
        stories_.observe_story(request.version.record, request.version.revision);
        responder.send_reply({});
      });
  confirmation_timer_.emplace(node_.runtime, kConfirmationInterval, [this] { request_confirmation(); });
  request_confirmation();
}

Timestamp CacheConfirmer::get_expired_through(const StoryRecord& record) const {
  // `record` may be a copy from before the confirmation.
  const StoryRecord* cached = stories_.find_story(record.story.id);
  if (cached == nullptr) return record.expired_through;
  if (!cached->retention || cached->pending_retention || !confirmation_)
    return std::max(record.expired_through, cached->expired_through);
  return std::max(record.expired_through, compute_cutoff(*cached));
}

Timestamp CacheConfirmer::compute_cutoff(const StoryRecord& record) const {
  if (!confirmation_) return record.expired_through;
  return apply_retention(record, std::bind_front(&RunningTime::subtract_duration, &confirmation_->running_time));
}

void CacheConfirmer::wait_for_confirmation(Duration max_age, Task on_done) {
  if (max_age <= kMaxExpiryAge ? is_running_time_current_since(get_time() - max_age) : is_confirmed(max_age))
    return on_done();
  request_confirmation();
  const bool reaches_all_peers = std::ranges::all_of(cluster_.get_coordinators(), &NodeStatus::is_live);
  const MonotonicTime now = get_time();
  const MonotonicTime min_deadline = now + (reaches_all_peers ? 0ms : kPartitionDelay);
  const MonotonicTime deadline = std::max(request_time_.value_or(now) + kConfirmationTimeout, min_deadline);
  Waiter waiter{now - max_age, deadline, min_deadline, max_age <= kMaxExpiryAge ? std::optional(now) : std::nullopt,
                std::move(on_done)};
  if (is_due(waiter)) return waiter.on_done();
  if (waiter.min_peer_request_time && is_store_overdue()) ask_peers();
  waiters_.push_back(std::move(waiter));
  if (!waiter_timer_->is_pending()) waiter_timer_->start(kWaiterPollInterval, [this] { resume_waiters(); });
}

bool CacheConfirmer::is_store_overdue() const { return request_time_ && get_time() - *request_time_ >= kPeerDelay; }

bool CacheConfirmer::is_due(const Waiter& waiter) const {
  MonotonicTime deadline = waiter.deadline;
  if (is_confirmed_since(waiter.min_start_time)) {
    if (!waiter.min_peer_request_time || is_running_time_current_since(waiter.min_start_time)) return true;
    if (lag_start_time_) deadline = std::clamp(*lag_start_time_ + kConfirmationTimeout, waiter.min_deadline, deadline);
  }
  return get_time() >= deadline && !is_awaiting_peers(waiter);
}

bool CacheConfirmer::is_awaiting_peer(const Waiter& waiter, const NodeStatus& peer) const {
  if (!waiter.min_peer_request_time || !peer.is_live || peer.node.name == node_.self.name) return false;
  const MonotonicTime min_time = *waiter.min_peer_request_time;
  if (get_time() >= min_time + kConfirmationTimeout) return false;
  const auto request_time = finished_request_times_.find(peer.node.address);
  return request_time == finished_request_times_.end() || request_time->second < min_time;
}

bool CacheConfirmer::is_awaiting_peers(const Waiter& waiter) const {
  return std::ranges::any_of(cluster_.get_coordinators(),
                             [&](const NodeStatus& peer) { return is_awaiting_peer(waiter, peer); });
}

void CacheConfirmer::resume_waiters() {
  std::list<Waiter> due_waiters;
  for (auto next = waiters_.begin(); next != waiters_.end();) {
    const auto waiter = next++;
    if (is_due(*waiter)) due_waiters.splice(due_waiters.end(), waiters_, waiter);
  }
  if (!waiters_.empty()) {
    // The last confirmation may have begun before the remaining calls.
    request_confirmation();
    for (const NodeStatus& peer : cluster_.get_coordinators()) {
      if (lag_start_time_ && is_awaiting_peer(waiters_.back(), peer)) ask_peer(peer.node.address);
    }
    waiter_timer_->start(kWaiterPollInterval, [this] { resume_waiters(); });
  }
  for (const Waiter& waiter : due_waiters) waiter.on_done();
}

void CacheConfirmer::request_confirmation() {
  if (!request_time_) request_time_ = get_time();
  read_store();
  if (!peer_timer_->is_pending()) peer_timer_->start(kPeerDelay, [this] { ask_peers(); });
}

void CacheConfirmer::read_store() {
  if (std::exchange(is_reading_store_, true)) return;
  confirm_through_store([this] {
    is_reading_store_ = false;
    // The confirmation may have begun before the remaining calls.
    if (!waiters_.empty()) read_store();
  });
}

void CacheConfirmer::confirm_through_store(Task on_done) {
  const auto is_store_uninterrupted = [this] { return last_store_reply_time_ >= get_time() - kMaxAge; };
  Confirmation confirmation{get_time()};
  const Timestamp cluster_time = node_.clock.get_time();
  confirmation.running_time = node_.clock.get_running_time(
      /*includes_unsaved_time=*/is_store_uninterrupted() && get_time() >= first_store_reply_time_ + kUnsavedTimeDelay);
  if (confirmation.running_time.end >= cluster_time) confirmation.running_time_current_at = confirmation.start_time;
  barrier_.wait_for_creations([=, this, on_done = std::move(on_done)](const Result<bool>& is_current) {
    if (is_current && *is_current) {
      if (!is_store_uninterrupted()) first_store_reply_time_ = get_time();
      last_store_reply_time_ = get_time();
      record_confirmation(confirmation);
    }
    on_done();
  });
}

void CacheConfirmer::ask_peers() {
  for (const NodeStatus& peer : cluster_.get_coordinators()) {
    if (peer.node.name != node_.self.name) ask_peer(peer.node.address);
  }
}

void CacheConfirmer::ask_peer(const Address& peer) {
  if (pending_request_times_.try_emplace(peer, get_time()).second)
    request_changes(peer, {node_.metadata_generation, get_revision()}, std::nullopt);
}

void CacheConfirmer::request_changes(const Address& peer, const ListStoryChangesRequest& request,
                                     std::optional<PeerState> state) {
  const auto on_reply = [=, this, send_time = get_time()](const Result<ListStoryChangesReply>& reply) mutable {
    if (!reply) return finish_peer_request(peer);
    for (const StoryVersion& version : reply->versions) stories_.observe_story(version.record, version.revision);
    if (!state) {
      state = {reply->revision};
      if (reply->confirmation_age) {
        Confirmation confirmation{send_time - *reply->confirmation_age, reply->running_time};
        // The peer's clock may be ahead.
        confirmation.running_time.end = std::clamp(confirmation.running_time.end, Timestamp(), node_.clock.get_time());
        if (reply->running_time_age) confirmation.running_time_current_at = send_time - *reply->running_time_age;
        state->confirmation = std::move(confirmation);
      }
    }
    if (reply->next_key)
      return request_changes(peer, {request.metadata_generation, request.known_revision, *reply->next_key}, state);
    peer_revision_ = std::max(peer_revision_, state->revision);
    if (state->confirmation) {
      STORYLOG_COVER("coordinator.cache_confirmed_by_peer");
      record_confirmation(*state->confirmation);
    }
    finish_peer_request(peer);
  };
  session_.get_rpc_client().call(peer, request, kPeerTimeout, scope_.bind(on_reply));
}

void CacheConfirmer::finish_peer_request(const Address& peer) {
  const MonotonicTime request_time = pending_request_times_.extract(peer).mapped();
  finished_request_times_[peer] = request_time;
  resume_waiters();
  if (std::ranges::any_of(waiters_,
                          [&](const Waiter& waiter) { return waiter.min_peer_request_time > request_time; }) &&
      is_store_overdue())
    ask_peer(peer);
}

void CacheConfirmer::record_confirmation(const Confirmation& confirmation) {
  Confirmation& latest = confirmation_ ? *confirmation_ : confirmation_.emplace(Confirmation{MonotonicTime::min()});
  const bool is_more_current = confirmation.running_time_current_at > latest.running_time_current_at;
  // The `start_time` of another coordinator's confirmation is only a lower bound.
  const bool is_later = confirmation.start_time > latest.start_time;
  if (confirmation.running_time.end > latest.running_time.end) latest.running_time = confirmation.running_time;
  if (is_more_current) latest.running_time_current_at = confirmation.running_time_current_at;
  if (is_later) latest.start_time = confirmation.start_time;
  if (is_running_time_current_since(latest.start_time)) {
    lag_start_time_.reset();
  } else if (!lag_start_time_) {
    lag_start_time_ = get_time();
  }
  if (!is_later && !is_more_current) return;
  if (request_time_ && confirmation.start_time >= *request_time_ - kMaxExpiryAge) {
    request_time_.reset();
    peer_timer_->cancel();
  }
  resume_waiters();
}

void CacheConfirmer::announce_story(const std::string& path, const Task& on_done) {
  const StoredRecord<StoryRecord> stored = stories_.get_records().get_stored_record(make_story_key(path));
  if (!stored.record) return on_done();
  const AnnounceStoryRequest request{node_.metadata_generation, {*stored.record, stored.revision}};
  const auto pending_count = std::make_shared<size_t>(1);
  const auto finish_call = [=] {
    if (--*pending_count == 0) on_done();
  };
  for (const NodeStatus& peer : cluster_.get_coordinators()) {
    if (peer.node.name == node_.self.name) continue;
    if (peer.is_live) ++*pending_count;
    session_.get_rpc_client().call(peer.node.address, request, kPeerTimeout,
                                   [finish_call, is_awaited = peer.is_live](const Result<EmptyReply>& /*reply*/) {
                                     if (is_awaited) finish_call();
                                   });
  }
  finish_call();
}

// A coordinator that is cut off from etcd does not notice a recovery, after which revisions start over.
Result<void> CacheConfirmer::check_generation(uint64_t metadata_generation) const {
  if (metadata_generation == node_.metadata_generation) return {};
  return make_error(ErrorCode::kUnavailable, "metadata_generation={} differs from this coordinator's, which is {}",
                    metadata_generation, node_.metadata_generation);
}

void CacheConfirmer::list_changes(const ListStoryChangesRequest& request,
                                  const Responder<ListStoryChangesReply>& responder) {
  if (auto valid = check_generation(request.metadata_generation); !valid) return responder.send_error(valid.error());
  const MonotonicTime arrival_time = get_time();
  const auto send_reply = [=, this, is_sent = std::make_shared<bool>()] {
    if (!std::exchange(*is_sent, true)) responder.send_reply(make_changes_reply(request, arrival_time));
  };
  // Asking the other coordinators in turn would never end while the store is down.
  if (!request.start_key.empty() || is_store_overdue()) return send_reply();
  // At the start of an outage, the sender needs the last confirmation before its lookups time out.
  session_.schedule_task(kPeerDelay, scope_.bind(send_reply));
  confirm_through_store(send_reply);
}

ListStoryChangesReply CacheConfirmer::make_changes_reply(const ListStoryChangesRequest& request,
                                                         MonotonicTime arrival_time) const {
  ListStoryChangesReply reply{.revision = get_revision()};
  if (confirmation_) {
    reply.running_time = confirmation_->running_time;
    if (const std::optional<MonotonicTime> time = confirmation_->running_time_current_at)
      reply.running_time_age = std::max<Duration>(arrival_time - *time, 0s);
    reply.confirmation_age = std::max<Duration>(arrival_time - confirmation_->start_time, 0s);
  }
  if (reply.revision <= request.known_revision) return reply;
  const auto& entries = stories_.get_records().get_entries();
  size_t examined_count = 0;
  for (auto entry = entries.lower_bound(request.start_key); entry != entries.end(); ++entry) {
    if (reply.versions.size() == kMaxPageRecordCount || examined_count++ == kMaxExaminedRecordCount) {
      reply.next_key = entry->first;
      break;
    }
    const auto& [record, revision] = entry->second;
    if (revision > request.known_revision) reply.versions.push_back({record, revision});
  }
  return reply;
}

}  // namespace storylog
