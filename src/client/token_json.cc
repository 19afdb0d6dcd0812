#include "client/token_json.h"

#include "core/format.h"
#include "rpc/token_rights.h"

namespace storylog {
namespace {

json::value encode_time(const std::optional<Timestamp>& time) {
  return time ? json::value(format_timestamp(*time)) : json::value();
}

}  // namespace

json::object encode_token(const TokenDescription& token) {
  json::array rights;
  for (const Grant& grant : token.grants) {
    const std::string_view name = get_right_name(grant.right);
    rights.emplace_back(grant.chronicle ? fmt::format("{}:{}", name, *grant.chronicle)
                                        : fmt::format("cluster-{}", name));
  }
  return {{"id", token.id},
          {"name", token.name},
          {"rights", rights},
          {"created_at", format_timestamp(token.created_at)},
          {"revoked_at", encode_time(token.revoked_at)},
          {"expires_at", encode_time(token.expires_at)},
          {"last_used_at", encode_time(token.last_used_at)}};
}

}  // namespace storylog
