// The endpoints, in groups. docs/user/openapi.yaml describes them.
#pragma once

#include <vector>

#include "http/route.h"

namespace storylog::http {

class ReadThread;

// Served by every node. `node_client` has the node's own rights, and must outlive the routes.
std::vector<Route> list_monitoring_routes(RpcClient& node_client, const Address& node_address, NodeRole role);

// Served by coordinators.
std::vector<Route> list_append_routes();
std::vector<Route> list_otlp_routes(Runtime& runtime);
std::vector<Route> list_claim_routes();
std::vector<Route> list_read_routes(ReadThread& read_thread);
std::vector<Route> list_summary_routes(ReadThread& read_thread);
std::vector<Route> list_admin_routes();
std::vector<Route> list_page_routes();

}  // namespace storylog::http
