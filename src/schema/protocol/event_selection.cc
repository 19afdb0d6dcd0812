#include "schema/protocol/event_selection.h"

#include "core/event_record.h"
#include "core/format.h"

namespace storylog {
namespace {

constexpr uint64_t kMaxLastCount = 1'000'000;
constexpr size_t kMaxOperationIdCount = 10'000;

}  // namespace

Result<void> validate_selection(const EventSelection& selection) {
  if (selection.mode == SelectionMode::kLast && (selection.last_count == 0 || selection.last_count > kMaxLastCount)) {
    return make_error(ErrorCode::kInvalidArgument, "last={} must be between 1 and {}", selection.last_count,
                      kMaxLastCount);
  }
  if (selection.operation_ids.size() > kMaxOperationIdCount) {
    return make_error(ErrorCode::kInvalidArgument, "operation_ids has {} values; the limit is {}",
                      selection.operation_ids.size(), kMaxOperationIdCount);
  }
  for (const std::string& operation_id : selection.operation_ids) {
    if (auto valid = validate_event({.operation_id = operation_id}); !valid) return valid;
  }
  return {};
}

}  // namespace storylog
