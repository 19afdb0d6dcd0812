// The retry loops behind Session::call_coordinator and Session::call_leader.
#pragma once

#include <functional>
#include <memory>
#include <utility>
#include <vector>

#include "rpc/rpc_client.h"
#include "schema/keeper_messages.h"

namespace storylog {

class Session;

namespace client {

// A request and its callback, independent of their types.
class RetriedCall {
 public:
  // Receives an attempt's error, or its reply's rejection, which is null for a successful reply.
  // Returns true to pass the attempt's result to the call's callback.
  using AttemptHandler = std::function<bool(const Result<const Rejection*>&)>;

  template <typename Request>
  RetriedCall(RpcClient& rpc_client, Request request, Callback<typename Request::Reply> callback) {
    using Reply = typename Request::Reply;
    auto shared_callback = std::make_shared<Callback<Reply>>(std::move(callback));
    report_error_ = [shared_callback](Error error) { (*shared_callback)(std::move(error)); };
    send_attempt_ = [&rpc_client, shared_callback, request = std::move(request)](
                        const Address& address, Duration timeout, AttemptHandler handler) {
      rpc_client.call(address, request, timeout, [shared_callback, handler = std::move(handler)](Result<Reply> reply) {
        if (handler(find_rejection(reply))) (*shared_callback)(std::move(reply));
      });
    };
  }

  void send_attempt(const Address& address, Duration timeout, AttemptHandler handler) const {
    send_attempt_(address, timeout, std::move(handler));
  }
  void report_error(Error error) const { report_error_(std::move(error)); }

 private:
  template <typename Reply>
  static Result<const Rejection*> find_rejection(const Result<Reply>& reply) {
    if (!reply) return reply.error();
    if constexpr (requires { reply->rejection; }) {
      if (reply->rejection) return &*reply->rejection;
    }
    return nullptr;
  }

  std::function<void(const Address&, Duration, AttemptHandler)> send_attempt_;
  std::function<void(Error)> report_error_;
};

// The known coordinators. A client uses one until it fails.
class CoordinatorList {
 public:
  // Requires at least one address.
  CoordinatorList(std::vector<Address> addresses, uint64_t random_value);

  const Address& get_preferred_address() const { return addresses_[preferred_index_]; }
  void report_failure(const Address& address);
  void add_addresses(const std::vector<Address>& addresses);

 private:
  std::vector<Address> addresses_;
  size_t preferred_index_ = 0;
};

void start_coordinator_call(Session& session, CoordinatorList& coordinators, RetriedCall call, Duration timeout);
void start_leader_call(Session& session, PartitionId partition, RetriedCall call, Duration timeout);

}  // namespace client
}  // namespace storylog
