#include "local/ports.h"

#include <netinet/in.h>
#include <sys/socket.h>

namespace storylog::local {
namespace {

constexpr uint16_t kFirstPort = 7400;
constexpr uint16_t kFirstEphemeralPort = 32768;
// A cluster gets whole blocks, so the port of a node that is down is not reassigned while any other node runs.
constexpr uint16_t kBlockPortCount = 50;

FileDescriptor bind_loopback_socket(int type, uint16_t port) {
  FileDescriptor socket(::socket(AF_INET, type | SOCK_CLOEXEC, 0));
  const int ignores_time_wait = type == SOCK_STREAM ? 1 : 0;
  ::setsockopt(socket.get(), SOL_SOCKET, SO_REUSEADDR, &ignores_time_wait, sizeof ignores_time_wait);
  const sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) return {};
  return socket;
}

// The UDP port with the block's first number is the lock: unlike a TCP socket, it does not conflict with the nodes.
FileDescriptor lock_available_block(uint16_t first_port) {
  FileDescriptor lock = bind_loopback_socket(SOCK_DGRAM, first_port);
  for (uint16_t offset = 0; lock && offset < kBlockPortCount; ++offset) {
    if (!check_port_available(first_port + offset)) return {};
  }
  return lock;
}

}  // namespace

Address make_loopback_address(uint16_t port) { return fmt::format("127.0.0.1:{}", port); }

Result<void> check_port_available(uint16_t port) {
  const Address address = make_loopback_address(port);
  if (!bind_loopback_socket(SOCK_STREAM, port)) return make_errno_error("listen on", address);
  return {};
}

Result<PortReservation> reserve_ports(size_t port_count) {
  PortReservation reservation;
  for (uint16_t port = kFirstPort; port + kBlockPortCount <= kFirstEphemeralPort; port += kBlockPortCount) {
    if (reservation.locks.empty()) reservation.base_port = port;
    reservation.locks.push_back(lock_available_block(port));
    if (!reservation.locks.back()) reservation.locks.clear();
    if (reservation.locks.size() * kBlockPortCount >= port_count) return reservation;
  }
  return make_error(ErrorCode::kUnavailable, "found no {} consecutive free ports between {} and {}", port_count,
                    kFirstPort, kFirstEphemeralPort);
}

}  // namespace storylog::local
