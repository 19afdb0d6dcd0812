#pragma once

#include <memory>
#include <optional>
#include <string_view>
#include <type_traits>
#include <unordered_map>
#include <utility>
#include <vector>

#include "core/serialization.h"
#include "rpc/message.h"
#include "runtime/runtime.h"
#include "runtime/transfer_monitor.h"

namespace storylog {
namespace rpc {
class ClientChannel;
class Relay;
}  // namespace rpc

// The node that executes a request, and the path to it. The errors of a relayed call mean what those of a direct one
// do.
struct Destination {
  Address target;
  Address relay;  // Empty for a direct call. Otherwise a keeper that shares a partition with `target`.

  bool operator==(const Destination&) const = default;
};

// Sends requests over one connection per address, opened on demand. Requests on a connection arrive in order, at
// most once; nothing is retried. Destruction is allowed inside a callback.
//
// A call's timeout measures the server's silence. It excludes the upload of the request, the time for which the reply
// may be waiting behind bytes that keep arriving, and the connection's round trip.
class RpcClient final : public TransferMonitor {
 public:
  // For `has_priority`, see Connection::raise_priority.
  // With `idle_timeout`, a connection is closed once it has been unused for between one and two times that long.
  explicit RpcClient(Runtime& runtime, bool has_priority = false, std::optional<Duration> idle_timeout = std::nullopt);
  ~RpcClient() override;

  // Calls `callback(Result<Request::Reply>)` or `callback(Result<Request::Reply>, SharedBytes attachment)`.
  // Besides the handler's own errors, it reports:
  //   kUnavailable     the request was not sent and never will be (no connection, or a full send queue);
  //   kOutcomeUnknown  the request may have been or may still be executed (timeout, or lost connection).
  // It is kUnauthenticated, and was not executed, if the TLS configurations of the two sides do not match.
  // It is kIncompatibleVersion, and was not executed, if this client or the request is too old or too new for the
  // server. In a node, a request with content above Runtime::get_cluster_version is not sent. A request above
  // kMaxMessageBytes is not sent, and gets kInvalidArgument.
  // `address` is an Address or a Destination.
  template <typename Target, typename Request, typename Function>
  void call(const Target& address, const Request& request, SharedBytes attachment, Duration timeout,
            Function callback) {
    using Reply = typename Request::Reply;
    call_encoded(address, Request::kMethod, get_required_version(request), serialization::encode_message(request),
                 std::move(attachment), timeout,
                 [callback = std::move(callback)](Result<EncodedMessage> message) mutable {
                   if constexpr (std::is_invocable_v<Function, Result<Reply>, SharedBytes>) {
                     callback(decode_reply<Reply>(message), message ? message->attachment : SharedBytes());
                   } else {
                     callback(decode_reply<Reply>(message));
                   }
                 });
  }

  template <typename Target, typename Request, typename Function>
  void call(const Target& address, const Request& request, Duration timeout, Function callback) {
    call(address, request, SharedBytes(), timeout, std::move(callback));
  }

  // Sends a request that may be lost. Its reply is awaited only so that a dead connection is replaced.
  template <typename Request>
  void notify(const Address& address, const Request& request) {
    call_encoded(address, Request::kMethod, get_required_version(request), serialization::encode_message(request), {},
                 1s, [](const Result<EncodedMessage>&) {});
  }

  // Connects ahead of the first request, unless there is a connection. Counts as a use. A failure is not reported.
  void open_connection(const Address& address);
  bool is_connected(const Address& address) const;
  Duration measure_transfer_duration(const Address& address, MonotonicTime send_time) override;
  Duration get_round_trip_time(const Address& address) override;

  // Nodes of a cluster other than `cluster` answer later requests with kUnavailable, except at the addresses that were
  // passed to exempt_addresses before the first request. A node always expects Runtime::get_cluster_id, at any address.
  void expect_cluster(ClusterId cluster) { expected_cluster_ = cluster; }
  void exempt_addresses(std::vector<Address> addresses) { exempt_addresses_ = std::move(addresses); }

 private:
  friend class rpc::Relay;

  template <typename Reply>
  static Result<Reply> decode_reply(const Result<EncodedMessage>& message) {
    if (!message) return message.error();
    Result<Reply> reply = deserialize<Reply>(message->body.view());
    if (!reply) return Error{ErrorCode::kOutcomeUnknown, reply.error().message};
    return reply;
  }

  void call_encoded(const Address& address, MethodId method, ClusterVersion version, std::string_view body,
                    SharedBytes attachment, Duration timeout, Callback<EncodedMessage> callback);
  void call_encoded(const Destination& destination, MethodId method, ClusterVersion version, std::string_view body,
                    SharedBytes attachment, Duration timeout, Callback<EncodedMessage> callback);
  rpc::ClientChannel& get_channel(const Address& address);
  void schedule_idle_check();
  void close_idle_channels();

  Runtime& runtime_;
  const bool has_priority_;
  const std::optional<Duration> idle_timeout_;
  ClusterId expected_cluster_;
  std::vector<Address> exempt_addresses_;
  std::unique_ptr<Timer> idle_timer_;
  std::unordered_map<Address, std::unique_ptr<rpc::ClientChannel>> channels_;
  rpc::ClientChannel* last_channel_ = nullptr;
};

}  // namespace storylog
