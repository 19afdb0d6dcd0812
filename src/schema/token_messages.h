// How nodes store tokens, learn of revocations, and report uses.
#pragma once

#include <map>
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

struct ListTokenUsesReply {
  std::map<std::string, Timestamp> last_use_times;  // By token id.
  Timestamp time;                                   // The node's cluster time, for the next request's `since`.

  STORYLOG_FIELDS((1, last_use_times), (2, time))
};

// From a coordinator to a node of any role, which knows the uses since its start.
struct ListTokenUsesRequest {
  static constexpr MethodId kMethod = 380;
  using Reply = ListTokenUsesReply;

  Timestamp since;  // Omits the tokens whose last use is earlier.

  STORYLOG_FIELDS((1, since))
};

}  // namespace storylog
