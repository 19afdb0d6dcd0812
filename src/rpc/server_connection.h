#pragma once

#include <algorithm>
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
  // `header` supplies the version and the call id.
  void send_reply(rpc::FrameHeader header, std::string_view body, SharedBytes attachment);
  void send_error(rpc::FrameHeader header, const Error& error);

  void raise_priority() {
    if (connection_) connection_->raise_priority();
  }

  void set_close_observer(Task observer) { close_observer_ = std::move(observer); }

  MonotonicTime get_monotonic_time() const { return runtime_.get_monotonic_time(); }
  bool is_open() const { return connection_ && !close_timer_; }
  size_t get_queued_bytes() const { return connection_ ? connection_->get_queued_bytes() : 0; }
  uint64_t get_received_bytes() const { return received_bytes_; }

  // Returns whether the peer has made a call, and is not a node.
  bool is_client() const { return last_call_id_ != rpc::kNoCallId && !expectation_.recovery; }
  ClusterVersion get_peer_version() const { return expectation_.newest_version; }
  ClusterVersion get_permitted_version() const { return std::min(get_peer_version(), runtime_.get_cluster_version()); }

 private:
  void handle_data(std::string_view bytes);
  void handle_request(rpc::Frame&& frame);
  Result<void> check_request_version(ClusterVersion version) const;
  void send_frame(const rpc::FrameHeader& header, std::string_view body, SharedBytes attachment);
  void reject_stream(const Error& error);
  void close_connection();

  Runtime& runtime_;
  std::unique_ptr<Connection> connection_;
  Handlers handlers_;
  Task close_observer_;
  rpc::FrameDecoder decoder_;
  uint64_t received_bytes_ = 0;
  uint64_t last_call_id_ = rpc::kNoCallId;
  rpc::ExpectClusterRequest expectation_;  // Its cluster is zero if the client accepts any.
  std::unique_ptr<Timer> close_timer_;     // Exists after a malformed frame.
  CallbackScope scope_;
};

}  // namespace storylog
