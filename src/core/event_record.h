// The encoding of events in append requests, log entries and read pages: a concatenation of records.
//
//   int64 timestamp | uint32 payload size | uint8 operation id size | uint8 kind size | uint8 run id size
//   operation id | kind | run id | payload
//
// The enclosing frame or file carries the format version and the checksum.
#pragma once

#include <cstdint>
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

constexpr size_t kEventHeaderBytes = 15;

// The timestamp of a record in an append request that asks for a keeper stamp.
constexpr Timestamp kUnstamped = Timestamp::min();

// One event of a known story. Does not own the bytes.
struct EventView {
  Timestamp timestamp;
  std::string_view operation_id;
  std::string_view kind;
  std::string_view run_id;
  std::string_view payload;

  size_t get_record_size() const {
    return kEventHeaderBytes + operation_id.size() + kind.size() + run_id.size() + payload.size();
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

// Requires that a whole record starts at `record`.
inline EventView decode_event_record(const char* record) {
  const std::string_view operation_id(record + kEventHeaderBytes, load_value<uint8_t>(record + 12));
  const std::string_view kind(operation_id.end(), load_value<uint8_t>(record + 13));
  const std::string_view run_id(kind.end(), load_value<uint8_t>(record + 14));
  return {make_timestamp(load_value<int64_t>(record)),
          operation_id,
          kind,
          run_id,
          {run_id.end(), load_value<uint32_t>(record + 8)}};
}

inline bool starts_with_event_record(std::string_view bytes) {
  return bytes.size() >= kEventHeaderBytes && decode_event_record(bytes.data()).get_record_size() <= bytes.size();
}

// Requires that `event` is the result of decode_event_record.
inline std::string_view get_encoded_record(const EventView& event) {
  return {event.operation_id.data() - kEventHeaderBytes, event.get_record_size()};
}

// Iterates over records that count_event_records accepts: for (const EventView event : EventRecords(bytes)).
class EventRecords {
 public:
  struct Iterator {
    const char* record;

    EventView operator*() const { return decode_event_record(record); }
    Iterator& operator++() {
      record += decode_event_record(record).get_record_size();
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

// Hashes kind, run id and payload, to distinguish a retry from a conflict. Stored on disk.
uint64_t compute_content_checksum(const EventView& event);

// Checks the values of `filter` and that each list has at most 1,024 of them.
Result<void> validate_filter(const EventFilter& filter);
inline bool is_empty_filter(const EventFilter& filter) { return filter.kinds.empty() && filter.run_ids.empty(); }
bool matches_filter(const EventFilter& filter, std::string_view kind, std::string_view run_id);

}  // namespace storylog
