#pragma once

#include <memory>

#include "http/http_service.h"
#include "server/server_options.h"

namespace storylog {

// Derives the HTTP service's addresses from those of the node, and starts it. Returns null if it is disabled, or if
// the node's port is not known in advance.
Result<std::unique_ptr<HttpService>> start_http_service(Runtime& runtime, const ServerOptions& options,
                                                        const NetworkDecorator& add_tls);

}  // namespace storylog
