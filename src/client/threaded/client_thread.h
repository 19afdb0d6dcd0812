#pragma once

#include <functional>
#include <memory>
#include <thread>
#include <utility>
#include <vector>

#include "client/threaded/client_loop.h"
#include "client/threaded/process_exit.h"
#include "client/threaded/spool_registry.h"
#include "storylog/client.h"

namespace storylog {

// Runs a ClientLoop on a thread, and lets other threads start operations on it and wait for them. Thread-safe.
// The public handles share it; destruction closes the client.
class ClientThread {
 public:
  static constexpr Duration kInterruptCheckInterval = 50ms;

  template <typename T>
  using Operation = std::function<void(Session&, Callback<T>)>;

  // Throws std::system_error if the process has no file descriptors or no threads left.
  ClientThread(std::vector<Address> coordinators, const NetworkDecorator& decorator, ClientOptions options);
  ~ClientThread();

  const ClientOptions& get_options() const { return options_; }
  const std::shared_ptr<client::ClientLoop>& get_loop() const { return loop_; }
  client::SpoolRegistry& get_spools() { return spools_; }

  // Runs `operation` on the loop. `callback` runs once: with kUnavailable if the operation discards it.
  template <typename T>
  void start_operation(Operation<T> operation, Callback<T> callback) {
    start_operation<T>(*loop_, std::move(operation), std::move(callback));
  }

  // Like the other form, on either of the client's loops.
  template <typename T>
  static void start_operation(client::ClientLoop& loop, Operation<T> operation, Callback<T> callback) {
    const auto guard = std::make_shared<CallbackGuard<T>>(std::move(callback));
    const Result<void> posted = loop.post_task([&loop, operation = std::move(operation), guard] {
      operation(loop.get_session(), [guard](Result<T> result) { guard->deliver_result(std::move(result)); });
    });
    if (!posted) guard->deliver_result(posted.error());
  }

  // The blocking form of start_operation. An interrupted call returns before `operation` ends, so `operation` must
  // not refer to the caller's variables.
  template <typename T>
  Result<T> run_operation(Operation<T> operation) {
    return wait_for_callback<T>(
        [&](Callback<T> callback) { start_operation<T>(std::move(operation), std::move(callback)); });
  }

  // Passes a callback to `start`, and blocks until that callback has received a result.
  template <typename T, typename E = Error, typename Function>
  Result<T, E> wait_for_callback(const Function& start) {
    if (auto allowed = check_can_block(); !allowed) return E{allowed.error()};
    std::shared_ptr<Completion<Result<T, E>>> completion;
    {
      const client::SignalDeferral deferral;
      completion = std::make_shared<Completion<Result<T, E>>>();
      start([completion](Result<T, E> result) { completion->set_value(std::move(result)); });
    }
    return std::move(wait_for_value(*completion));
  }

  // Passes a task to `subscribe`, and blocks until that task has run.
  Result<void> wait_for_notification(const std::function<void(Task)>& subscribe);

  // Fails where a wait would never end: on the loop's thread, and in a forked child.
  Result<void> check_can_block() const;

  // Requires that check_can_block succeeds.
  template <typename T>
  T& wait_for_value(Completion<T>& completion) const {
    while (!completion.wait_for(kInterruptCheckInterval)) check_interrupt();
    return completion.get_value();
  }

  void check_interrupt() const {
    if (options_.check_interrupt) options_.check_interrupt();
  }

 private:
  template <typename T>
  class CallbackGuard {
   public:
    explicit CallbackGuard(Callback<T> callback) : callback_(std::move(callback)) {}
    ~CallbackGuard() {
      if (callback_) callback_(Error{ErrorCode::kUnavailable, "the operation was cancelled or the client was closed"});
    }

    void deliver_result(Result<T> result) { std::exchange(callback_, {})(std::move(result)); }

   private:
    Callback<T> callback_;
  };

  const ClientOptions options_;
  const std::shared_ptr<client::ClientLoop> loop_;
  client::SpoolRegistry spools_;
  std::unique_ptr<std::thread> thread_;
};

}  // namespace storylog
