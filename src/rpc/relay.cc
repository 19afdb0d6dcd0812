#include "rpc/relay.h"

#include "core/coverage.h"
#include "core/format.h"

namespace storylog::rpc {
namespace {

constexpr Duration kTargetTimeout = 5s;

}  // namespace

Relay::Relay(RpcServer& server, RpcClient& client, std::function<bool(const Address&)> is_peer)
    : server_(server), client_(client), is_peer_(std::move(is_peer)) {
  server.register_handler<RelayRequest>(
      [this](RelayRequest request, SharedBytes attachment, const Responder<EmptyReply>& responder) {
        forward_request(std::move(request), std::move(attachment), responder);
      });
  server.register_handler<RelayedRequest>(
      [this](RelayedRequest request, SharedBytes attachment, const Responder<EmptyReply>& responder) {
        accept_request(std::move(request), std::move(attachment), responder);
      });
}

void Relay::forward_request(RelayRequest request, SharedBytes attachment, const ReplyChannel& channel) {
  if (!is_peer_(request.target)) {
    return channel.send_error(
        make_error(ErrorCode::kUnavailable, "target={:?} shares no partition with the relay", request.target));
  }
  STORYLOG_COVER("rpc.request_relayed");
  RelayedRequest relayed{
      .method = request.method, .body = std::move(request.body), .max_reply_version = channel.get_permitted_version()};
  if (const TokenRights* rights = channel.get_rights()) relayed.token = rights->get_token();
  client_.call_encoded(request.target, RelayedRequest::kMethod, channel.frame_version_,
                       serialization::encode_message(relayed), std::move(attachment), kTargetTimeout,
                       [channel](const Result<EncodedMessage>& reply) {
                         if (!reply) return channel.send_error(reply.error());
                         channel.send_encoded(kBaseClusterVersion, reply->body.view(), reply->attachment);
                       });
}

void Relay::accept_request(RelayedRequest request, SharedBytes attachment, ReplyChannel channel) {
  if (request.method == RelayRequest::kMethod || request.method == RelayedRequest::kMethod) {
    return channel.send_error(make_error(ErrorCode::kInvalidArgument, "method={} cannot be relayed", request.method));
  }
  channel.max_reply_version_ = request.max_reply_version;
  if (request.token) channel.set_rights(std::make_shared<TokenRights>(*request.token));
  server_.authorize_request(
      {request.method, {SharedBytes(std::move(request.body)), std::move(attachment)}, std::move(channel)});
}

}  // namespace storylog::rpc
