#pragma once

#include <functional>
#include <memory>
#include <string_view>

#include "rpc/frame.h"
#include "rpc/rpc_server.h"
#include "runtime/callback_scope.h"
#include "runtime/runtime.h"

namespace storylog {

// One accepted connection of an RpcServer: decodes requests and encodes replies.
class ServerConnection : public std::enable_shared_from_this<ServerConnection> {
 public:
  struct Handlers {
    RpcServer::RequestHandler on_request;
    RpcServer::RequestHandler
        on_untrusted_request;  // If set, replaces on_request for a peer without a trusted certificate.
    Task on_closed;            // The last call. It may release the owner's reference.
  };

  ServerConnection(Runtime& runtime, std::unique_ptr<Connection> connection, Handlers handlers);
  ServerConnection(const ServerConnection&) = delete;
  ServerConnection& operator=(const ServerConnection&) = delete;

  // Closes the connection instead if the client has left too many reply bytes unread.
  void send_reply(uint64_t call_id, std::string_view body, SharedBytes attachment);
  void send_error(uint64_t call_id, const Error& error);

  void raise_priority() {
    if (connection_) connection_->raise_priority();
  }

  MonotonicTime get_monotonic_time() const { return runtime_.get_monotonic_time(); }
  bool is_open() const { return connection_ && !close_timer_; }
  size_t get_queued_bytes() const { return connection_ ? connection_->get_queued_bytes() : 0; }

 private:
  void handle_data(std::string_view bytes);
  void handle_request(rpc::Frame&& frame);
  void send_frame(const rpc::FrameHeader& header, std::string_view body, SharedBytes attachment);
  void reject_stream(const Error& error);
  void close_connection();

  Runtime& runtime_;
  std::unique_ptr<Connection> connection_;
  Handlers handlers_;
  rpc::FrameDecoder decoder_;
  uint64_t last_call_id_ = rpc::kNoCallId;
  rpc::ExpectClusterRequest expectation_;  // Its cluster is zero if the client accepts any.
  std::unique_ptr<Timer> close_timer_;     // Exists after a malformed frame.
  CallbackScope scope_;
};

}  // namespace storylog
