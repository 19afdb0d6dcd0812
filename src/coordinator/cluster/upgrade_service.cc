#include "coordinator/cluster/upgrade_service.h"

#include <algorithm>

#include "core/logging.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr Duration kNodeTimeout = 500ms;

ClusterVersion find_common_version(const std::vector<NodeRecord>& nodes) {
  return nodes.empty() ? 0 : std::ranges::min(nodes, {}, &NodeRecord::newest_version).newest_version;
}

// Fails if some nodes support a version above `version`, but not all.
Result<void> check_upgrade_complete(ClusterVersion version, const std::vector<NodeRecord>& nodes) {
  std::vector<std::string_view> old_names;
  for (const NodeRecord& node : nodes) {
    if (node.newest_version <= version) old_names.push_back(node.name);
  }
  if (old_names.empty() || old_names.size() == nodes.size()) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "cannot finalize: these nodes support no cluster version above {}: {}; upgrade or remove them",
                    version, fmt::join(old_names, ", "));
}

}  // namespace

UpgradeService::UpgradeService(const NodeContext& node, RpcClient& client) : node_(node), client_(client) {
  node.server.register_handler<UpgradeRequest>(std::bind_front(&UpgradeService::handle_request, this));
}

// A node of the previous release that registers between the listing and the write ends at its next request to etcd.
// Until then it refuses gated requests, records and log entries.
void UpgradeService::handle_request(const UpgradeRequest& request, const Responder<UpgradeStatus>& responder) {
  const auto on_listed = [=, this](const Result<std::vector<NodeRecord>>& nodes) {
    if (!nodes) return responder.send_error(nodes.error());
    const ClusterVersion target = request.finalizes ? find_common_version(*nodes) : 0;
    const auto raise_version = [target](std::optional<ClusterRecord>& record, Transaction&) {
      if (!record || record->version >= target) return false;
      record->version = target;
      return true;
    };
    const auto on_stored = [=, this](const Result<StoredRecord<ClusterRecord>>& stored) {
      if (!stored) return responder.send_error(stored.error());
      if (!stored->record) return responder.send_error({ErrorCode::kUnavailable, "etcd holds no cluster"});
      const ClusterVersion version = stored->record->version;
      if (auto complete = check_upgrade_complete(version, *nodes); request.finalizes && !complete)
        return responder.send_error(complete.error());
      report_status(version, *nodes, responder);
    };
    update_record<ClusterRecord>(node_.metadata, scope_, kClusterKey, raise_version, on_stored);
  };
  list_records<NodeRecord>(node_.metadata, std::string(kNodePrefix), scope_.bind(on_listed));
}

void UpgradeService::report_status(ClusterVersion version, const std::vector<NodeRecord>& nodes,
                                   const Responder<UpgradeStatus>& responder) {
  const auto status = std::make_shared<UpgradeStatus>(UpgradeStatus{version, find_common_version(nodes) > version});
  const auto connection_counts = std::make_shared<std::map<ClusterVersion, uint64_t>>();
  for (const NodeRecord& node : nodes) {
    status->nodes.push_back(
        {node.name, std::string(get_role_name(node.role)), node.oldest_version, node.newest_version});
  }
  const auto query_node = [=, this](size_t index, const Task& on_done) {
    const auto on_reply = [=](const Result<GetVersionsReply>& reply) {
      NodeVersion& node = status->nodes[index];
      if (reply && reply->node_name == node.name) {
#ifdef STORYLOG_NEXT_RELEASE
        if (reply->next_release_field) STORYLOG_LOG(kInfo, "received the next release's field");
#endif
        node.release = reply->release;
        node.cluster_version = reply->cluster_version;
        for (const auto& [client_version, count] : reply->client_connection_counts)
          (*connection_counts)[client_version] += count;
      }
      on_done();
    };
#ifdef STORYLOG_NEXT_RELEASE
    // Until the upgrade is finalized, only the gate holds it back.
    client_.call(nodes[index].address, NextReleaseRequest{}, kNodeTimeout, [](const Result<EmptyReply>&) {});
#endif
    client_.call(nodes[index].address, GetVersionsRequest{version}, kNodeTimeout, on_reply);
  };
  run_concurrent_loop(node_.runtime, nodes.size(), SIZE_MAX, query_node, [=] {
    for (const auto& [client_version, count] : *connection_counts) status->clients.push_back({client_version, count});
    responder.send_reply(*status);
  });
}

}  // namespace storylog
