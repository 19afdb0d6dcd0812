#pragma once

#include <optional>

#include "access/revocation_announcer.h"
#include "access/token_use_collector.h"
#include "role/node_context.h"
#include "runtime/callback_scope.h"
#include "schema/token_messages.h"

namespace storylog {

// Creates, lists and revokes tokens on a coordinator.
class TokenService {
 public:
  // Unless `is_access_controlled`, creation is refused: anyone could make a token that becomes valid later.
  TokenService(const NodeContext& node, bool is_access_controlled);

 private:
  void create_token(const CreateTokenRequest& request, const Responder<TokenDescription>& responder);
  void list_tokens(ListTokensRequest request, const Responder<ListTokensReply>& responder);
  void send_listing(const Responder<ListTokensReply>& responder);
  void revoke_token(const RevokeTokenRequest& request, const Responder<TokenDescription>& responder);

  const NodeContext& node_;
  const bool is_access_controlled_;
  // These two exist only if `is_access_controlled_`.
  std::optional<RevocationAnnouncer> announcer_;
  std::optional<TokenUseCollector> use_collector_;
  CallbackScope scope_;
};

}  // namespace storylog
