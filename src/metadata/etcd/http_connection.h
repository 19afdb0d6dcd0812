#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "metadata/etcd/address_selector.h"
#include "runtime/callback_scope.h"
#include "runtime/runtime.h"

namespace storylog::etcd {

struct HttpResponse {
  unsigned status = 0;
  std::string body;
};

// A keep-alive HTTP/1.1 connection to one etcd member, for one request at a time. Every request fails while the
// member has no leader. Destruction is allowed inside the callbacks.
class HttpConnection {
 public:
  HttpConnection(AddressSelector& selector, const Address& address);

  const Address& get_address() const { return address_; }
  // Returns the generation that the selector had at the construction.
  uint64_t get_generation() const { return generation_; }

  // Returns false once the connection has failed. It is true while connecting.
  std::string describe_connect_delay() const { return connection_ ? connection_->describe_connect_delay() : ""; }
  bool is_open() const { return connection_ != nullptr; }
  bool is_established() const { return is_open() && has_connected_; }

  // Requires is_open(). `token` is empty or an etcd authentication token. If `on_line` is given and the status is 200,
  // it gets each line of the body as it arrives, and `on_response` gets the remainder.
  void post_request(std::string_view target, std::string_view token, SharedBytes body,
                    Callback<HttpResponse> on_response, std::function<void(std::string_view)> on_line = {});

  // Returns when bytes of the response last arrived, or when a call last found that a large request had advanced.
  MonotonicTime poll_progress_time();
  // Zero if it is negligible.
  Duration get_round_trip_time() const;

 private:
  struct Exchange;

  void handle_connection();
  void handle_data(std::string_view bytes);
  void close_connection(const Error& error);

  Runtime& runtime_;
  Address address_;
  uint64_t generation_;
  bool has_connected_ = false;
  std::unique_ptr<Connection> connection_;
  std::shared_ptr<Exchange> exchange_;  // Null while no request is outstanding.
  CallbackScope scope_;
};

}  // namespace storylog::etcd
