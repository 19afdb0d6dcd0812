#include "core/event_record.h"

#include <algorithm>
#include <array>

#include "core/format.h"
#include "core/hash.h"
#include "core/names.h"

namespace storylog {
namespace {

Result<void> validate_filter_values(std::string_view field_name, const std::vector<std::string>& values) {
  constexpr size_t kMaxValueCount = 1024;
  if (values.size() > kMaxValueCount) {
    return make_error(ErrorCode::kInvalidArgument, "filter has {} {} values; the limit is {}", values.size(),
                      field_name, kMaxValueCount);
  }
  for (const std::string& value : values) {
    if (auto valid = validate_text_field(field_name, value); !valid) return valid;
  }
  return {};
}

bool matches_values(const std::vector<std::string>& values, std::string_view value) {
  return values.empty() || std::find(values.begin(), values.end(), value) != values.end();
}

}  // namespace

Result<void> validate_event(const EventView& event) {
  if (event.payload.size() > kMaxPayloadBytes) {
    return make_error(ErrorCode::kInvalidArgument, "payload has {} bytes; the limit is {}", event.payload.size(),
                      kMaxPayloadBytes);
  }
  if (event.operation_id.empty()) return Error{ErrorCode::kInvalidArgument, "operation_id is empty"};
  if (auto valid = validate_text_field("operation_id", event.operation_id); !valid) return valid;
  if (auto valid = validate_text_field("kind", event.kind); !valid) return valid;
  return validate_text_field("run_id", event.run_id);
}

bool can_affect_claim(const EventView& event) {
  constexpr size_t kHashEnd = kClaimStepPrefix.size() + 32;
  const std::string_view id = event.operation_id;
  if (is_claim_kind(event.kind)) return true;
  return id.starts_with(kClaimStepPrefix) &&
         id.find_first_not_of("0123456789abcdef", kClaimStepPrefix.size()) == kHashEnd && id[kHashEnd] == '/';
}

void append_event_record(std::string& records, const EventView& event) {
  records.append(view_bytes(get_nanoseconds(event.timestamp)));
  records.append(view_bytes(static_cast<uint32_t>(event.payload.size()) | (event.occurred_at ? kOccurredAtFlag : 0)));
  for (const std::string_view field : {event.operation_id, event.kind, event.run_id}) {
    records.push_back(static_cast<char>(field.size()));
  }
  if (event.occurred_at) records.append(view_bytes(get_nanoseconds(*event.occurred_at)));
  records.append(event.operation_id).append(event.kind).append(event.run_id).append(event.payload);
}

Result<size_t> count_event_records(std::string_view records) {
  size_t record_count = 0;
  for (; !records.empty(); ++record_count) {
    const size_t record_size =
        records.size() < kEventHeaderBytes ? kEventHeaderBytes : decode_record_size(records.data());
    if (record_size > records.size()) {
      return make_error(ErrorCode::kInvalidArgument, "event record {} needs {} bytes, but {} remain", record_count,
                        record_size, records.size());
    }
    records.remove_prefix(record_size);
  }
  return record_count;
}

uint64_t compute_content_checksum(const EventView& event) {
  const std::array field_hashes = {compute_hash64(event.kind), compute_hash64(event.run_id),
                                   compute_hash64(event.payload)};
  return compute_hash64(view_bytes(field_hashes));
}

Result<void> validate_filter(const EventFilter& filter) {
  if (auto valid = validate_filter_values("kind", filter.kinds); !valid) return valid;
  return validate_filter_values("run_id", filter.run_ids);
}

bool matches_filter(const EventFilter& filter, std::string_view kind, std::string_view run_id) {
  return matches_values(filter.kinds, kind) && matches_values(filter.run_ids, run_id);
}

}  // namespace storylog
