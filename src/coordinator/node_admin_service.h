#pragma once

#include "coordinator/balancer_election.h"
#include "coordinator/coordinator_context.h"
#include "schema/admin_messages.h"

namespace storylog {

// Serves the administrative requests about nodes and the whole cluster.
class NodeAdminService {
 public:
  // Registers the handlers.
  NodeAdminService(CoordinatorContext& context, const BalancerElection& election);

 private:
  void change_node(const ChangeNodeRequest& request, const Responder<ChangeNodeReply>& responder);

  CoordinatorContext& context_;
  CallbackScope scope_;
};

}  // namespace storylog
