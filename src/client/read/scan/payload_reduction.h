#pragma once

#include <string>
#include <vector>

#include "storylog/read.h"

namespace storylog {

// Applies ReplayOptions::fields. The batch then owns a copy of its events, and no longer the pages that they came from.
void reduce_payloads(EventBatch& batch, const std::vector<std::string>& fields);

}  // namespace storylog
