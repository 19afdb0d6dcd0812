#include "access/access_control.h"

namespace storylog {
namespace {

// Authenticates one connection. Its requests wait, in order, while the token is being verified. A later
// TokenNotice replaces the token, also for the requests that wait.
class ConnectionGuard {
 public:
  ConnectionGuard(TokenVerifier& verifier, AccessPolicy& policy) : verifier_(verifier), policy_(policy) {}

  void handle_request(IncomingRequest&& request) {
    if (request.method == TokenNotice::kMethod) return replace_token(request.message.body.view());
    if (!rights_ && waiting_requests_.empty()) rights_ = verifier_.find_cached_rights(token_);
    if (rights_) {
      verifier_.record_use(*rights_);
      request.channel.set_rights(rights_);
      policy_.authorize_request(std::move(request));
    } else if (!token_.empty()) {
      wait_for_verification(std::move(request));
    } else {
      request.channel.send_error(
          {ErrorCode::kUnauthenticated, "the cluster requires a token; set STORYLOG_TOKEN or give a token file"});
    }
  }

 private:
  void replace_token(std::string_view body) {
    Result<TokenNotice> notice = deserialize<TokenNotice>(body);
    token_ = notice ? std::move(notice->token) : "";
    rights_.reset();
    ++token_version_;
  }

  void wait_for_verification(IncomingRequest&& request) {
    if (waiting_bytes_ >= kMaxMessageBytes) {
      return request.channel.send_error({ErrorCode::kUnavailable, "the token is still being verified"});
    }
    waiting_bytes_ += kKiB + request.message.body.size() + request.message.attachment.size();
    waiting_requests_.push_back(std::move(request));
    if (waiting_requests_.size() == 1) start_verification();
  }

  void start_verification() {
    const auto on_verified = [this,
                              version = token_version_](const Result<std::shared_ptr<const TokenRights>>& rights) {
      version == token_version_ ? finish_verification(rights) : start_verification();
    };
    verifier_.verify_token(token_, scope_.bind(on_verified));
  }

  // After a failure, the next request starts another verification.
  void finish_verification(const Result<std::shared_ptr<const TokenRights>>& rights) {
    if (rights) rights_ = *rights;
    waiting_bytes_ = 0;
    // A reply may close the connection, which destroys this guard.
    auto resume_request = scope_.bind([&](IncomingRequest& request) {
      rights ? handle_request(std::move(request)) : request.channel.send_error(rights.error());
    });
    for (IncomingRequest& request : std::exchange(waiting_requests_, {})) resume_request(request);
  }

  TokenVerifier& verifier_;
  AccessPolicy& policy_;
  std::string token_;
  uint64_t token_version_ = 0;
  std::shared_ptr<const TokenRights> rights_;
  std::vector<IncomingRequest> waiting_requests_;
  size_t waiting_bytes_ = 0;
  CallbackScope scope_;
};

}  // namespace

AccessControl::AccessControl(Runtime& runtime, RpcServer& server, MetadataStore& metadata)
    : verifier_(runtime, metadata), path_lookup_(runtime, metadata), policy_(server, metadata, path_lookup_) {
  server.register_handler<AnnounceRevocationRequest>(
      [this](const AnnounceRevocationRequest& request) { verifier_.mark_revoked(request.ids); });
  server.register_handler<ListTokenUsesRequest>(
      [this](const ListTokenUsesRequest& request, const Responder<ListTokenUsesReply>& responder) {
        responder.send_reply(verifier_.list_uses(request.since));
      });
  server.register_handler<CheckWriteRightRequest>([](const CheckWriteRightRequest&) {});  // The policy decides.
  server.set_authorizer(std::bind_front(&AccessPolicy::authorize_request, &policy_));
  server.set_guard_factory([this] {
    return std::bind_front(&ConnectionGuard::handle_request, std::make_shared<ConnectionGuard>(verifier_, policy_));
  });
}

}  // namespace storylog
