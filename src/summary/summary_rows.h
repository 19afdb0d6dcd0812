// Translates the public options of a summary, and builds its rows.
#pragma once

#include <optional>

#include "storylog/summary.h"
#include "summary/summary_table.h"

namespace storylog {

// Validates the options that a replay does not have, and returns an empty table with their groups and fields.
Result<SummaryTable> create_summary_table(const SummaryOptions& options);

// Returns a summary without a verdict. `table` comes from create_summary_table for `options`, whose `silent_since` has
// the value of the last parameter.
Summary build_summary_rows(const SummaryTable& table, const SummaryOptions& options,
                           std::optional<Timestamp> silent_since);

}  // namespace storylog
