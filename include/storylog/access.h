// Credentials, and the tokens with which a cluster that uses TLS admits clients.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "storylog/timestamp.h"

namespace storylog {

// An empty field is not set. Without a CA file the client uses plaintext, and refuses to have a token.
struct Credentials {
  std::string ca_file;  // The cluster's CA certificate. The default is STORYLOG_CA_FILE.
  std::string token;    // The default is the content of `token_file`, or else STORYLOG_TOKEN.
  // If neither is set, nor STORYLOG_TOKEN, the default is STORYLOG_TOKEN_FILE. A running client uses a new token in a
  // regular file within about a second, and at once if a node refuses the former one.
  std::string token_file;
  // A node's certificate and key give every right without a token. They serve to create the first admin token.
  std::string certificate_file;
  std::string key_file;
};

// The numeric values are part of the wire format. kAdmin includes the others; kWrite does not include kRead.
enum class Right : uint8_t { kRead = 1, kWrite = 2, kAdmin = 3 };

struct Grant {
  Right right = Right::kRead;
  std::optional<std::string> chronicle;  // If absent, the grant is cluster-wide.
};

struct TokenDescription {
  std::string id;  // Not secret.
  std::string name;
  std::vector<Grant> grants;
  Timestamp created_at;
  std::optional<Timestamp> revoked_at;
  std::optional<Timestamp> expires_at;    // In cluster time. If absent, the token is valid until it is revoked.
  std::optional<Timestamp> last_used_at;  // The last request that a node has received while the token was valid.
};

struct CreatedToken {
  std::string token;  // The secret. The cluster stores only its digest.
  TokenDescription description;
};

}  // namespace storylog
