#include "client/read/plan/layout_refresh.h"

#include "client/read/shared_read_state.h"
#include "core/coverage.h"
#include "schema/protocol/story_state_messages.h"

namespace storylog {
namespace {

using Silence = CoordinatorContact::Silence;

constexpr Duration kLateReplyDelay = client::get_coordinator_hedge_delay<GetStoryRequest>() + 5ms;
constexpr Duration kPollInterval = client::kFallbackLookupInterval;
constexpr Duration kMinCutSilence = 2s;
// How long a refresh waits for an answer during a cut.
constexpr Duration kCutOffWait = 20ms;
// A call can outlive its refresh, so it starts with a short timeout, which doubles to allow a slow reply.
constexpr Duration kMinCallTimeout = 1s;
constexpr Duration kMaxCallTimeout = 8s;
constexpr Duration kKeeperTimeout = 2s;
constexpr int kMaxPendingKeeperCount = 3;

CoordinatorContact& get_contact(Session& session) { return session.get_read_state().coordinator_contact; }

// Returns whether the session has seen a restore since `layout` was cached. A restore resets the epochs of known
// routes.
bool predates_restore(const Session& session, const StoryLayout& layout) {
  return std::ranges::any_of(layout.routes, [&](const PartitionRoute& route) {
    const PartitionRoute* known = session.find_route(route.partition);
    return known != nullptr && (known->cluster != route.cluster || (known->epoch == Epoch() && route.epoch != Epoch()));
  });
}

// Its pending calls and timers own it.
class LayoutRefresh : public std::enable_shared_from_this<LayoutRefresh> {
 public:
  LayoutRefresh(Session& session, StoryLayout cached_layout, Duration timeout, Callback<GetStoryReply> callback)
      : session_(session),
        layout_(std::move(cached_layout)),
        timeout_(std::max(timeout, kMinCutSilence)),
        callback_(std::move(callback)) {}

  void start_refresh() {
    contact_.last_refresh_time = start_time_;
    call_coordinator(kMinCallTimeout);
    start_timer(contact_.is_late ? 0ms : kLateReplyDelay, &LayoutRefresh::handle_late_reply);
  }

 private:
  bool is_probe() const { return silence_ && contact_.probe_silence == silence_; }
  bool is_active() const { return callback_ || is_probe(); }
  bool proves_cut(const Silence& silence) const {
    return silence.disconnected >= kMinCutSilence || silence.total >= timeout_;
  }

  void start_timer(Duration delay, void (LayoutRefresh::*handler)()) {
    timer_ = session_.schedule_task(delay, [self = shared_from_this(), handler] {
      self->timer_.reset();
      if (self->is_active()) std::invoke(handler, *self);
    });
  }

  void call_coordinator(Duration timeout) {
    const auto on_reply = [this, self = shared_from_this(), timeout](Result<GetStoryReply> reply) {
      if (is_unanswered(reply)) {
        if (is_active()) call_coordinator(is_probe() ? kMinCallTimeout : std::min(2 * timeout, kMaxCallTimeout));
        return;
      }
      // While the coordinators are slower than the keepers, later refreshes ask both at once.
      contact_.is_late = !is_active() && session_.get_time_until(start_time_ + kLateReplyDelay) == 0ns;
      handle_answer(std::move(reply));
    };
    session_.call_coordinator(GetStoryRequest{layout_.story.id}, timeout, on_reply);
  }

  void handle_late_reply() {
    contact_.is_late = true;
    if (layout_.story.path.empty()) return finish_refresh(GetStoryReply{});  // A deletion is final.
    silence_ = std::make_shared<Silence>();
    const PartitionRoute* route =
        layout_.shards.empty() ? nullptr : session_.find_route(layout_.shards.front().partition);
    // The read needs a connection to this keeper anyway.
    route != nullptr ? ask_keeper(route->keepers.front().address) : ask_next_keeper();
    contact_.probe_silence ? start_timer(kCutOffWait, &LayoutRefresh::check_cut)
                           : start_timer(kPollInterval, &LayoutRefresh::poll_sources);
  }

