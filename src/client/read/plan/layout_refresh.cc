#include "client/read/plan/layout_refresh.h"

#include "client/read/shared_read_state.h"
#include "core/coverage.h"
#include "schema/keeper_control_messages.h"

namespace storylog {
namespace {

using ContactState = CoordinatorContact::State;

// A cut takes two timeouts in a row, because one can result from a pause of this process.
constexpr Duration kCallTimeout = 1s;
constexpr int kCallCount = 2;
constexpr Duration kLateReplyDelay = client::get_coordinator_hedge_delay<GetStoryRequest>() + 5ms;
// How long a refresh waits for a reply during a cut.
constexpr Duration kCutOffWait = 20ms;

CoordinatorContact& get_contact(Session& session) { return session.get_read_state().coordinator_contact; }

void reset_contact(Session& session) {
  get_contact(session).state = ContactState::kAnswering;
  get_contact(session).probe_scope.cancel_callbacks();
}

// Ends a cut as soon as a coordinator answers. An idle session stops probing, and then knows of no cut.
void probe_coordinators(Session& session, StoryId story) {
  CoordinatorContact& contact = get_contact(session);
  const auto on_reply = [&session, &contact, story](const Result<GetStoryReply>& reply) {
    const bool is_idle = session.get_time_until(contact.last_refresh_time + kIdleConnectionTimeout) == 0ns;
    is_unanswered(reply) && !is_idle ? probe_coordinators(session, story) : reset_contact(session);
  };
  session.call_coordinator(GetStoryRequest{story}, kCallTimeout, contact.probe_scope.bind(on_reply));
}

// Its pending calls and timers own it.
class LayoutRefresh : public std::enable_shared_from_this<LayoutRefresh> {
 public:
  LayoutRefresh(Session& session, StoryLayout cached_layout, Callback<GetStoryReply> callback)
      : session_(session), cached_layout_(std::move(cached_layout)), callback_(std::move(callback)) {}

  void start_refresh() {
    contact_.last_refresh_time = session_.get_runtime().get_monotonic_time();
    call_coordinator(kCallCount);
    switch (contact_.state) {
      case ContactState::kAnswering:
        return start_timer(kLateReplyDelay, &LayoutRefresh::handle_late_reply);
      case ContactState::kLate:
        return handle_late_reply();
      case ContactState::kCutOff:
        return start_timer(kCutOffWait, &LayoutRefresh::check_cut);
    }
  }

 private:
  void start_timer(Duration delay, void (LayoutRefresh::*handler)()) {
    timer_ = session_.schedule_task(delay, [self = shared_from_this(), handler] {
      self->timer_.reset();
      std::invoke(handler, *self);
    });
  }

  void call_coordinator(int remaining_call_count) {
    const auto on_reply = [=, this, self = shared_from_this()](Result<GetStoryReply> reply) {
      if (!is_unanswered(reply)) {
        reset_contact(session_);
      } else if (remaining_call_count > 1) {
        if (contact_.state != ContactState::kCutOff) return call_coordinator(remaining_call_count - 1);
      } else if (std::exchange(contact_.state, ContactState::kCutOff) != ContactState::kCutOff) {
        probe_coordinators(session_, cached_layout_.story.id);
      }
      finish_refresh(std::move(reply));
    };
    session_.call_coordinator(GetStoryRequest{cached_layout_.story.id}, kCallTimeout, on_reply);
  }

  void check_cut() {
    if (contact_.state == ContactState::kCutOff)
      finish_refresh(Error{ErrorCode::kUnavailable, "no coordinator answers"});
  }

  void handle_late_reply() {
    if (contact_.state == ContactState::kAnswering) contact_.state = ContactState::kLate;
    if (!cached_layout_.retention && !cached_layout_.shards.empty()) ask_keeper(cached_layout_.shards.front());
  }

  // Every open shard logs a retention before it applies, and a deletion ends them all. So one answers for the story.
  void ask_keeper(const ShardDescriptor& shard) {
    const auto on_reply = [this, self = shared_from_this()](const Result<DescribeShardReply>& reply) {
      if (!callback_ || !reply || reply->rejection) return;
      if (const std::optional<ShardEnd>& end = reply->description.end) {
        if (!end->successors.empty()) ask_keeper(end->successors.front());
      } else if (reply->min_retention == Duration::max()) {
        STORYLOG_COVER("read.layout_confirmed_by_keeper");
        finish_refresh(GetStoryReply{.layout = cached_layout_});
      }
    };
    session_.call_leader(shard.partition, DescribeShardRequest{shard.partition, shard.id}, kCallTimeout, on_reply);
  }

  void finish_refresh(Result<GetStoryReply> reply) {
    if (timer_) session_.cancel_task(*std::exchange(timer_, std::nullopt));
    if (callback_) std::exchange(callback_, nullptr)(std::move(reply));
  }

  Session& session_;
  CoordinatorContact& contact_ = get_contact(session_);
  const StoryLayout cached_layout_;
  Callback<GetStoryReply> callback_;  // Empty once it has run.
  std::optional<client::TaskId> timer_;
};

}  // namespace

void start_layout_refresh(Session& session, const StoryLayout& cached_layout, Callback<GetStoryReply> callback) {
  std::make_shared<LayoutRefresh>(session, cached_layout, std::move(callback))->start_refresh();
}

bool is_unanswered(const Result<GetStoryReply>& reply) {
  return !reply && reply.error().code == ErrorCode::kUnavailable;
}

bool is_coordinator_suspect(Session& session) { return get_contact(session).state != ContactState::kAnswering; }

}  // namespace storylog
