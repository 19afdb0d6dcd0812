// A story may have expired or been deleted since its layout was cached, so a read uses a cached layout only if no
// coordinator answers.
#pragma once

#include "client/session.h"

namespace storylog {

// How long a read waits for its refreshes while is_coordinator_suspect.
constexpr Duration kShortRefreshWait = 20ms;

// Asks a coordinator for `story`, with a short timeout.
void start_layout_refresh(Session& session, StoryId story, Callback<GetStoryReply> callback);
bool is_unanswered(const Result<GetStoryReply>& reply);
// Returns whether a recent refresh of `session` was unanswered.
bool is_coordinator_suspect(Session& session);

}  // namespace storylog
