// The client's own thread never takes the GIL, so a thread that holds the GIL may wait for it.
#pragma once

#include <pybind11/pybind11.h>

namespace storylog::python {

// Unlike pybind11::gil_scoped_release, it does not abort the process if a daemon thread wakes during shutdown.
class ScopedGilRelease {
 public:
  ScopedGilRelease();
  ScopedGilRelease(const ScopedGilRelease&) = delete;
  ScopedGilRelease& operator=(const ScopedGilRelease&) = delete;
  ~ScopedGilRelease();
};

template <typename Function>
auto call_without_gil(const Function& function) {
  const ScopedGilRelease release;
  return function();
}

// Calls a Python function, and throws what it raises. A daemon thread that wakes in it during shutdown never returns.
pybind11::object call_function(pybind11::handle function, pybind11::handle argument);

// Runs pending signal handlers, and throws what they raise. The calling Python thread need not hold the GIL.
void check_signals();

}  // namespace storylog::python
