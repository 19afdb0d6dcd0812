#include "exit_bindings.h"

#include <cxxabi.h>
#include <unistd.h>

#include "client/threaded/process_exit.h"
#include "conversion.h"

namespace storylog::python {
namespace {

std::optional<Duration> exit_timeout;

// Takes the GIL for good, so that no Python code runs after a signal that would have ended it.
void stop_interpreter() {
  if (Py_IsInitialized() == 0) return;
  try {
    PyGILState_Ensure();
  } catch (const abi::__forced_unwind&) {
    while (true) ::pause();  // The interpreter has begun to finalize.
  }
}

void flush_clients() {
  client::restore_signal_handlers();  // SIGINT has its default action by now.
  client::flush_all_clients(exit_timeout);
}

void flush_after_finalization(const std::vector<Client>& clients, std::optional<int64_t> timeout_ns) {
  // Never destroyed. Otherwise finalization would close each client, without a timeout, while others may still use it.
  [[maybe_unused]] static const auto* const volatile kRetainedClients = new std::vector(clients);
  exit_timeout = std::optional<Duration>(timeout_ns);
  Py_AtExit(flush_clients);
}

}  // namespace

void bind_exit(py::module_& module) {
  client::set_termination_hook(stop_interpreter);
  module.def("restore_signal_handlers", &client::restore_signal_handlers);
  module.def("flush_clients", &flush_clients);
  module.def("flush_after_finalization", &flush_after_finalization);
}

}  // namespace storylog::python
