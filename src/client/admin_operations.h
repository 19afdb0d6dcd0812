// The administrative operations that take several requests. Each of the others is one Session::call_coordinator with
// a request from schema/protocol/admin_messages.h.
#pragma once

#include <string>
#include <vector>

#include "client/session.h"
#include "schema/protocol/admin_messages.h"

namespace storylog {

// Asks a coordinator for the layout, and keepers and mergers for the watermarks.
void describe_story(Session& session, const std::string& path, Duration timeout, Callback<StoryDescription> callback);

void delete_story(Session& session, const std::string& path, Duration timeout, Callback<void> callback);

struct DeletionList {
  std::vector<std::string> paths;
  bool is_detached = false;  // See DeleteStoryRequest.
};

// Deletes several stories at a time, each within `timeout`, and yields the first error. Skips missing stories. After a
// timeout, the remaining deletions are detached. Any other error, or that of a detached deletion, stops it.
void delete_stories(Session& session, DeletionList list, Duration timeout, Callback<void> callback);

// Yields the first healthy status, or the last status once `wait` has passed. Until then, it retries unavailable
// coordinators. `timeout` applies only if `wait` is zero. Stops without a result when `scope` ends.
void fetch_cluster_status(Session& session, const CallbackScope& scope, Duration wait, Duration timeout,
                          Callback<ClusterStatus> callback);

// Repeats `request` until the change is finished.
void change_node(Session& session, const ChangeNodeRequest& request, Duration timeout, Callback<void> callback);

}  // namespace storylog
