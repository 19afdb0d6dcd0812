#include "interpreter_lock.h"

#include <cxxabi.h>
#include <unistd.h>

#include <exception>
#include <utility>

namespace storylog::python {
namespace {

thread_local PyThreadState* released_thread_state = nullptr;

void release_gil() { released_thread_state = PyEval_SaveThread(); }

template <typename Function>
auto call_interpreter(const Function& function) {
  try {
    return function();
  } catch (const abi::__forced_unwind&) {
    // A finalizing interpreter ends the thread with pthread_exit, which must not unwind frames that use Python.
    while (true) pause();
  }
}

void acquire_gil() {
  call_interpreter([] { PyEval_RestoreThread(std::exchange(released_thread_state, nullptr)); });
}

}  // namespace

ScopedGilRelease::ScopedGilRelease() { release_gil(); }

ScopedGilRelease::~ScopedGilRelease() { acquire_gil(); }

pybind11::object call_function(pybind11::handle function, pybind11::handle argument) {
  PyObject* result = call_interpreter([&] { return PyObject_CallOneArg(function.ptr(), argument.ptr()); });
  if (result == nullptr) throw pybind11::error_already_set();
  return pybind11::reinterpret_steal<pybind11::object>(result);
}

void check_signals() {
  const bool was_released = released_thread_state != nullptr;
  if (was_released) acquire_gil();
  const std::exception_ptr error =
      PyErr_CheckSignals() != 0 ? std::make_exception_ptr(pybind11::error_already_set()) : nullptr;
  if (was_released) release_gil();
  if (error) std::rethrow_exception(error);
}

}  // namespace storylog::python
