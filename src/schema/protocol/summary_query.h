#pragma once

#include <string>
#include <vector>

#include "core/fields.h"
#include "storylog/result.h"
#include "storylog/time_types.h"

namespace storylog {

// How a summary groups the events of one story, and which members of their payloads it aggregates.
struct SummaryQuery {
  std::vector<std::string> fields;
  bool groups_by_kind = false;
  bool groups_by_run_id = false;
  Duration bucket{};  // Zero if it does not group by time.

  STORYLOG_FIELDS((1, fields), (2, groups_by_kind), (3, groups_by_run_id), (4, bucket))
};

// Accepts at most 32 distinct paths, each of 1 to 256 bytes of UTF-8.
Result<void> validate_field_paths(const std::vector<std::string>& fields);
Result<void> validate_summary_query(const SummaryQuery& query);

}  // namespace storylog
