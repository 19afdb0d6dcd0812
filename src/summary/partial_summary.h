// A partial summary stands for all matching events of one page of one story. It is an event record without an
// operation id, at the timestamp of the first of them, so a read orders it and proves it final like an event.
#pragma once

#include <string>
#include <string_view>

#include "storylog/read.h"
#include "summary/summary_table.h"

namespace storylog {

inline bool is_partial_summary(const Event& event) { return event.operation_id.empty(); }

// The encoded groups and columns of a table of one story.
std::string encode_summary_table(const SummaryTable& table);
// `encoding` is that of a table with the same fields, and with the same or finer groups. Fails like add_encoding.
Result<void> add_summary_table(SummaryTable& table, std::string_view encoding);
// Returns false for a partial summary of release 0.5.0, which omits numbers that are not finite, and deep payloads.
// Requires that add_summary_table has accepted `payload`.
bool has_all_values(const SummaryTable& table, std::string_view payload);

// Returns an event record whose payload is the table's encoding, or an empty string if the table has no events.
std::string make_partial_summary(const SummaryTable& table);

}  // namespace storylog
