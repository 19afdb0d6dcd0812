// Converts the client's results to the classes of storylog.results and storylog.errors. Requires the GIL.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <type_traits>

#include "storylog/client.h"

namespace storylog::python {

namespace py = pybind11;

// An empty text is None.
py::object convert_optional_text(std::string_view text);
py::object convert_optional_timestamp(const std::optional<Timestamp>& timestamp);
// Skips the constructor of `tuple_class`, which is interpreted.
py::object create_named_tuple(const py::object& tuple_class, const py::tuple& values);

py::object convert_value(const Acknowledgement& acknowledgement);
py::object convert_value(const Claim& claim);
py::object convert_value(const ClaimList& statuses);
py::object convert_value(const Verdict& verdict);
py::object convert_value(const EventBatch& batch);
py::object convert_value(const Summary& summary);

// For the types that pybind11 knows.
template <typename T>
py::object convert_value(const T& value) {
  return py::cast(value);
}

py::object convert_error(const Error& error);
py::object convert_error(const AppendError& error);
py::object convert_error(const WriterError& error);

template <typename T, typename E>
void raise_on_error(const Result<T, E>& result) {
  if (result) return;
  const py::object exception = convert_error(result.error());
  PyErr_SetObject(py::type::handle_of(exception).ptr(), exception.ptr());
  throw py::error_already_set();
}

template <typename T, typename E>
T get_value_or_raise(Result<T, E> result) {
  raise_on_error(result);
  return *std::move(result);
}

template <typename T, typename E>
py::object convert_result(const Result<T, E>& result) {
  raise_on_error(result);
  if constexpr (std::is_void_v<T>) {
    return py::none();
  } else {
    return convert_value(*result);
  }
}

}  // namespace storylog::python
