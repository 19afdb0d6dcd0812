// A story may have expired or been deleted since its layout was cached. So a read asks a coordinator, and while that is
// late also the keepers, which read the metadata store or ask a coordinator themselves. It uses a cached layout without
// an answer only if the client is cut off from all of them. A slow reply is no cut.
#pragma once

#include "client/session.h"

namespace storylog {

// What the refreshes of one session know of the coordinators.
struct CoordinatorContact {
  // How long a refresh has been unanswered. A pause of this process does not count.
  struct Silence {
    Duration total{};
    Duration disconnected{};  // The last part of `total`, in which no coordinator was seen to accept a connection.
  };

  bool is_late = false;  // The last refresh has outlasted its hedged request.
  // Of the probe: a refresh that found the client cut off and continues. Expires when any refresh gets an answer.
  std::shared_ptr<const Silence> probe_silence;
  MonotonicTime last_refresh_time;
};

// Yields a coordinator's reply for the story of `cached_layout`, or `cached_layout` with the cutoff that a keeper has
// reported. A layout without a path stands for a story that is known to be deleted.
//
// The client is cut off, for which see is_unanswered, after 2 s without an answer in which no coordinator has accepted
// a connection. If one has, it is cut off only after `timeout`.
void start_layout_refresh(Session& session, const StoryLayout& cached_layout, Duration timeout,
                          Callback<GetStoryReply> callback);
// Returns whether the session was cut off, so that the caller may use its cached layouts.
bool is_unanswered(const Result<GetStoryReply>& reply);
// Returns whether the last refresh of `session` was late, and no coordinator has answered one since.
bool is_coordinator_suspect(Session& session);

}  // namespace storylog
