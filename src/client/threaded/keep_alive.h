#pragma once

#include <string>

#include "client/threaded/client_loop.h"
#include "storylog/claim.h"

namespace storylog::client {

// Makes each KeepAlive of `holder` on `loop` renew at once. Requires the loop's thread.
void restart_renewals(ClientLoop& loop, const std::string& story_path, const ClaimHolder& holder);

}  // namespace storylog::client
