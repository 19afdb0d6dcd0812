#pragma once

#include <pybind11/pybind11.h>

namespace storylog::python {

// Defines create_json_encoder.
void bind_payload_encoder(pybind11::module_& module);

}  // namespace storylog::python
