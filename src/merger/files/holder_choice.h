#pragma once

#include <functional>

#include "metadata/placement.h"

namespace storylog {

// Returns the holders of a new merged file, or fewer than two if `mergers` lack two failure domains. `mergers` are in
// cyclic name order, and the first is always chosen. Every merger gets about the same share of the second copies.
NodeRecordList choose_file_holders(FailureDomain domain, NodeRecordList mergers,
                                   const std::function<uint64_t()>& generate_random);

}  // namespace storylog
