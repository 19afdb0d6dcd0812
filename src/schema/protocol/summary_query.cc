#include "schema/protocol/summary_query.h"

#include <algorithm>

#include "core/format.h"
#include "core/names.h"
#include "json/payload_scanner.h"

namespace storylog {
namespace {

constexpr size_t kMaxFieldCount = 32;

}  // namespace

Result<void> validate_field_paths(const std::vector<std::string>& fields) {
  if (fields.size() > kMaxFieldCount)
    return make_error(ErrorCode::kInvalidArgument, "fields has {} paths; the limit is {}", fields.size(),
                      kMaxFieldCount);
  for (const std::string& path : fields) {
    if (path.empty() || path.size() > kMaxMemberPathBytes) {
      return make_error(ErrorCode::kInvalidArgument, "a path in fields has {} bytes, but must have 1 to {}",
                        path.size(), kMaxMemberPathBytes);
    }
    if (!is_valid_utf8(path)) return Error{ErrorCode::kInvalidArgument, "a path in fields is not UTF-8"};
    if (std::ranges::count(fields, path) > 1)
      return make_error(ErrorCode::kInvalidArgument, "fields has the path {:?} more than once", path);
  }
  return {};
}

Result<void> validate_summary_query(const SummaryQuery& query) {
  if (query.bucket < Duration()) return make_error(ErrorCode::kInvalidArgument, "bucket={} is negative", query.bucket);
  return validate_field_paths(query.fields);
}

}  // namespace storylog
