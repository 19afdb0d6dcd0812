#include "coordinator/stories/cache_confirmer.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "metadata/retention.h"

namespace storylog {
namespace {

constexpr Duration kConfirmationInterval = 500ms;
constexpr Duration kMaxRecentAge = 1500ms;
// How long the metadata store may take before the other coordinators are asked too.
constexpr Duration kPeerDelay = 30ms;
// Counts from the oldest unsuccessful request, so only the first lookups of an outage wait that long.
constexpr Duration kConfirmationTimeout = 250ms;
// Exceeds the hedge delay of a lookup, so that a client prefers a coordinator which this one cannot reach.
constexpr Duration kPartitionDelay = 50ms;
constexpr Duration kWaiterPollInterval = 10ms;

}  // namespace

CacheConfirmer::CacheConfirmer(const NodeContext& node, Session& session, ClusterMonitor& cluster, StoryCache& stories)
    : node_(node),
      session_(session),
      cluster_(cluster),
      stories_(stories),
      store_(node.runtime, node.metadata, stories.get_records(),
             std::bind_front(&CacheConfirmer::adopt_confirmation, this)),
      exchange_(node, session, cluster, stories, std::bind_front(&CacheConfirmer::handle_listing, this)) {}

void CacheConfirmer::start_confirmations() {
  node_.server.register_handler<ListStoryChangesRequest>(std::bind_front(&CacheConfirmer::list_changes, this));
  node_.server.register_handler<AnnounceStoryRequest>(std::bind_front(&CacheExchange::accept_announcement, &exchange_));
  confirmation_timer_.emplace(node_.runtime, kConfirmationInterval, [this] { request_confirmation(); });
  request_confirmation();
}

bool CacheConfirmer::is_confirmed() const { return confirmation_.start_time >= get_time() - kMaxRecentAge; }

Timestamp CacheConfirmer::get_expired_through(const StoryRecord& record) const {
  // `record` may be a copy from before the confirmation.
  const StoryRecord* cached = stories_.find_story(record.story.id);
  if (cached == nullptr) return record.expired_through;
  return std::max(record.expired_through, apply_retention(*cached, confirmation_.running_time));
}

void CacheConfirmer::wait_for_confirmation(Freshness freshness, Task on_done) {
  if (freshness == Freshness::kRecent && is_confirmed()) return on_done();
  request_confirmation();
  const bool reaches_all_peers = std::ranges::all_of(cluster_.get_coordinators(), &NodeStatus::is_live);
  const MonotonicTime now = get_time();
  const MonotonicTime deadline =
      std::max(request_time_ + kConfirmationTimeout, now + (reaches_all_peers ? 0ms : kPartitionDelay));
  Waiter waiter{freshness, now, deadline, std::move(on_done)};
  if (is_due(waiter)) return waiter.on_done();
  if (freshness == Freshness::kCurrent && state_ == State::kOverdue) ask_peers();
  waiters_.push_back(std::move(waiter));
  if (!waiter_timer_->is_pending()) waiter_timer_->start(kWaiterPollInterval, [this] { resume_waiters(); });
}

void CacheConfirmer::confirm_stories(const Callback<void>& callback) {
  wait_for_confirmation(Freshness::kCurrent, [this, callback, call_time = get_time()] {
    if (confirmation_.start_time >= call_time) return callback({});
    barrier_.wait_for_creations([this, callback](const Result<bool>& is_current) {
      if (!is_current) return callback(is_current.error());
      if (*is_current) return callback({});
      callback(make_error(ErrorCode::kUnavailable, "the story cache of {} lags behind etcd", node_.self.name));
    });
  });
}

void CacheConfirmer::request_confirmation() {
  if (state_ == State::kSatisfied) {
    state_ = State::kAwaitingStore;
    request_time_ = get_time();
  }
  store_.request_round();
  if (peer_timer_->is_pending()) return;
  peer_timer_->start(kPeerDelay, [this] {
    STORYLOG_CHECK(state_ != State::kSatisfied);
    state_ = State::kOverdue;
    ask_peers();
  });
}

void CacheConfirmer::ask_peers() {
  for (const NodeStatus& peer : cluster_.get_coordinators()) {
    if (peer.node.name != node_.self.name) exchange_.start_listing(peer.node.address);
  }
}

void CacheConfirmer::handle_listing(const Address& peer, const std::optional<Confirmation>& confirmation) {
  if (confirmation) STORYLOG_COVER("coordinator.cache_confirmed_by_peer");
  confirmation ? adopt_confirmation(*confirmation) : resume_waiters();
  const auto awaits_peer = [&](const Waiter& waiter) { return is_awaiting_peer(waiter, peer); };
  if (state_ == State::kOverdue && std::ranges::any_of(waiters_, awaits_peer)) exchange_.start_listing(peer);
}

// The `start_time` of another coordinator's confirmation is only a lower bound, so either field alone may be later.
void CacheConfirmer::adopt_confirmation(const Confirmation& confirmation) {
  if (confirmation.running_time.end > confirmation_.running_time.end)
    confirmation_.running_time = confirmation.running_time;
  confirmation_.start_time = std::max(confirmation_.start_time, confirmation.start_time);
  if (confirmation_.start_time >= request_time_) {
    state_ = State::kSatisfied;
    peer_timer_->cancel();
  }
  resume_waiters();
}

bool CacheConfirmer::is_awaiting_peer(const Waiter& waiter, const Address& peer) const {
  return waiter.freshness == Freshness::kCurrent && get_time() < waiter.arrival_time + kConfirmationTimeout &&
         !exchange_.has_listed_since(peer, waiter.arrival_time);
}

bool CacheConfirmer::is_due(const Waiter& waiter) const {
  const Duration max_age = waiter.freshness == Freshness::kRecent ? kMaxRecentAge : 0ms;
  if (confirmation_.start_time >= waiter.arrival_time - max_age) return true;
  const auto is_awaited = [&](const NodeStatus& peer) {
    return peer.is_live && peer.node.name != node_.self.name && is_awaiting_peer(waiter, peer.node.address);
  };
  return get_time() >= waiter.deadline && std::ranges::none_of(cluster_.get_coordinators(), is_awaited);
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
    waiter_timer_->start(kWaiterPollInterval, [this] { resume_waiters(); });
  }
  for (const Waiter& waiter : due_waiters) waiter.on_done();
}

void CacheConfirmer::list_changes(const ListStoryChangesRequest& request,
                                  const Responder<ListStoryChangesReply>& responder) {
  if (auto valid = exchange_.check_generation(request.metadata_generation); !valid)
    return responder.send_error(valid.error());
  const auto send_reply = [=, this, arrival_time = get_time(), is_sent = std::make_shared<bool>()] {
    if (!std::exchange(*is_sent, true))
      responder.send_reply(exchange_.make_changes_reply(request, arrival_time, confirmation_));
  };
  if (!request.start_key.empty() || state_ == State::kOverdue) return send_reply();
  // At the start of an outage, the sender needs the last confirmation before its lookups time out.
  session_.schedule_task(kPeerDelay, scope_.bind(send_reply));
  // Asking the other coordinators in turn would never end while the store is down.
  store_.request_round(send_reply);
}

}  // namespace storylog
