// Keeps the end of the process from dropping buffered events. Thread-safe.
//
// At exit, the process waits for the pending appends of all clients. The clients stay open, because other threads and
// exit handlers may still use them. On SIGTERM, SIGINT or SIGHUP with the default action, the clients
// are closed within kTerminationTimeout, and the signal's default action follows. Failures go to standard error.
#pragma once

#include <csignal>
#include <memory>
#include <optional>

#include "client/threaded/client_loop.h"

namespace storylog::client {

constexpr Duration kTerminationTimeout = 3s;

void register_client(const std::shared_ptr<ClientLoop>& loop);

// Blocks the terminating signals on this thread if the program handles any. Its handler may call std::exit, whose flush
// needs the locks that the client holds meanwhile.
class SignalDeferral {
 public:
  SignalDeferral();
  SignalDeferral(const SignalDeferral&) = delete;
  SignalDeferral& operator=(const SignalDeferral&) = delete;
  ~SignalDeferral();

 private:
  std::optional<sigset_t> previous_mask_;
};

enum class AppendSource { kWriter, kStory };

// The first call for each source registers a flush, which so precedes the destruction of all older static objects.
void install_exit_handler(AppendSource source);
// Replaces the actions that end the process at once: the default action, and the SIGTERM handler of a PyTorch
// DataLoader worker. The new handler stands for the replaced action, so it also ends the process if another handler
// calls it. The library that contains the client stays loaded from then on.
// Returns false, and replaces nothing, if it cannot start the thread that flushes.
bool install_signal_handlers();
// Repeats install_signal_handlers if this process has called it.
void restore_signal_handlers();

// Waits for the appends that are pending in any client, and prints the failures that no writer has returned.
// With `timeout`, it also closes the clients, and fails the appends that remain after that time.
void flush_all_clients(std::optional<Duration> timeout);

// After a terminating signal, `stop_program` runs on its own thread before the clients are closed. It should return
// once the program can no longer observe them.
void set_termination_hook(void (*stop_program)());

}  // namespace storylog::client
