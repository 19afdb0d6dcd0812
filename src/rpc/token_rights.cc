#include "rpc/token_rights.h"

#include "core/format.h"

namespace storylog {
namespace {

uint8_t get_right_bit(Right right) { return get_right_name(right).empty() ? 0 : 1U << static_cast<unsigned>(right); }

}  // namespace

std::string_view get_right_name(Right right) {
  switch (right) {
    case Right::kRead:
      return "read";
    case Right::kWrite:
      return "write";
    case Right::kAdmin:
      return "admin";
  }
  return {};
}

TokenRights::TokenRights(const TokenDescription& token)
    : token_(token),
      label_(fmt::format("token {:?} (id {})", token.name, token.id)),
      is_revoked_(token.revoked_at.has_value()) {
  for (const Grant& grant : token.grants) {
    (grant.chronicle ? chronicle_masks_[*grant.chronicle] : cluster_mask_) |= get_right_bit(grant.right);
  }
}

bool TokenRights::has_right(Right right, std::optional<std::string_view> chronicle) const {
  const auto entry = chronicle ? chronicle_masks_.find(*chronicle) : chronicle_masks_.end();
  const RightMask mask = cluster_mask_ | (entry == chronicle_masks_.end() ? 0 : entry->second);
  return !is_revoked_ && !has_expired_ && (mask & (get_right_bit(right) | get_right_bit(Right::kAdmin))) != 0;
}

Result<void> TokenRights::check_right(Right right, std::optional<std::string_view> chronicle) const {
  if (has_right(right, chronicle)) return {};
  if (auto valid = check_validity(); !valid) return valid;
  return make_error(ErrorCode::kPermissionDenied, "{} lacks the {} right for {}", label_, get_right_name(right),
                    chronicle ? fmt::format("chronicle {:?}", *chronicle) : "the cluster");
}

Result<void> TokenRights::check_validity() const {
  if (is_revoked_) return make_error(ErrorCode::kUnauthenticated, "{} was revoked", label_);
  if (has_expired_)
    return make_error(ErrorCode::kUnauthenticated, "{} expired at {}", label_, format_timestamp(*token_.expires_at));
  return {};
}

}  // namespace storylog
