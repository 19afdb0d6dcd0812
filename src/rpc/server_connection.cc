#include "rpc/server_connection.h"

#include <utility>

#include "core/logging.h"
#include "core/serialization.h"

namespace storylog {
namespace {

constexpr size_t kMaxQueuedReplyBytes = 4 * kMaxMessageBytes;
// Closing a socket with unread input resets it, which would discard the error before the client reads it.
constexpr Duration kCloseDelay = 200ms;

Result<void> validate_expectation(const rpc::ExpectClusterRequest& expected, const Runtime& runtime) {
  if (!expected.cluster || !runtime.get_cluster_id()) return {};
  if (expected.cluster != runtime.get_cluster_id()) {
    return make_error(ErrorCode::kUnavailable, "the node at this address does not belong to cluster={:016x}",
                      expected.cluster);
  }
  if (!expected.recovery || expected.recovery == runtime.get_recovery_id()) return {};
  return make_error(ErrorCode::kUnavailable, "the node at this address uses the etcd of recovery={:016x}, not {:016x}",
                    runtime.get_recovery_id(), *expected.recovery);
}

}  // namespace

ServerConnection::ServerConnection(Runtime& runtime, std::unique_ptr<Connection> connection, Handlers handlers)
    : runtime_(runtime), connection_(std::move(connection)), handlers_(std::move(handlers)) {
  connection_->set_handlers({
      .on_data = [this](std::string_view bytes) { handle_data(bytes); },
      .on_closed = [this](const Error&) { close_connection(); },
      .receiver_state = get_memory_range(*this),
  });
}

void ServerConnection::send_reply(rpc::FrameHeader header, std::string_view body, SharedBytes attachment) {
  if (auto result = rpc::validate_message_size(body.size() + attachment.size()); !result) {
    return send_error(header, make_error(ErrorCode::kOutcomeUnknown, "reply {}", result.error().message));
  }
  header.type = rpc::FrameType::kReply;
  send_frame(header, body, std::move(attachment));
}

void ServerConnection::send_error(rpc::FrameHeader header, const Error& error) {
  header.type = rpc::FrameType::kError;
  send_frame(header, serialize(rpc::ErrorBody{error.code, error.message, error.lost_ranges}), {});
}

void ServerConnection::handle_data(std::string_view bytes) {
  received_bytes_ += bytes.size();
  const CallbackScope::Observer lifetime = scope_.create_observer();
  while (!bytes.empty() && !lifetime.expired() && is_open()) {
    Result<std::optional<rpc::Frame>> frame = decoder_.decode_frame(bytes);
    if (!frame) return reject_stream(frame.error());
    if (!*frame) return;
    if (const rpc::FrameType type = (*frame)->header.type; type != rpc::FrameType::kRequest) {
      return reject_stream(
          make_error(ErrorCode::kInvalidArgument, "frame has type={}, expected a request", static_cast<int>(type)));
    }
    if (const uint64_t call_id = (*frame)->header.call_id; call_id != rpc::kNoCallId) {
      // A rejection proves that a call had no effect only if the call is executed at most once.
      if (call_id == std::exchange(last_call_id_, call_id)) continue;
    }
    handle_request(std::move(**frame));
  }
}

void ServerConnection::handle_request(rpc::Frame&& frame) {
  if (frame.header.method == rpc::ExpectClusterRequest::kMethod && frame.header.call_id == rpc::kNoCallId) {
    const auto request = deserialize<rpc::ExpectClusterRequest>(frame.message.body.view());
    if (!request) return reject_stream(request.error());
    expectation_ = *request;
    return;
  }
  if (frame.header.method == rpc::kPingMethod) return send_reply({.call_id = frame.header.call_id}, {}, {});
  ReplyChannel channel(weak_from_this(), frame.header.call_id, frame.header.version);
  if (auto matched = validate_expectation(expectation_, runtime_); !matched) return channel.send_error(matched.error());
  if (auto valid = check_request_version(frame.header.version); !valid) return channel.send_error(valid.error());
  const bool is_guarded = handlers_.on_untrusted_request && !connection_->has_trusted_certificate();
  const auto& handler = is_guarded ? handlers_.on_untrusted_request : handlers_.on_request;
  handler({frame.header.method, std::move(frame.message), std::move(channel)});
}

Result<void> ServerConnection::check_request_version(ClusterVersion version) const {
  const ClusterVersion cluster_version = runtime_.get_cluster_version();
  // A node may have learned of a finalized upgrade before this one, and must retry.
  if (version <= cluster_version || expectation_.recovery) return check_version_gate(version, cluster_version);
  return make_error(ErrorCode::kIncompatibleVersion,
                    "the client is too new: its request has protocol_version={}, but the cluster has version {}; "
                    "upgrade the nodes, and run `storylog upgrade finalize`",
                    version, cluster_version);
}

void ServerConnection::send_frame(const rpc::FrameHeader& header, std::string_view body, SharedBytes attachment) {
  if (!is_open()) return;
  if (get_queued_bytes() > kMaxQueuedReplyBytes) {
    STORYLOG_LOG(kWarning, "closing a connection whose client has not read {} reply bytes", get_queued_bytes());
    return close_connection();
  }
  const std::string prefix = rpc::encode_frame_prefix(header, body, attachment.view());
  connection_->write(prefix, std::move(attachment));
}

void ServerConnection::reject_stream(const Error& error) {
  const CallbackScope::Observer lifetime = scope_.create_observer();
  STORYLOG_LOG(kDebug, "closing a connection: {}", error.message);
  // The peer would conclude from kIncompatibleVersion that no request of the connection has run.
  const bool has_unknown_outcome = error.code == ErrorCode::kIncompatibleVersion && last_call_id_ != rpc::kNoCallId;
  send_error({.version = decoder_.get_refused_version()},
             {has_unknown_outcome ? ErrorCode::kOutcomeUnknown : error.code, error.message});
  if (lifetime.expired()) return;
  close_timer_ = runtime_.create_timer();
  close_timer_->start(kCloseDelay, [this] { close_connection(); });
}

void ServerConnection::close_connection() {
  connection_.reset();
  if (close_observer_) runtime_.post_task(std::move(close_observer_));
  std::exchange(handlers_.on_closed, {})();
}

}  // namespace storylog
