#pragma once

#include <functional>
#include <string>

#include "storylog/client.h"

namespace storylog::client {

// Lists only the claims that the story's leader has in memory, without payloads, so the cost does not depend on the
// story's history. The list is never complete.
void search_claims(const Client& client, std::string story_path, ClaimListOptions options,
                   std::function<void(ClaimListResult)> callback);
ClaimListResult search_claims(const Client& client, std::string story_path, ClaimListOptions options);

}  // namespace storylog::client
