#pragma once

#include <vector>

#include "metadata/cluster_record.h"
#include "role/node_context.h"
#include "rpc/rpc_client.h"
#include "runtime/callback_scope.h"
#include "schema/upgrade_messages.h"

namespace storylog {

// Serves UpgradeRequest. Finalizing raises the cluster version to the highest that every registered node supports. Each
// node that answers has adopted it by the time of the reply, and the others do so with their next request to etcd.
class UpgradeService {
 public:
  // Registers the handler. The references must outlive the service.
  UpgradeService(const NodeContext& node, RpcClient& client);

 private:
  void handle_request(const UpgradeRequest& request, const Responder<UpgradeStatus>& responder);
  void report_status(ClusterVersion version, const std::vector<NodeRecord>& nodes,
                     const Responder<UpgradeStatus>& responder);

  const NodeContext& node_;
  RpcClient& client_;
  CallbackScope scope_;
};

}  // namespace storylog
