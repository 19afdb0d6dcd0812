#pragma once

#include "coordinator/stories/story_driver.h"
#include "schema/admin_messages.h"

namespace storylog {

// Adds a problem for each partition that waits for an operator, with the command to run.
void add_operator_actions(const ClusterView& view, ClusterStatus& status);

// Serves the requests by which an operator accepts that data is lost.
class LossAdminService {
 public:
  // Registers the handlers.
  LossAdminService(CoordinatorContext& context, StoryDriver& driver);

 private:
  void reopen_partition(const ReopenPartitionRequest& request, const Responder<ReopenPartitionReply>& responder);
  void accept_story_loss(const AcceptStoryLossRequest& request, Timestamp max_loss_time,
                         const Responder<EmptyReply>& responder);
  // Without `chronicle`, it applies to the whole cluster.
  void accept_every_loss(const std::optional<std::string>& chronicle, Timestamp max_loss_time,
                         const Callback<void>& callback);
  void accept_loss(const std::string& path, Timestamp max_loss_time, const Callback<void>& callback);
  // Does nothing if there is no such story, or no merger.
  void abandon_segments(const std::string& path, const Callback<void>& callback);
  void allow_claims(const std::string& path, Timestamp max_loss_time, const Callback<void>& callback);

  CoordinatorContext& context_;
  StoryDriver& driver_;
  CallbackScope scope_;
};

}  // namespace storylog
