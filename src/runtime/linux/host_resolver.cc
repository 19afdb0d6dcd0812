#include "runtime/linux/host_resolver.h"

#include <resolv.h>

#include <algorithm>
#include <condition_variable>
#include <map>
#include <mutex>

#include "runtime/linux/background_thread.h"
#include "runtime/linux/event_loop.h"
#include "runtime/linux/fork_lock.h"

namespace storylog::io {
namespace {

constexpr Duration kRefreshInterval = 1s;
constexpr Duration kRefreshIntervalAfterFailure = 50ms;
constexpr Duration kMaxRefreshWait = 20ms;

// getaddrinfo takes locks that glibc does not reset in a forked child.
Result<std::vector<SocketAddress>> resolve_with_fork_guard(const Address& address, bool* is_temporary_failure) {
  const TimedForkGuard guard;
  // In a forked child, a new thread can reuse the stack of a parent's thread, and with it the _res that holds the
  // socket of a running lookup. Both processes would then receive each other's replies.
  _res = {};
  Result<std::vector<SocketAddress>> result = resolve_address(address, Resolution::kBlocking, is_temporary_failure);
  // Unless nscount is 0, the thread's exit frees its resolver state, which takes one of those locks without the guard.
  if (_res.nscount != 0) {
    ::res_nclose(&_res);
    _res.nscount = 0;
    _res.options = 0;
  }
  return result;
}

}  // namespace

struct HostResolver::State {
  explicit State(const Address& address)
      : address(address),
        addresses(resolve_address(address, Resolution::kNumericOnly)),
        is_numeric(addresses.has_value()) {
    if (const Result<HostAndPort> parts = split_address(address); parts && !is_numeric)
      addresses = make_error(ErrorCode::kUnavailable, "cannot resolve host '{}': the name server has not answered",
                             parts->host);
  }

  void run_lookup() {
    bool is_temporary_failure = false;
    Result<std::vector<SocketAddress>> result = resolve_with_fork_guard(address, &is_temporary_failure);
    const std::lock_guard lock(mutex);
    if (!is_temporary_failure || !addresses) addresses = std::move(result);
    std::erase_if(failed_addresses, [this](const SocketAddress& failed) {
      return !addresses || std::ranges::count(*addresses, failed) == 0;
    });
    is_running = false;
    has_failed_since_lookup = !addresses;
    finish_time = read_monotonic_clock();
    for (const auto& [subscriber, on_finished] : std::exchange(subscriptions, {})) on_finished();
    lookup_finished.notify_all();
  }

  const Address address;
  std::mutex mutex;
  std::condition_variable lookup_finished;
  Result<std::vector<SocketAddress>> addresses;
  const bool is_numeric;
  std::vector<SocketAddress> failed_addresses;  // Oldest failure first.
  std::map<const void*, Task> subscriptions;
  bool is_running = false;
  bool has_failed_since_lookup = false;
  MonotonicTime start_time;
  MonotonicTime finish_time = MonotonicTime::min();
};

HostResolver::HostResolver(const Address& address) : state_(std::make_shared<State>(address)) {}

bool HostResolver::is_numeric() const { return state_->is_numeric; }

Duration HostResolver::refresh_addresses(const void* subscriber, Task on_finished) {
  State& state = *state_;
  const std::lock_guard lock(state.mutex);
  const MonotonicTime now = read_monotonic_clock();
  if (!state.is_running) {
    const Duration interval = state.has_failed_since_lookup ? kRefreshIntervalAfterFailure : kRefreshInterval;
    if (state.is_numeric || now < state.finish_time + interval) return 0s;
    if (const Result<void> started = start_detached_thread([shared = state_] { shared->run_lookup(); }); !started) {
      if (!state.addresses) state.addresses = add_error_context(started.error(), "cannot resolve " + state.address);
      state.finish_time = now;
      return 0s;
    }
    state.is_running = true;
    state.start_time = now;
  }
  const Duration wait = state.addresses ? std::max<Duration>(state.start_time + kMaxRefreshWait - now, 0s) : kForever;
  if (wait > 0s && on_finished) state.subscriptions[subscriber] = std::move(on_finished);
  return wait;
}

void HostResolver::cancel_subscription(const void* subscriber) {
  const std::lock_guard lock(state_->mutex);
  state_->subscriptions.erase(subscriber);
}

Result<std::vector<SocketAddress>> HostResolver::get_addresses() const {
  const std::lock_guard lock(state_->mutex);
  Result<std::vector<SocketAddress>> addresses = state_->addresses;
  if (!addresses) return addresses;
  for (const SocketAddress& failed : state_->failed_addresses) {
    if (std::erase(*addresses, failed) > 0) addresses->push_back(failed);
  }
  return addresses;
}

Result<std::vector<SocketAddress>> HostResolver::wait_for_addresses(Duration timeout) {
  if (const Duration wait = std::min(refresh_addresses(), timeout); wait > 0s) {
    std::unique_lock lock(state_->mutex);
    state_->lookup_finished.wait_for(lock, wait, [this] { return !state_->is_running; });
  }
  return get_addresses();
}

void HostResolver::mark_failed(const SocketAddress& address) {
  const std::lock_guard lock(state_->mutex);
  std::erase(state_->failed_addresses, address);
  state_->failed_addresses.push_back(address);
  state_->has_failed_since_lookup = true;
}

}  // namespace storylog::io
