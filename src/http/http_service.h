#pragma once

#include <memory>
#include <string>

#include "http/http_options.h"
#include "runtime/runtime.h"
#include "schema/topology.h"

namespace storylog {

// Serves a node's HTTP endpoints on an event loop and thread of its own. It shares no state with the node: it reaches
// the node, like the rest of the cluster, as a client. Destruction closes all connections.
class HttpService {
 public:
  struct NodeAccess {
    NodeRole role = NodeRole::kKeeper;
    Address address;
    NetworkDecorator add_tls;  // With the node's certificate. Empty without TLS.
    std::string ca_file;
  };

  HttpService(HttpOptions options, const NodeAccess& node);
  ~HttpService();

  // Listens on options.listen_address, and starts the thread. `node_runtime` must outlive the service.
  Result<void> start_serving(Runtime& node_runtime);

  // Accepts no further connection or request, and ends the follows. Calls `on_drained` on the service's thread once the
  // other requests have finished, or after `timeout`. Thread-safe.
  void drain_requests(Duration timeout, Task on_drained);

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace storylog
