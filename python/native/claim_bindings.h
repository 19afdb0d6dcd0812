#pragma once

#include <pybind11/pybind11.h>

namespace storylog::python {

// Adds the functions that take, update and list the claims of a Story.
void bind_claims(pybind11::module_& module);

}  // namespace storylog::python
