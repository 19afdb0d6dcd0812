// A run table says when each (kind, run id) of a range has events. See docs/internals/formats/segment.md.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "core/event_record.h"
#include "core/units.h"

namespace storylog {

// Encoding rounds the times of a span outwards to multiples of this.
constexpr Duration kRunTimeUnit{1 << 20};
// A larger table is not stored.
constexpr size_t kMaxRunTableBytes = kMiB;
// A table is only a shortcut, so a larger one is neither built nor used. The first is the size before compression, and
// the second that of a RunTable.
constexpr size_t kMaxRunTableContentBytes = 16 * kMiB;
constexpr size_t kMaxDecodedRunTableBytes = 256 * kMiB;

// The events with one kind and run id lie in [start, end). The last is within kRunTimeUnit of `end`.
struct RunSpan {
  std::string_view kind;
  std::string_view run_id;
  Timestamp start;
  Timestamp end;

  std::pair<std::string_view, std::string_view> get_key() const { return {kind, run_id}; }
};

struct RunTable {
  std::vector<RunSpan> spans;                        // Their keys are strictly ascending.
  std::vector<std::shared_ptr<const void>> buffers;  // They own the text of a decoded table.

  // Adds the events of `other`.
  void merge_table(const RunTable& other);
};

// The result is never empty.
std::string encode_run_table(const RunTable& table);
// Returns whether the encoded `table`, which is intact or empty, is small enough to be stored and decoded again.
bool can_store_run_table(std::string_view table);
// Returns the spans that match `filter`, kDataLoss if `bytes` is damaged, or kOverloaded if the table is too large.
Result<RunTable> decode_run_table(std::string_view bytes, const EventFilter& filter = {});
// Returns the size of the RunTable that `bytes` encodes. Fails like decode_run_table.
Result<size_t> measure_run_table(std::string_view bytes);
// Returns the encoded union of the spans that match `filter`. An empty string stands for a table that is too large, in
// `tables` too. It needs no memory for decoded spans.
Result<std::string> merge_run_tables(std::span<const std::string> tables, const EventFilter& filter = {},
                                     size_t max_decoded_bytes = kMaxDecodedRunTableBytes);

}  // namespace storylog
