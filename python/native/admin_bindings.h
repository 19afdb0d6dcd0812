#pragma once

#include <pybind11/pybind11.h>

namespace storylog::python {

// Adds the class Admin, whose results are the classes of storylog.admin.
void bind_admin(pybind11::module_& module);

}  // namespace storylog::python
