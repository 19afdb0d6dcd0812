#pragma once

#include "coordinator/coordinator_context.h"
#include "schema/protocol/admin_messages.h"

namespace storylog {

// Serves the administrative requests about nodes.
class NodeAdminService {
 public:
  // Registers the handlers.
  explicit NodeAdminService(CoordinatorContext& context);

  // Removes a drained node whose removal was requested. The balancer calls it in each round.
  void finish_removals();

 private:
  void handle_request(const ChangeNodeRequest& request, const Responder<ChangeNodeReply>& responder);
  void change_node(const ChangeNodeRequest& request, const Responder<ChangeNodeReply>& responder);

  CoordinatorContext& context_;
  bool is_removing_ = false;
  CallbackScope scope_;
};

}  // namespace storylog
