#pragma once

#include "server/server_options.h"

namespace storylog {

// Runs one node until SIGTERM or SIGINT, then hands over its work and returns. A second signal, a handover
// that takes too long and a fatal error each end the process with status 1, or 2 if a restart cannot help.
Result<void> run_server(const ServerOptions& options);

}  // namespace storylog
