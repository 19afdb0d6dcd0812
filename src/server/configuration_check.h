#pragma once

#include "server/server_options.h"

namespace storylog {

// Validates what a node validates at start-up, including the certificates, the secrets and the data directory's owner.
// The error names every problem. Writes nothing, binds no port and contacts no node, etcd or archive, so the node may
// be running.
Result<void> check_configuration(const ServerOptions& options);

}  // namespace storylog
