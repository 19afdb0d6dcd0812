#pragma once

#include <pybind11/pybind11.h>

namespace storylog::python {

void bind_admin(pybind11::module_& module);

}  // namespace storylog::python
