#pragma once

#include <arpa/inet.h>

#include "client/threaded/client_thread.h"
#include "client/threaded/endpoint.h"
#include "core/logging.h"

namespace storylog {

// Returns the thread of a client whose coordinator's socket never listens.
inline std::shared_ptr<ClientThread> create_unreachable_client_thread(ClientOptions options) {
  const int descriptor = ::socket(AF_INET, SOCK_STREAM, 0);
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size_bytes = sizeof(address);
  STORYLOG_CHECK(::bind(descriptor, reinterpret_cast<sockaddr*>(&address), size_bytes) == 0);
  ::getsockname(descriptor, reinterpret_cast<sockaddr*>(&address), &size_bytes);
  return std::make_shared<ClientThread>(*parse_endpoint("127.0.0.1:" + std::to_string(ntohs(address.sin_port))),
                                        NetworkDecorator(), std::move(options));
}

inline Client create_unreachable_client(ClientOptions options) {
  return Client(create_unreachable_client_thread(std::move(options)));
}

}  // namespace storylog
