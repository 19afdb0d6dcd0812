// The presentation and the management of tokens.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/public_fields.h"
#include "rpc/message.h"
#include "storylog/access.h"

namespace storylog {

// One-way. A client sends it first on each TLS connection, and again to replace the token.
struct TokenNotice {
  static constexpr MethodId kMethod = 18;

  std::string token;

  STORYLOG_FIELDS((1, token))
};

// The client generates the token, which makes the request idempotent.
struct CreateTokenRequest {
  static constexpr MethodId kMethod = 115;
  using Reply = TokenDescription;

  std::string digest;
  std::string name;
  std::vector<Grant> grants;
  std::optional<Duration> lifetime;  // If absent, the token does not expire.

  STORYLOG_FIELDS((1, digest), (2, name), (3, grants), (4, lifetime))
};

struct ListTokensReply {
  std::vector<TokenDescription> tokens;  // Oldest first.

  STORYLOG_FIELDS((1, tokens))
};

struct ListTokensRequest {
  static constexpr MethodId kMethod = 116;
  using Reply = ListTokensReply;
};

struct RevokeTokenRequest {
  static constexpr MethodId kMethod = 117;
  using Reply = TokenDescription;

  std::string id;

  STORYLOG_FIELDS((1, id))
};

// Succeeds if the connection's token may append to the story. The HTTP API asks before it reads a request's body.
struct CheckWriteRightRequest {
  static constexpr MethodId kMethod = 159;
  using Reply = EmptyReply;

  std::string path;

  STORYLOG_FIELDS((1, path))
};

}  // namespace storylog
