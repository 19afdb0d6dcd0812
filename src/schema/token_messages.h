// How nodes store tokens, and learn of revocations.
#pragma once

#include <string>
#include <vector>

#include "core/public_fields.h"
#include "rpc/message.h"
#include "schema/protocol/access_messages.h"
#include "storylog/access.h"

namespace storylog {

// It outlives a revocation, so that a delayed CreateTokenRequest cannot restore the token.
struct TokenRecord {
  static constexpr uint8_t kFormatVersion = 1;

  std::string digest;
  TokenDescription description;

  STORYLOG_FIELDS((1, digest), (2, description))
};

// From a coordinator to each node, after a revocation is in the metadata store.
struct AnnounceRevocationRequest {
  static constexpr MethodId kMethod = 114;
  using Reply = EmptyReply;

  std::vector<std::string> ids;  // Of all revoked tokens.

  STORYLOG_FIELDS((2, ids))
};

}  // namespace storylog
