#pragma once

#include <sys/socket.h>

#include <cstdint>
#include <string>
#include <vector>

#include "runtime/linux/file_descriptor.h"
#include "runtime/network.h"

namespace storylog::io {

struct HostAndPort {
  std::string host;  // Without the brackets of an IPv6 address.
  uint16_t port = 0;
};

Result<HostAndPort> split_address(std::string_view address);
Address join_address(const HostAndPort& parts);

struct SocketAddress {
  sockaddr_storage storage{};
  socklen_t size_bytes = sizeof(sockaddr_storage);

  sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  bool operator==(const SocketAddress& other) const;
};

// The host is numeric.
HostAndPort split_address(SocketAddress address);

enum class Resolution {
  kNumericOnly,  // Never blocks, and fails on a host name.
  kBlocking,
};

// Returns at least one address, in order of preference. Sets `is_temporary_failure` if no name server has answered.
Result<std::vector<SocketAddress>> resolve_address(const Address& address, Resolution resolution,
                                                   bool* is_temporary_failure = nullptr);

// Opens a non-blocking socket with TCP_NODELAY and keepalive, which accepted sockets inherit. Sets errno on failure.
FileDescriptor open_tcp_socket(const SocketAddress& address);

void enable_delayed_acks(const FileDescriptor& socket);

Address get_local_address(const FileDescriptor& socket);

}  // namespace storylog::io
