#include "client/read/follow/partition_feed.h"

#include <algorithm>

#include "client/read/shared_read_state.h"
#include "core/coverage.h"

namespace storylog {
namespace {

// A feed is hedged after half as much again as its recent gaps between updates, within these limits. The lower one is
// about the time at which a silent leader's successor commits.
constexpr Duration kMinHedgeDelay = 90ms;
constexpr Duration kHedgeDelay = 140ms;
// A leader that is cut off from its followers still sends its last progress, as late as an idle update is due. The
// unusual age of that update counts towards the hedge delay, up to this limit.
constexpr Duration kMaxExcessUpdateAge = kIdleUpdateInterval;
constexpr Duration kUpdateGapDecayTime = 5s;
// A keeper's time for a subscription, with a margin. Hedging a large feed too early would add to an overload.
constexpr Duration kHedgeDelayPerSubscription = 5us;
constexpr Duration kMinStallDuration = 100ms;
constexpr Duration kMaxSilence = 1s;
constexpr Duration kCallTimeout = 24h;
static_assert(kMinStallDuration < kStalledUpdateInterval && kStalledUpdateInterval < kHedgeDelay);
static_assert(kMaxExcessUpdateAge < kMinHedgeDelay);

Duration decay_peak(Duration peak, Duration elapsed) {
  return peak - peak * elapsed.count() / kUpdateGapDecayTime.count();
}

}  // namespace

bool PartitionFeed::ReplicaFeed::covers_demand(const SubscriptionTable::Demand& demand, Timestamp known_clock) const {
  if (demand.busy_until > std::max(sent_demand.busy_until, known_clock)) return false;
  return demand.wake_clock == Timestamp::max() || demand.wake_clock <= std::max(sent_demand.busy_until, known_clock) ||
         (sent_demand.wake_clock > partition_clock && sent_demand.wake_clock <= demand.wake_clock);
}

PartitionFeed::PartitionFeed(Session& session, PartitionId partition)
    : session_(session),
      partition_(partition),
      call_(session, *this),
      table_(std::bind_front(&PartitionFeed::send_demand, this)) {}

uint64_t PartitionFeed::add_subscription(SubscriptionTable::Subscriber& subscriber, ReadContext& context,
                                         const EventFilter& filter, Duration open_duration) {
  const uint64_t id = table_.add_subscription(subscriber, context, filter, open_duration);
  if (!call_.is_active() || is_empty_filter(filter)) call_.prefer_leader();
  max_silence_ = std::min(call_.is_active() ? max_silence_ : kMaxSilence,
                          std::max(context.get_parameters().timeout / 2, 2 * kHedgeDelay));
  if (!call_.is_active()) {
    peak_update_gap_ = kHedgeDelay * 2 / 3;
    peak_update_age_ = kIdleUpdateInterval / 4;
    excess_update_age_ = {};
    progress_time_ = update_time_ = session_.get_runtime().get_monotonic_time();
    start_call();
  }
  for (const auto& [feed_id, feed] : feeds_) feed.stream->schedule_request();
  return id;
}

void PartitionFeed::remove_subscription(uint64_t id) {
  table_.remove_subscription(id);
  for (auto& [feed_id, feed] : feeds_) {
    if (id > feed.last_sent_id) continue;
    feed.removed_ids.push_back(id);
    feed.stream->schedule_request();
  }
  stop_if_unused();
}

void PartitionFeed::stop_if_unused() {
  if (table_.get_subscription_count() > 0) return;
  call_.cancel_call();
  close_feeds([](uint64_t /*id*/, const ReplicaFeed& /*feed*/) { return true; });
  partition_clock_ = {};
}

void PartitionFeed::close_feeds(const std::function<bool(uint64_t, const ReplicaFeed&)>& should_close) {
  std::erase_if(feeds_, [&](const auto& element) {
    const bool is_closed = should_close(element.first, element.second);
    if (is_closed) element.second.stream->close_feed(element.first);
    return is_closed;
  });
}

void PartitionFeed::start_call() {
  for (auto& [id, feed] : feeds_) feed.is_attempt = false;
  const auto subscription_count = static_cast<int64_t>(table_.get_subscription_count());
  const Duration hedge_delay = std::clamp(peak_update_gap_ * 3 / 2, kMinHedgeDelay, kHedgeDelay) - excess_update_age_;
  call_.start_call(hedge_delay + subscription_count * kHedgeDelayPerSubscription, kCallTimeout, max_silence_);
}

void PartitionFeed::send_attempt(const NodeEndpoint& node) {
  for (auto& [id, feed] : feeds_) {
    if (feed.node.name != node.name || feed.node.address != node.address) continue;
    feed.is_attempt = true;
    return;
  }
  SharedReadState& state = session_.get_read_state();
  FollowStream& stream = state.streams.try_emplace(node.address, session_, node.address, state.phase).first->second;
  feeds_[++state.last_id] = {.node = node, .stream = &stream, .is_attempt = true};
  stream.open_feed(state.last_id, partition_, *this);
}

bool PartitionFeed::is_stalled() const {
  return session_.get_runtime().get_monotonic_time() - progress_time_ >= kMinStallDuration;
}

SubscriptionTable::Demand PartitionFeed::compute_demand() const {
  SubscriptionTable::Demand demand = table_.compute_demand(partition_clock_);
  if (is_stalled()) demand.wake_clock = partition_clock_ + 1ns;
  return demand;
}

void PartitionFeed::send_demand(const SubscriptionTable::Demand& demand) {
  for (const auto& [id, feed] : feeds_) {
    if (!feed.covers_demand(demand, partition_clock_)) feed.stream->schedule_request();
  }
}

bool PartitionFeed::take_change(FeedChange& change) {
  ReplicaFeed& feed = feeds_.at(change.feed);
  if (table_.list_subscriptions(feed.last_sent_id, change.added)) feed.stream->schedule_request();
  change.removed = std::exchange(feed.removed_ids, {});
  const SubscriptionTable::Demand demand = compute_demand();
  if (change.added.empty() && change.removed.empty() && feed.covers_demand(demand, partition_clock_)) return false;
  feed.sent_demand = demand;
  change.last_subscription = feed.last_sent_id;
  change.wake_clock = demand.wake_clock;
  change.busy_until = demand.busy_until;
  change.page_interval = demand.page_interval;
  return true;
}

void PartitionFeed::record_update_times(const FeedUpdate& update) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  const Duration gap = std::min(now - std::exchange(update_time_, now), kHedgeDelay);
  peak_update_gap_ = std::max(gap, decay_peak(peak_update_gap_, gap));
  const Duration age = std::clamp<Duration>(update.cluster_time - update.partition_clock, 0ns, kHedgeDelay);
  excess_update_age_ = std::clamp<Duration>(age - peak_update_age_, 0ns, kMaxExcessUpdateAge);
  peak_update_age_ = std::max(age, decay_peak(peak_update_age_, gap));
}

