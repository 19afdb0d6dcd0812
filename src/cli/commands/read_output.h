#pragma once

#include "cli/output.h"
#include "storylog/read.h"

namespace storylog::cli {

// Writes one line per event, then the verdict if `batch` has one.
void write_batch(const EventBatch& batch, Output& output);

}  // namespace storylog::cli
