#pragma once

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <string_view>
#include <typeinfo>
#include <utility>
#include <vector>

#include "core/duration_histogram.h"
#include "core/serialization.h"
#include "rpc/message.h"
#include "rpc/token_rights.h"
#include "runtime/runtime.h"

namespace storylog {

class ServerConnection;
namespace rpc {
class Relay;
}

// The requests of one method since a server started. Sizes exclude the frame headers.
struct MethodStatistics {
  const std::type_info* request_type = nullptr;
  uint64_t request_count = 0;
  uint64_t request_bytes = 0;
  uint64_t reply_bytes = 0;
  DurationHistogram reply_latency;  // From the dispatch of a request until its reply or error.
};

// The destination of one request's reply. Copyable, and may outlive the connection and the server, in which case
// sending does nothing. If no reply is sent, the caller times out.
class ReplyChannel {
 public:
  ReplyChannel() = default;
  ReplyChannel(std::weak_ptr<ServerConnection> connection, uint64_t call_id, ClusterVersion frame_version)
      : connection_(std::move(connection)), call_id_(call_id), frame_version_(frame_version) {}

  void send_error(const Error& error) const;
  bool is_connected() const;
  // Equal for the requests of one connection, and null once that is destroyed. Only for comparisons of equality.
  const void* get_connection_key() const { return connection_.lock().get(); }
  // Returns the reply bytes that wait for this client to read them.
  size_t get_queued_bytes() const;
  // Returns all bytes that the connection has received, including those of an incomplete request, or 0 once it is gone.
  uint64_t get_received_bytes() const;
  // Returns the highest version of the content that a reply may have, which both the caller and the cluster permit.
  // A reply with newer content is replaced by kOutcomeUnknown.
  ClusterVersion get_permitted_version() const;
  // See Connection::raise_priority.
  void raise_connection_priority() const;
  // Posts `on_closed` when the connection closes, unless the server is destroyed first. Replaces any earlier handler.
  void set_close_handler(Task on_closed) const;

  // Returns null if the caller may do anything: it is a node, or the server has no access control.
  const TokenRights* get_rights() const { return rights_.get(); }
  void set_rights(std::shared_ptr<const TokenRights> rights) { rights_ = std::move(rights); }
  // `path` names a story or a chronicle.
  bool has_right(Right right, std::string_view path) const;
  // Like has_right, and sends the error if it returns false.
  bool require_right(Right right, std::string_view path) const;

  // Makes send_error call `observer`, on this channel and its later copies, even if the connection is gone.
  using ErrorObserver = std::function<void(const Error&)>;
  void set_error_observer(ErrorObserver observer) {
    error_observer_ = std::make_shared<ErrorObserver>(std::move(observer));
  }

 protected:
  void send_encoded(ClusterVersion version, std::string_view body, SharedBytes attachment) const;

 private:
  friend class RpcServer;
  friend class rpc::Relay;

  // Returns the connection to send a reply on, or null if none is to be sent.
  std::shared_ptr<ServerConnection> start_reply(size_t size_bytes) const;

  std::weak_ptr<ServerConnection> connection_;
  uint64_t call_id_ = 0;
  ClusterVersion frame_version_ = kBaseClusterVersion;
  ClusterVersion max_reply_version_ = std::numeric_limits<ClusterVersion>::max();  // Lower for a relayed request.
  std::shared_ptr<const TokenRights> rights_;
  std::shared_ptr<const ErrorObserver> error_observer_;
  MethodStatistics* statistics_ = nullptr;  // Outlives the connection.
  MonotonicTime dispatch_time_;
};

template <typename Reply>
class Responder : public ReplyChannel {
 public:
  Responder() = default;
  explicit Responder(ReplyChannel channel) : ReplyChannel(std::move(channel)) {}

  void send_reply(const Reply& reply, SharedBytes attachment = {}) const {
    send_encoded(get_required_version(reply), serialization::encode_message(reply), std::move(attachment));
  }
  void send_result(const Result<Reply>& result) const { result ? send_reply(*result) : send_error(result.error()); }
};

struct IncomingRequest {
  MethodId method = 0;
  EncodedMessage message;
  ReplyChannel channel;
};

// Dispatches requests to handlers. An unknown method or undecodable request gets an error reply; a malformed
// frame gets an error and closes that connection only. Handlers must stay valid while the event loop runs.
class RpcServer {
 public:
  using RequestHandler = std::function<void(IncomingRequest&&)>;

  explicit RpcServer(Runtime& runtime) : runtime_(runtime) {}
  RpcServer(const RpcServer&) = delete;
  RpcServer& operator=(const RpcServer&) = delete;

  // Returns the bound address. A server has one listener.
  Result<Address> listen(const Address& address);

  // Gives each connection accepted from now on a guard. Unless the peer has a trusted certificate, its requests go to
  // that guard, which passes the permitted ones to dispatch_request. Sending a reply may destroy the guard.
  void set_guard_factory(std::function<RequestHandler()> create_guard) { create_guard_ = std::move(create_guard); }
  void dispatch_request(IncomingRequest&& request);
  // Dispatches a request whose channel has no rights. Any other goes to the authorizer, or is refused if there is none.
  void authorize_request(IncomingRequest&& request);
  void set_authorizer(RequestHandler authorizer) { authorizer_ = std::move(authorizer); }

  // Calls `observer` for each permitted request of `method`, before its handler, which may be registered later.
  using RequestObserver = std::function<void(std::string_view body, ReplyChannel& channel)>;
  void set_request_observer(MethodId method, RequestObserver observer) {
    methods_[method].observer = std::move(observer);
  }

  // Omits the methods that have had no request.
  std::vector<MethodStatistics> list_statistics() const;
  // Returns the number of open connections of clients, by the newest version that the client supports.
  std::map<ClusterVersion, uint64_t> count_client_connections() const;

  // `handler` takes (Request, Responder<Request::Reply>) or (Request, SharedBytes attachment, Responder<...>);
  // for a notification it takes (Request), and the reply is empty.
  template <typename Request, typename Handler>
  void register_handler(Handler handler) {
    register_encoded_handler(
        Request::kMethod, typeid(Request),
        [handler = std::move(handler)](EncodedMessage&& message, ReplyChannel&& channel) mutable {
          Result<Request> request = deserialize<Request>(message.body.view());
          if (!request) return channel.send_error(request.error());
          if constexpr (std::is_invocable_v<Handler, Request>) {
            handler(std::move(*request));
            Responder<EmptyReply>(std::move(channel)).send_reply({});
          } else if constexpr (std::is_invocable_v<Handler, Request, Responder<typename Request::Reply>>) {
            handler(std::move(*request), Responder<typename Request::Reply>(std::move(channel)));
          } else {
            handler(std::move(*request), std::move(message.attachment),
                    Responder<typename Request::Reply>(std::move(channel)));
          }
        });
  }

 private:
  using EncodedHandler = std::function<void(EncodedMessage&&, ReplyChannel&&)>;

  struct Method {
    EncodedHandler handler;
    MethodStatistics statistics;
    RequestObserver observer;
  };

  void register_encoded_handler(MethodId method, const std::type_info& request_type, EncodedHandler handler);
  void accept_connection(std::unique_ptr<Connection> connection);

  Runtime& runtime_;
  std::map<MethodId, Method> methods_;
  std::function<RequestHandler()> create_guard_;
  RequestHandler authorizer_;
  uint64_t last_connection_id_ = 0;
  std::map<uint64_t, std::shared_ptr<ServerConnection>> connections_;
  std::unique_ptr<Listener> listener_;
};

}  // namespace storylog
