#pragma once

#include <set>
#include <tuple>

#include "coordinator/stories/story_driver.h"
#include "core/lru_cache.h"
#include "runtime/request_coalescer.h"
#include "schema/protocol/admin_messages.h"

namespace storylog {

// Adds a problem for each partition that waits for an operator, with the command to run.
void add_operator_actions(const ClusterView& view, ClusterStatus& status);

// Serves the requests by which an operator accepts that data is lost.
class LossAdminService {
 public:
  // Registers the handlers.
  LossAdminService(CoordinatorContext& context, StoryDriver& driver);

 private:
  struct LossLimits {
    Timestamp max_loss_time;                      // See AcceptShardLossRequest.
    std::optional<Timestamp> max_detection_time;  // See AbandonLostSegmentsRequest.
    std::vector<std::string> object_keys;         // See AcceptStoryLossRequest.
  };

  // The path, requested_at and object_keys of a request, which all of its attempts share.
  using RequestKey = std::tuple<std::string, Timestamp, std::vector<std::string>>;
  using PathSetPointer = std::shared_ptr<std::set<std::string>>;

  static constexpr size_t kTrackedRequestCount = 8;

  void reopen_partition(const ReopenPartitionRequest& request, const Responder<ReopenPartitionReply>& responder);
  void accept_story_loss(const AcceptStoryLossRequest& request, const LossLimits& limits,
                         const Responder<EmptyReply>& responder);
  // A pass over many stories outlasts the client's attempts, so each attempt joins the running pass of its request, or
  // continues after the stories that earlier passes have finished.
  void join_pass(const AcceptStoryLossRequest& request, const std::optional<std::string>& chronicle,
                 const LossLimits& limits, const Callback<void>& callback);
  // Without `chronicle`, it applies to the whole cluster. It skips and extends `accepted_paths`.
  void accept_every_loss(const std::optional<std::string>& chronicle, const LossLimits& limits,
                         const PathSetPointer& accepted_paths, const Callback<void>& callback);
  void accept_losses(const std::vector<std::string>& paths, const LossLimits& limits,
                     const PathSetPointer& accepted_paths, const Callback<void>& callback);
  void accept_loss(const std::string& path, const LossLimits& limits, const Callback<void>& callback);
  // Does nothing if there is no such story.
  void mark_segments_lost(const std::string& path, const LossLimits& limits, const Callback<void>& callback);
  // Fails unless the story has published nothing, since only a merger can tell whether a segment is lost.
  void require_no_segments(StoryId story, const Callback<void>& callback);
  void allow_claims(const std::string& path, Timestamp max_loss_time, const Callback<void>& callback);
  // Yields whether the story may have a lost range of which one of its shards has not learned.
  void check_unreported_loss(const StoryRecord& record, const std::function<void(bool)>& callback);

  CoordinatorContext& context_;
  StoryDriver& driver_;
  RequestCoalescer<RequestKey, void> passes_;
  LruCache<RequestKey, PathSetPointer> accepted_paths_{kTrackedRequestCount};
  CallbackScope scope_;
};

}  // namespace storylog
