#include "runtime/linux/socket_address.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>

#include <array>
#include <charconv>
#include <cstring>

namespace storylog::io {
namespace {

constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kKeepaliveProbeCount = 3;

void set_option(const FileDescriptor& socket, int level, int option, int value) {
  ::setsockopt(socket.get(), level, option, &value, sizeof value);
}

}  // namespace

Result<HostAndPort> split_address(std::string_view address) {
  const size_t colon_index = address.rfind(':');
  std::string_view host = address.substr(0, colon_index);
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  if (colon_index != std::string_view::npos && !host.empty() && host.find('/') == std::string_view::npos) {
    uint16_t port = 0;
    const auto [end, status] = std::from_chars(address.begin() + colon_index + 1, address.end(), port);
    if (status == std::errc() && end == address.end()) return HostAndPort{std::string(host), port};
  }
  return make_error(ErrorCode::kInvalidArgument, "address '{}' is not HOST:PORT with a port of at most 65535", address);
}

Address join_address(const HostAndPort& parts) {
  const bool is_ipv6 = parts.host.find(':') != std::string::npos;
  return is_ipv6 ? fmt::format("[{}]:{}", parts.host, parts.port) : fmt::format("{}:{}", parts.host, parts.port);
}

Result<std::vector<SocketAddress>> resolve_address(const Address& address, Resolution resolution,
                                                   bool* is_temporary_failure) {
  const Result<HostAndPort> parts = split_address(address);
  if (!parts) return parts.error();
  const addrinfo hints{.ai_flags = AI_NUMERICSERV | (resolution == Resolution::kNumericOnly ? AI_NUMERICHOST : 0),
                       .ai_socktype = SOCK_STREAM};
  addrinfo* entries = nullptr;
  // RFC 6761 reserves these names for loopback, but glibc does not resolve them.
  const char* host = parts->host.ends_with(".localhost") ? "localhost" : parts->host.c_str();
  const int status = ::getaddrinfo(host, std::to_string(parts->port).c_str(), &hints, &entries);
  if (is_temporary_failure != nullptr) *is_temporary_failure = status == EAI_AGAIN || status == EAI_SYSTEM;
  if (status != 0) {
    return make_error(ErrorCode::kUnavailable, "cannot resolve host '{}': {}", parts->host, ::gai_strerror(status));
  }
  std::vector<SocketAddress> addresses;
  for (const addrinfo* entry = entries; entry != nullptr; entry = entry->ai_next) {
    addresses.push_back({.size_bytes = entry->ai_addrlen});
    std::memcpy(&addresses.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  ::freeaddrinfo(entries);
  return addresses;
}

FileDescriptor open_tcp_socket(const SocketAddress& address) {
  FileDescriptor socket(::socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket) return socket;
  set_option(socket, SOL_SOCKET, SO_REUSEADDR, 1);
  set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(socket, IPPROTO_TCP, TCP_KEEPCNT, kKeepaliveProbeCount);
  return socket;
}

void enable_delayed_acks(const FileDescriptor& socket) { set_option(socket, IPPROTO_TCP, TCP_QUICKACK, 0); }

Address get_local_address(const FileDescriptor& socket) {
  SocketAddress address;
  ::getsockname(socket.get(), address.get(), &address.size_bytes);
  return join_address(split_address(address));
}

bool SocketAddress::operator==(const SocketAddress& other) const {
  return size_bytes == other.size_bytes && std::memcmp(&storage, &other.storage, size_bytes) == 0;
}

HostAndPort split_address(SocketAddress address) {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  ::getnameinfo(address.get(), address.size_bytes, host.data(), host.size(), port.data(), port.size(),
                NI_NUMERICHOST | NI_NUMERICSERV);
  return {host.data(), static_cast<uint16_t>(std::stoi(port.data()))};
}

}  // namespace storylog::io
