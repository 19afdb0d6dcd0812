#include "access/token_service.h"

#include <algorithm>

#include "core/logging.h"
#include "core/names.h"
#include "metadata/keys.h"
#include "metadata/records.h"
#include "tls/token_secret.h"

namespace storylog {
namespace {

constexpr size_t kMaxGrantCount = 1000;
constexpr Duration kMaxLifetime = std::chrono::days(36500);

Result<void> validate_creation(const CreateTokenRequest& request) {
  if (!is_token_digest(request.digest)) return Error{ErrorCode::kInvalidArgument, "the token's digest is malformed"};
  if (request.grants.empty() || request.grants.size() > kMaxGrantCount) {
    return make_error(ErrorCode::kInvalidArgument, "the token has {} rights, expected 1 to {}", request.grants.size(),
                      kMaxGrantCount);
  }
  for (const Grant& grant : request.grants) {
    if (get_right_name(grant.right).empty()) {
      return make_error(ErrorCode::kInvalidArgument, "right={} is unknown", static_cast<int>(grant.right));
    }
    if (!grant.chronicle) continue;
    if (auto valid = validate_name("chronicle name", *grant.chronicle); !valid) return valid;
  }
  if (request.lifetime && (*request.lifetime <= 0ns || *request.lifetime > kMaxLifetime)) {
    return make_error(ErrorCode::kInvalidArgument, "the token's lifetime is {}, expected more than 0s and at most {}",
                      *request.lifetime, kMaxLifetime);
  }
  return validate_name("token name", request.name);
}

Callback<StoredRecord<TokenRecord>> make_reply_sender(const Responder<TokenDescription>& responder,
                                                      const std::string& id) {
  return [responder, id](const Result<StoredRecord<TokenRecord>>& stored) {
    if (!stored) return responder.send_error(stored.error());
    if (!stored->record) return responder.send_error(make_error(ErrorCode::kNotFound, "no token has the id {}", id));
    const TokenDescription& token = stored->record->description;
    STORYLOG_LOG(kInfo, "token id={} name={:?} was {}", id, token.name, token.revoked_at ? "revoked" : "created");
    responder.send_reply(token);
  };
}

}  // namespace

TokenService::TokenService(const NodeContext& node, bool is_access_controlled)
    : node_(node), is_access_controlled_(is_access_controlled) {
  if (is_access_controlled) {
    announcer_.emplace(node.runtime, node.metadata);
    use_collector_.emplace(node.runtime, node.metadata, node.clock);
  }
  node.server.register_handler<CreateTokenRequest>(std::bind_front(&TokenService::create_token, this));
  node.server.register_handler<ListTokensRequest>(std::bind_front(&TokenService::list_tokens, this));
  node.server.register_handler<RevokeTokenRequest>(std::bind_front(&TokenService::revoke_token, this));
}

void TokenService::create_token(const CreateTokenRequest& request, const Responder<TokenDescription>& responder) {
  if (!is_access_controlled_) {
    return responder.send_error({ErrorCode::kInvalidArgument, "the cluster does not use TLS, so it checks no tokens"});
  }
  if (auto valid = validate_creation(request); !valid) return responder.send_error(valid.error());
  const std::string id = get_token_id(request.digest);
  TokenRecord new_record{request.digest, {id, request.name, request.grants, node_.clock.get_time()}};
  if (request.lifetime) new_record.description.expires_at = new_record.description.created_at + *request.lifetime;
  const auto create_if_new = [new_record](std::optional<TokenRecord>& record, Transaction&) {
    if (record) return false;
    record = new_record;
    return true;
  };
  update_record<TokenRecord>(node_.metadata, scope_, make_token_key(id), create_if_new,
                             make_reply_sender(responder, id));
}

void TokenService::list_tokens(ListTokensRequest /*request*/, const Responder<ListTokensReply>& responder) {
  if (!use_collector_) return send_listing(responder);
  use_collector_->collect_uses([this, responder](const Result<void>& collected) {
    collected ? send_listing(responder) : responder.send_error(collected.error());
  });
}

void TokenService::send_listing(const Responder<ListTokensReply>& responder) {
  const auto send_reply = [this, responder](const Result<std::vector<TokenRecord>>& records) {
    if (!records) return responder.send_error(records.error());
    ListTokensReply reply;
    for (const TokenRecord& record : *records) {
      reply.tokens.push_back(record.description);
      if (use_collector_) use_collector_->apply_last_use(reply.tokens.back());
    }
    std::ranges::sort(reply.tokens, {}, &TokenDescription::created_at);
    responder.send_reply(reply);
  };
  list_records<TokenRecord>(node_.metadata, std::string(kTokenPrefix), scope_.bind(send_reply));
}

void TokenService::revoke_token(const RevokeTokenRequest& request, const Responder<TokenDescription>& responder) {
  if (!is_token_id(request.id)) {  // The message omits the value, which may be the token itself.
    return responder.send_error(
        {ErrorCode::kInvalidArgument, "a token's id has 16 hexadecimal digits; see 'storylog token list'"});
  }
  const auto revoke = [this](std::optional<TokenRecord>& record, Transaction& transaction) {
    if (!record || record->description.revoked_at) return false;
    record->description.revoked_at = node_.clock.get_time();
    if (use_collector_) use_collector_->apply_last_use(record->description);
    transaction.writes.push_back({std::string(kLastRevocationKey), serialize_versioned(*record)});
    return true;
  };
  const auto on_revoked = [this, responder, id = request.id](const Result<StoredRecord<TokenRecord>>& stored) {
    const auto send_reply = make_reply_sender(responder, id);
    if (!stored || !stored->record || !announcer_) return send_reply(stored);
    announcer_->refresh_state([send_reply, stored](const Result<void>& started) {
      started ? send_reply(stored) : send_reply(started.error());
    });
  };
  update_record<TokenRecord>(node_.metadata, scope_, make_token_key(request.id), revoke, on_revoked);
}

}  // namespace storylog
