#pragma once

#include <pybind11/pybind11.h>

namespace storylog::python {

// Adds read_columns, which delivers events in Arrow's memory layout without a Python object per event.
void bind_event_columns(pybind11::module_& module);

}  // namespace storylog::python
