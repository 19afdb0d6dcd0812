// A story may have expired or been deleted since its layout was cached. So a read uses a cached layout only if a keeper
// rules both out, or if the client is cut off from all coordinators. A slow reply is no cut.
#pragma once

#include "client/session.h"

namespace storylog {

// What the refreshes of one session know of the coordinators. Any reply leads back to kAnswering.
struct CoordinatorContact {
  enum class State : uint8_t {
    kAnswering,
    kLate,    // A refresh has outlasted its hedged request.
    kCutOff,  // A refresh has timed out, and a probe has been pending ever since.
  };

  State state = State::kAnswering;
  MonotonicTime last_refresh_time;
  CallbackScope probe_scope;
};

// Yields a coordinator's reply for the story of `cached_layout`. While that is late, it yields `cached_layout` itself
// if a keeper confirms that the story is open and has never had a retention. See is_unanswered for a cut.
void start_layout_refresh(Session& session, const StoryLayout& cached_layout, Callback<GetStoryReply> callback);
// Returns whether the session was cut off, so that the caller may use its cached layouts.
bool is_unanswered(const Result<GetStoryReply>& reply);
// Returns whether the last refresh of `session` was late, and no coordinator has answered one since.
bool is_coordinator_suspect(Session& session);

}  // namespace storylog
