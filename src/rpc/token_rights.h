#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "storylog/access.h"
#include "storylog/result.h"

namespace storylog {

// Returns "read", "write" or "admin", or an empty string for any other value.
std::string_view get_right_name(Right right);

// What the holder of one token may do. All of the token's connections share the object, so they see a revocation
// or an expiry at once. In each function, an absent `chronicle` asks for a cluster-wide right.
class TokenRights {
 public:
  explicit TokenRights(const TokenDescription& token);

  bool has_right(Right right, std::optional<std::string_view> chronicle) const;
  // Returns kUnauthenticated if the token was revoked or has expired, or else kPermissionDenied if it lacks the right.
  Result<void> check_right(Right right, std::optional<std::string_view> chronicle) const;
  Result<void> check_validity() const;

  const TokenDescription& get_token() const { return token_; }
  // Returns the token's name and id, for messages.
  const std::string& get_label() const { return label_; }
  void mark_revoked() { is_revoked_ = true; }
  // Marks the token as expired, for good, if `now` has reached its `expires_at`.
  void apply_expiry(Timestamp now) { has_expired_ |= token_.expires_at && now >= *token_.expires_at; }

 private:
  using RightMask = uint8_t;

  TokenDescription token_;
  std::string label_;
  bool is_revoked_;
  bool has_expired_ = false;
  RightMask cluster_mask_ = 0;
  std::map<std::string, RightMask, std::less<>> chronicle_masks_;
};

}  // namespace storylog