void PartitionFeed::handle_update(FeedUpdate update, SharedBytes attachment) {
  if (update.rejection) return end_feed(update.feed, update);
  call_.observe_reply(partition_, update);
  record_update_times(update);
  for (auto& [id, feed] : feeds_) {
    if (id == update.feed || update.released.empty()) continue;
    feed.removed_ids.insert(feed.removed_ids.end(), update.released.begin(), update.released.end());
    feed.stream->schedule_request();
  }
  table_.apply_update(update, std::move(attachment));
  stop_if_unused();
  if (!call_.is_active()) return;
  choose_replicas(update);
  send_demand(compute_demand());
}

void PartitionFeed::choose_replicas(const FeedUpdate& update) {
  ReplicaFeed& feed = feeds_.at(update.feed);
  feed.partition_clock = update.partition_clock;
  const bool has_advanced = update.partition_clock > partition_clock_;
  if (has_advanced) {
    partition_clock_ = update.partition_clock;
    progress_time_ = update_time_;
  }
  const bool is_lagging = update.partition_clock < update.cluster_time - kMaxReplicaLag;
  if (is_lagging) call_.report_lag(feed.node.name);
  if (!feed.is_attempt || (!has_advanced && !is_stalled() && feeds_.size() == 1)) return;
  if (!has_advanced && is_stalled()) {
    STORYLOG_COVER("read.replica_stalled");
    feed.is_attempt = false;
    return call_.report_stall(feed.node.name);
  }
  if (is_lagging && !has_advanced) {
    end_feed(update.feed, Error{ErrorCode::kUnavailable, "the replica lags behind another one"});
    return;
  }
  call_.report_success(feed.node.name);
  // The leader is the busiest replica, and its earlier commits matter little to a paced feed.
  if (std::max(update.page_interval, feed.sent_demand.page_interval) > 0ns) call_.prefer_follower();
  if (!is_lagging) call_.forget_preferred_node();
  start_call();
  close_feeds([&](uint64_t id, const ReplicaFeed& other) { return id != update.feed && !other.is_attempt; });
}

void PartitionFeed::handle_stream_failure(uint64_t feed, const Error& error) { end_feed(feed, error); }

void PartitionFeed::end_feed(uint64_t feed, const Result<FeedUpdate>& cause) {
  const auto node = feeds_.extract(feed);
  if (!node) return;
  const ReplicaFeed& ended = node.mapped();
  ended.stream->close_feed(feed);
  call_.report_lag(ended.node.name);
  if (ended.is_attempt) call_.check_reply(partition_, ended.node.name, cause);
}

void PartitionFeed::handle_call_delay() {
  session_.refresh_route(partition_);
  const Duration silence = session_.get_runtime().get_monotonic_time() - update_time_;
  if (silence < max_silence_) return;
  table_.release_subscriptions();
  stop_if_unused();
}

void PartitionFeed::handle_call_failure(const Error& /*error*/) {
  table_.release_subscriptions();
  stop_if_unused();
}

}  // namespace storylog
