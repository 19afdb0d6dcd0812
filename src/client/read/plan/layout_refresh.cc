#include "client/read/plan/layout_refresh.h"

#include "client/read/shared_read_state.h"

namespace storylog {
namespace {

constexpr Duration kRefreshTimeout = 500ms;
constexpr Duration kSuspicionDuration = 2s;

}  // namespace

void start_layout_refresh(Session& session, StoryId story, Callback<GetStoryReply> callback) {
  session.call_coordinator(
      GetStoryRequest{story}, kRefreshTimeout, [&session, callback = std::move(callback)](Result<GetStoryReply> reply) {
        const MonotonicTime now = session.get_runtime().get_monotonic_time();
        session.get_read_state().short_refresh_end = is_unanswered(reply) ? now + kSuspicionDuration : now;
        callback(std::move(reply));
      });
}

bool is_unanswered(const Result<GetStoryReply>& reply) {
  return !reply && reply.error().code == ErrorCode::kUnavailable;
}

bool is_coordinator_suspect(Session& session) {
  return session.get_time_until(session.get_read_state().short_refresh_end) > 0ns;
}

}  // namespace storylog
