#pragma once

#include "storylog/client.h"

namespace storylog::client {

// Like connect, but the caller decides whether it fails if no coordinator replies.
Result<Client> open_client(std::string_view endpoint, ClientOptions options, bool requires_reply);

}  // namespace storylog::client
