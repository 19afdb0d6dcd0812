// The public JSON form of a summary: one line for each row, and then one for the verdict.
#pragma once

#include <string>
#include <vector>

#include "json/json.h"
#include "storylog/summary.h"

namespace storylog {

// Appends no newline. `fields` is Summary::fields. An absent or infinite value is null.
void append_summary_row_json(std::string& output, const SummaryRow& row, const std::vector<std::string>& fields);
// The verdict of a replay, with the member "row_count".
json::object encode_summary_verdict(const Summary& summary);

}  // namespace storylog
