#pragma once

#include "runtime/network.h"
#include "storylog/access.h"

namespace storylog {

// Applies the defaults from the environment, reads the files, and returns the decorator under which every connection
// uses TLS and presents the token. The decorator is empty for plaintext.
Result<NetworkDecorator> load_credentials(const Credentials& credentials);

}  // namespace storylog
