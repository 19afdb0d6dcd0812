#pragma once

#include <pybind11/pybind11.h>

#include <tuple>

#include "storylog/claim.h"

namespace storylog::python {

// The type of the same name in storylog.claims.
using HolderFields = std::tuple<std::string, std::string, uint64_t, std::optional<int64_t>>;

ClaimHolder make_holder(const HolderFields& fields);

// Adds the functions that take, update and list the claims of a Story.
void bind_claims(pybind11::module_& module);

}  // namespace storylog::python
