#pragma once

#include "rpc/rpc_server.h"

namespace storylog {

// Makes `server` log each permitted request for an administrative change with its caller, before the handler runs, so
// that no change precedes its line. An error in reply gets a second line. No line has a token's secret or digest.
void log_administrative_changes(RpcServer& server, bool is_access_controlled);

}  // namespace storylog
