// Keeps the end of the process from dropping buffered events. Thread-safe.
//
// At exit, the process waits for the pending appends of all clients. The clients stay open, because other threads and
// exit handlers may still use them. On SIGTERM, SIGINT or SIGHUP with the default action, the clients
// are closed within kTerminationTimeout, and the signal's default action follows. Failures go to standard error.
#pragma once

#include <memory>
#include <optional>

#include "client/threaded/client_loop.h"

namespace storylog::client {

constexpr Duration kTerminationTimeout = 3s;

void register_client(const std::shared_ptr<ClientLoop>& loop);

void install_exit_handler();
// Replaces the actions that end the process at once: the default action, and the SIGTERM handler of a PyTorch
// DataLoader worker. The new handler stands for the replaced action, so it also ends the process if another handler
// calls it. The library that contains the client stays loaded from then on.
void install_signal_handlers();
// Repeats install_signal_handlers if this process has called it.
void restore_signal_handlers();

// Waits for the appends that are pending in any client, and prints the failures that no writer has returned.
// With `timeout`, it also closes the clients, and fails the appends that remain after that time.
void flush_all_clients(std::optional<Duration> timeout);

// After a terminating signal, `stop_program` runs on its own thread before the clients are closed. It should return
// once the program can no longer observe them.
void set_termination_hook(void (*stop_program)());

}  // namespace storylog::client
