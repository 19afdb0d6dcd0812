// An event's kind, run id and payload are functions of one integer, so a history stores only that integer.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "storylog/read.h"

namespace storylog::fault {

// Identifies the call that first sent an event. Zero is no content.
using ContentId = int64_t;

constexpr int64_t kMaxRecorderId = (1 << 23) - 1;
constexpr int kRunCount = 4;  // Per recorder.

constexpr ContentId make_content_id(int64_t recorder_id, int64_t call_index, bool has_supplied_timestamp,
                                    int64_t run_index) {
  return recorder_id << 40 | call_index << 3 | int64_t{has_supplied_timestamp} << 2 | run_index;
}
constexpr int64_t get_recorder_id(ContentId content_id) { return content_id >> 40; }
constexpr int64_t get_call_index(ContentId content_id) { return (content_id & ((int64_t{1} << 40) - 1)) >> 3; }
constexpr bool is_keeper_stamped(ContentId content_id) { return (content_id & 4) == 0; }
// Returns a nonzero number that is equal for contents with equal run ids.
constexpr int64_t get_run_key(ContentId content_id) { return get_recorder_id(content_id) << 2 | (content_id & 3); }

std::string format_run_id(int64_t run_key);
// Returns "crash" for 1% of the contents, "checkpoint" for 19% and "probe" for the rest.
std::string_view get_kind(ContentId content_id);

// Returns the text that begins the payload, and that is the owner of a claim.
std::string format_content_id(ContentId content_id);
// Returns the first formatted id in `text`, or zero.
ContentId parse_content_id(std::string_view text);

struct Content {
  std::string_view kind;
  std::string run_id;
  std::string payload;  // About 1 KB of compressible binary data on average; rarely up to 256 KiB.
};

Content make_content(ContentId content_id);

// Hashes every field but `provisional`. Of a claim's payload, whose nonce callers do not know, it hashes the owner.
uint64_t hash_event(const Event& event);

// Summarizes a sequence of event hashes.
struct Digest {
  int64_t event_count = 0;
  uint64_t set_hash = 0;  // Independent of the order.
  uint64_t sequence_hash = 0;

  void add_event(uint64_t event_hash);
};

}  // namespace storylog::fault
