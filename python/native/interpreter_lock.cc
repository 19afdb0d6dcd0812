#include "interpreter_lock.h"

#include <cxxabi.h>
#include <unistd.h>

#include <exception>
#include <utility>

namespace storylog::python {
namespace {

thread_local PyThreadState* released_thread_state = nullptr;

void release_gil() { released_thread_state = PyEval_SaveThread(); }

void acquire_gil() {
  try {
    PyEval_RestoreThread(std::exchange(released_thread_state, nullptr));
  } catch (const abi::__forced_unwind&) {
    // A finalizing interpreter ends the thread with pthread_exit, which must not unwind frames that use Python.
    while (true) pause();
  }
}

}  // namespace

ScopedGilRelease::ScopedGilRelease() { release_gil(); }

ScopedGilRelease::~ScopedGilRelease() { acquire_gil(); }

void check_signals() {
  const bool was_released = released_thread_state != nullptr;
  if (was_released) acquire_gil();
  const std::exception_ptr error =
      PyErr_CheckSignals() != 0 ? std::make_exception_ptr(pybind11::error_already_set()) : nullptr;
  if (was_released) release_gil();
  if (error) std::rethrow_exception(error);
}

}  // namespace storylog::python
