// The encoding of events in append requests, log entries and read pages: a concatenation of records.
//
//   int64 timestamp | uint32 payload size | uint8 operation id size | uint8 kind size | uint8 run id size
//   optional int64 occurred_at | operation id | kind | run id | payload
//
// The highest bit of the payload size is set if the record has occurred_at.
// The enclosing frame or file carries the format version and the checksum.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "core/bytes.h"
#include "storylog/event.h"

namespace storylog {

// The kinds of a claim's events. See schema/claim_event.h.
constexpr std::string_view kClaimKind = "claim";
constexpr std::string_view kClaimRenewalKind = "claim-renewal";
inline bool is_claim_kind(std::string_view kind) { return kind == kClaimKind || kind == kClaimRenewalKind; }
// The id of each later event of a claim is this prefix, 32 hexadecimal digits, a slash and a number.
constexpr std::string_view kClaimStepPrefix = "claim/";

constexpr size_t kEventHeaderBytes = 15;  // Without occurred_at.
constexpr uint32_t kOccurredAtFlag = uint32_t{1} << 31;

// The timestamp of a record in an append request that asks for a keeper stamp.
constexpr Timestamp kUnstamped = Timestamp::min();

// One event of a known story. Does not own the bytes.
struct EventView {
  Timestamp timestamp;
  std::string_view operation_id;
  std::string_view kind;
  std::string_view run_id;
  std::string_view payload;
  std::optional<Timestamp> occurred_at;

  size_t get_header_size() const { return kEventHeaderBytes + (occurred_at ? sizeof(Timestamp) : 0); }
  size_t get_record_size() const {
    return get_header_size() + operation_id.size() + kind.size() + run_id.size() + payload.size();
  }
  bool operator==(const EventView&) const = default;
};

// Checks the size limits and that the text fields are UTF-8.
Result<void> validate_event(const EventView& event);

// Returns whether `event` has the kind of a claim's event, or an id that a claim's next event may need.
bool can_affect_claim(const EventView& event);

// Requires that the field sizes are within their limits.
void append_event_record(std::string& records, const EventView& event);

// Returns the number of records, or kInvalidArgument if the last is truncated. Safe on untrusted input.
Result<size_t> count_event_records(std::string_view records);

// Requires that kEventHeaderBytes bytes are readable at `record`.
inline size_t decode_record_size(const char* record) {
  const auto size_field = load_value<uint32_t>(record + 8);
  return kEventHeaderBytes + ((size_field & kOccurredAtFlag) != 0 ? sizeof(Timestamp) : 0) +
         load_value<uint8_t>(record + 12) + load_value<uint8_t>(record + 13) + load_value<uint8_t>(record + 14) +
         (size_field & ~kOccurredAtFlag);
}

// Requires that a whole record starts at `record`.
inline EventView decode_event_record(const char* record) {
  const auto size_field = load_value<uint32_t>(record + 8);
  EventView event{make_timestamp(load_value<int64_t>(record))};
  if ((size_field & kOccurredAtFlag) != 0)
    event.occurred_at = make_timestamp(load_value<int64_t>(record + kEventHeaderBytes));
  event.operation_id = {record + event.get_header_size(), load_value<uint8_t>(record + 12)};
  event.kind = {event.operation_id.end(), load_value<uint8_t>(record + 13)};
  event.run_id = {event.kind.end(), load_value<uint8_t>(record + 14)};
  event.payload = {event.run_id.end(), size_field & ~kOccurredAtFlag};
  return event;
}

inline bool starts_with_event_record(std::string_view bytes) {
  return bytes.size() >= kEventHeaderBytes && decode_record_size(bytes.data()) <= bytes.size();
}

// Requires that `event` is the result of decode_event_record.
inline std::string_view get_encoded_record(const EventView& event) {
  return {event.operation_id.data() - event.get_header_size(), event.get_record_size()};
}

// Iterates over records that count_event_records accepts: for (const EventView event : EventRecords(bytes)).
class EventRecords {
 public:
  struct Iterator {
    const char* record;

    EventView operator*() const { return decode_event_record(record); }
    Iterator& operator++() {
      record += decode_record_size(record);
      return *this;
    }
    bool operator==(const Iterator&) const = default;
  };

  explicit EventRecords(std::string_view records) : records_(records) {}
  Iterator begin() const { return {records_.begin()}; }
  Iterator end() const { return {records_.end()}; }

 private:
  std::string_view records_;
};

// Hashes kind, run id and payload, to distinguish a retry from a conflict. Stored on disk. It excludes
// occurred_at, which differs when a restarted process repeats an append.
uint64_t compute_content_checksum(const EventView& event);

// Checks the values of `filter` and that each list has at most 1,024 of them.
Result<void> validate_filter(const EventFilter& filter);
inline bool is_empty_filter(const EventFilter& filter) { return filter.kinds.empty() && filter.run_ids.empty(); }
bool matches_filter(const EventFilter& filter, std::string_view kind, std::string_view run_id);

}  // namespace storylog
