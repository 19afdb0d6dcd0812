#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "runtime/runtime.h"

namespace storylog::etcd {

// A keep-alive HTTP/1.1 connection to one etcd member, for one request at a time. Every request fails while the
// member has no leader. Destruction is allowed inside the callbacks.
class HttpConnection {
 public:
  HttpConnection(Network& network, const Address& address);
  ~HttpConnection();

  // Returns false once the connection has failed. It is true while connecting.
  bool is_open() const { return connection_ != nullptr; }

  // Requires is_open(). `on_response` gets the response's body, whatever its status. If `on_line` is given, it gets
  // each line of the body as it arrives, and `on_response` gets the remainder.
  void post_request(std::string_view target, SharedBytes body, Callback<std::string> on_response,
                    std::function<void(std::string_view)> on_line = {});

 private:
  struct Exchange;

  void handle_data(std::string_view bytes);
  void close_connection(const Error& error);

  Address address_;
  std::unique_ptr<Connection> connection_;
  std::shared_ptr<Exchange> exchange_;  // Null while no request is outstanding.
};

}  // namespace storylog::etcd
