#pragma once

#include <pybind11/pybind11.h>

namespace storylog::python {

// Requires that EventSource and CompletionQueue are bound.
void bind_summaries(pybind11::module_& module);

}  // namespace storylog::python
