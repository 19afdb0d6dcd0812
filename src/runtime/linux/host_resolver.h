#pragma once

#include <memory>
#include <vector>

#include "runtime/linux/socket_address.h"
#include "runtime/runtime.h"

namespace storylog::io {

// Resolves one HOST:PORT for outgoing connections, and remembers which of its addresses have failed. Thread-safe.
// Copies share their state.
//
// getaddrinfo has no timeout and cannot be cancelled. It therefore runs on a detached thread, one at a time, and a
// silent name server delays neither other hosts nor the destructor. While it is silent, or while no thread can be
// started, its last answer is used.
class HostResolver {
 public:
  explicit HostResolver(const Address& address);

  bool is_numeric() const;

  // Starts a lookup unless the last one is recent. Returns for how long the caller should wait for its result: zero if
  // none is running, briefly if an older one can be used instead, and otherwise kForever. Unless it returns zero, the
  // lookup's thread calls `on_finished`, if set, which must not call this object.
  Duration refresh_addresses(const void* subscriber = nullptr, Task on_finished = {});
  // When it returns, the `on_finished` of `subscriber` is not running and will not run.
  void cancel_subscription(const void* subscriber);

  // Returns at least one address, with the most recently failed one last, or an error that names the host.
  Result<std::vector<SocketAddress>> get_addresses() const;
  // Refreshes and returns them. Blocks for at most `timeout`.
  Result<std::vector<SocketAddress>> wait_for_addresses(Duration timeout);

  void mark_failed(const SocketAddress& address);

  static constexpr Duration kForever = 24h;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace storylog::io