  void poll_sources() {
    if (!callback_ && session_.get_time_until(contact_.last_refresh_time + kIdleConnectionTimeout) == 0ns)
      return contact_.probe_silence.reset();  // An idle session sends nothing, and then knows of no cut.
    silence_->total += kPollInterval;
    silence_->disconnected = session_.is_connected_to_coordinator() ? 0ms : silence_->disconnected + kPollInterval;
    for (const NodeEndpoint& coordinator : session_.get_coordinators())
      session_.get_rpc_client().open_connection(coordinator.address);
    ask_next_keeper();
    check_cut();
  }

  void check_cut() {
    const bool is_cut_off = proves_cut(*silence_) || (contact_.probe_silence && proves_cut(*contact_.probe_silence));
    if (is_cut_off && !contact_.probe_silence) contact_.probe_silence = silence_;
    start_timer(kPollInterval, &LayoutRefresh::poll_sources);
    if (is_cut_off) finish_refresh(Error{ErrorCode::kUnavailable, "no coordinator answers"});
  }

  void ask_next_keeper() {
    if (pending_keeper_count_ >= kMaxPendingKeeperCount) return;
    if (const std::optional<Address> keeper = session_.select_next_keeper(keeper_index_)) ask_keeper(*keeper);
  }

  void ask_keeper(const Address& keeper) {
    ++pending_keeper_count_;
    const auto on_reply = [this, self = shared_from_this()](const Result<GetStoryStateReply>& state) {
      --pending_keeper_count_;
      if (state) return handle_state(*state);
      const ErrorCode code = state.error().code;
      if (code == ErrorCode::kNotFound) return handle_answer(state.error());
      if (code == ErrorCode::kOverloaded) silence_->disconnected = {};
    };
    session_.get_rpc_client().call(keeper, GetStoryStateRequest{layout_.story.path, layout_.story.id}, kKeeperTimeout,
                                   on_reply);
  }

  void handle_state(const GetStoryStateReply& state) {
    STORYLOG_COVER("read.layout_confirmed_by_keeper");
    if (state.is_deleted) return handle_answer(GetStoryReply{});
    // Session::cache_layout would adopt the earlier cluster's id from the routes.
    if (predates_restore(session_, layout_)) return;
    layout_.expired_through = std::max(layout_.expired_through, state.expired_through);
    layout_.retention = state.retention;
    handle_answer(GetStoryReply{.layout = layout_});
  }

  void handle_answer(Result<GetStoryReply> reply) {
    contact_.probe_silence.reset();
    finish_refresh(std::move(reply));
  }

  void finish_refresh(Result<GetStoryReply> reply) {
    if (timer_ && !is_probe()) session_.cancel_task(*std::exchange(timer_, std::nullopt));
    if (callback_) std::exchange(callback_, nullptr)(std::move(reply));
  }

  Session& session_;
  CoordinatorContact& contact_ = get_contact(session_);
  const MonotonicTime start_time_ = session_.get_runtime().get_monotonic_time();
  StoryLayout layout_;
  const Duration timeout_;
  Callback<GetStoryReply> callback_;  // Empty once it has run.
  std::optional<client::TaskId> timer_;
  std::shared_ptr<Silence> silence_;  // Exists once the coordinator's reply is late.
  std::optional<size_t> keeper_index_;
  int pending_keeper_count_ = 0;
};

}  // namespace

void start_layout_refresh(Session& session, const StoryLayout& cached_layout, Duration timeout,
                          Callback<GetStoryReply> callback) {
  std::make_shared<LayoutRefresh>(session, cached_layout, timeout, std::move(callback))->start_refresh();
}

bool is_unanswered(const Result<GetStoryReply>& reply) {
  return !reply && reply.error().code == ErrorCode::kUnavailable;
}

bool is_coordinator_suspect(Session& session) { return get_contact(session).is_late; }

}  // namespace storylog
