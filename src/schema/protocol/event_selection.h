#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "core/fields.h"
#include "storylog/result.h"

namespace storylog {

enum class SelectionMode : uint8_t { kAll, kLast, kLatest, kOperationIds };

// Which of a range's matching events a replay returns. The client applies it. A server may omit any event from a page
// that the selection would not return for the request's range, and may also ignore it.
struct EventSelection {
  SelectionMode mode = SelectionMode::kAll;
  uint64_t last_count = 0;
  std::vector<std::string> operation_ids;  // Ascending.

  bool admits_id(std::string_view operation_id) const {
    return mode != SelectionMode::kOperationIds ||
           std::binary_search(operation_ids.begin(), operation_ids.end(), operation_id);
  }

  STORYLOG_FIELDS((1, mode), (2, last_count), (3, operation_ids))
};

Result<void> validate_selection(const EventSelection& selection);

}  // namespace storylog
