#include "runtime/linux/tcp_connector.h"

#include <algorithm>

namespace storylog::io {
namespace {

constexpr Duration kAttemptDelay = 50ms;

}  // namespace

TcpConnector::TcpConnector(EventLoop& loop, HostResolver resolver, size_t first_index,
                           Callback<FileDescriptor> callback)
    : loop_(loop),
      resolver_(std::move(resolver)),
      first_index_(first_index),
      callback_(std::move(callback)),
      timer_(loop) {
  const Task on_resolved = resolution_scope_.bind([this] { finish_resolution(); });
  const Duration wait =
      resolver_.refresh_addresses(this, [&loop, on_resolved] { loop.post_from_any_thread(on_resolved); });
  wait > 0s ? timer_.start(wait, on_resolved) : loop.post_task(on_resolved);
}

TcpConnector::~TcpConnector() {
  resolver_.cancel_subscription(this);
  for (Attempt& attempt : attempts_) loop_.unwatch_descriptor(attempt.socket, attempt.handler);
}

std::string TcpConnector::describe_delay() const {
  if (resolver_.is_numeric()) return {};
  const Result<std::vector<SocketAddress>> addresses = addresses_.empty() ? resolver_.get_addresses() : addresses_;
  if (!addresses) return fmt::format(" ({})", addresses.error().message);
  std::vector<std::string> hosts;
  for (const SocketAddress& address : *addresses) hosts.push_back(split_address(address).host);
  return fmt::format(" (the host resolves to {})", fmt::join(hosts, ", "));
}

Task TcpConnector::make_failure_reporter() const {
  return [resolver = resolver_, address = connected_address_]() mutable { resolver.mark_failed(address); };
}

void TcpConnector::finish_resolution() {
  resolution_scope_.cancel_callbacks();
  Result<std::vector<SocketAddress>> addresses = resolver_.get_addresses();
  if (!addresses) return std::exchange(callback_, nullptr)(addresses.error());
  addresses_ = std::move(*addresses);
  const auto first_address = addresses_.begin() + static_cast<ptrdiff_t>(first_index_ % addresses_.size());
  std::rotate(addresses_.begin(), first_address, addresses_.end());
  start_next_attempt();
}

void TcpConnector::start_next_attempt() {
  timer_.cancel();
  while (next_address_index_ < addresses_.size()) {
    SocketAddress& address = addresses_[next_address_index_++];
    FileDescriptor socket = open_tcp_socket(address);
    if (!socket || (::connect(socket.get(), address.get(), address.size_bytes) != 0 && errno != EINPROGRESS)) {
      last_error_number_ = errno;
      resolver_.mark_failed(address);
      continue;
    }
    const auto attempt = attempts_.insert(attempts_.end(), {address, std::move(socket)});
    attempt->handler = [this, attempt](uint32_t /*events*/) { finish_attempt(attempt); };
    loop_.watch_descriptor(attempt->socket, EPOLLOUT, attempt->handler);
    return timer_.start(kAttemptDelay, [this, &address] {
      resolver_.mark_failed(address);
      start_next_attempt();
    });
  }
  if (!attempts_.empty()) return;
  std::exchange(callback_,
                nullptr)(Error{ErrorCode::kUnavailable, describe_errno(last_error_number_) + describe_delay()});
}

void TcpConnector::finish_attempt(AttemptIterator attempt) {
  int error_number = 0;
  socklen_t size_bytes = sizeof error_number;
  ::getsockopt(attempt->socket.get(), SOL_SOCKET, SO_ERROR, &error_number, &size_bytes);
  loop_.unwatch_descriptor(attempt->socket, attempt->handler);
  Attempt finished = std::move(*attempt);
  attempts_.erase(attempt);
  if (error_number == 0) {
    connected_address_ = finished.address;
    return std::exchange(callback_, nullptr)(std::move(finished.socket));
  }
  last_error_number_ = error_number;
  resolver_.mark_failed(finished.address);
  start_next_attempt();
}

}  // namespace storylog::io
