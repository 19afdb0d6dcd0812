// Plans and decodes reads of a segment. Performs no I/O. Damaged input is kDataLoss.
#pragma once

#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/story_position.h"
#include "core/time_set.h"
#include "core/units.h"
#include "schema/protocol/event_selection.h"
#include "storage/segment/run_table.h"
#include "storage/segment/segment_index.h"

namespace storylog {

// Where the events that a query needs can be.
struct ReadTargets {
  TimeSet times;  // For any kind and run id.
  RunTable runs;
};

// Returns the targets that contain the last event of each of `runs`.
ReadTargets make_latest_targets(RunTable runs);

// Selects the events in [start, end) that match `filter`. Of those, it omits some that are outside `selection` or
// `targets`.
struct SegmentQuery {
  StoryPosition start;
  Timestamp end = Timestamp::max();
  EventFilter filter;
  EventSelection selection;
  std::shared_ptr<const ReadTargets> targets;  // Null if the events can be anywhere.
};

// The largest read that is decoded at once.
constexpr size_t kMaxReadRecordBytes = 8 * kMiB;

// The blocks that may hold a query's events, from the previous read's end up to `end`.
struct BlockRead {
  Timestamp end;
  std::vector<SegmentBlock> blocks;
  std::vector<ByteRange> ranges;  // Of the blocks, with adjacent ones joined.
  size_t record_bytes = 0;        // Bounds the size of the decoded events.
  Timestamp start;                // No event of the blocks is earlier.

  // A row group never separates equal timestamps, so it can have any size. Such a read needs a WindowDecoder.
  bool is_oversized() const { return record_bytes > kMaxReadRecordBytes; }
};

// A range beyond the end yields fewer bytes, which then fail their checksum.
std::string_view get_section(std::string_view bytes, ByteRange range);

// Converts `ranges` from offsets in the segment or manifest at `extent` to offsets in its file. Every range that this
// header plans is of the first kind, so a reader converts them only when it reads.
std::vector<ByteRange> convert_to_file_ranges(const Extent& extent, std::vector<ByteRange> ranges);

// Returns the range of the index within the segment at `extent`.
ByteRange get_index_range(const Extent& extent);

// `tail` is any suffix of the segment that includes its index. Also verifies that the index describes `story` and the
// time range of `extent`, and that its sizes are possible.
Result<SegmentIndex> decode_segment_index(std::string_view tail, StoryId story, const Extent& extent);

// Verifies the index and the blocks of the whole segment `bytes`. Its other sections are derived from those.
Result<SegmentIndex> verify_segment_events(std::string_view bytes, StoryId story, const Extent& extent);
// Verifies every checksum of the whole segment `bytes`.
Result<EncodedSegment> verify_segment(std::string bytes, StoryId story, const Extent& extent);

// Returns at least one read, each of a few MiB of events unless it is oversized. The last ends at min(index.end,
// query.end).
std::vector<BlockRead> plan_block_reads(const SegmentIndex& index, const SegmentQuery& query);
// Replaces each oversized read by parts that all have its time range, and whose events are in no order across parts.
std::vector<BlockRead> split_oversized_reads(std::vector<BlockRead> reads);
// Returns whether plan_run_reads can save enough of `reads` to pay for fetching the segment's run table.
bool should_read_run_table(const SegmentIndex& index, const SegmentQuery& query, std::span<const BlockRead> reads);
// Like plan_block_reads, without the blocks in which the segment's `run_table` rules out the filter's runs.
Result<std::vector<BlockRead>> plan_run_reads(const SegmentIndex& index, const SegmentQuery& query,
                                              std::string_view run_table);

// Verifies the checksums of the blocks. `bytes` is the concatenation of read.ranges.
Result<void> verify_block_read(const BlockRead& read, std::string_view bytes);

// Returns the selected events as event records in story order. `bytes` is the concatenation of read.ranges.
// Fails if `read` is oversized.
Result<std::string> decode_block_read(const BlockRead& read, std::string_view bytes, const SegmentQuery& query);

// Returns the encoded run table of the read's events below `end`. It decompresses no payloads.
Result<std::string> derive_run_table(const BlockRead& read, std::string_view bytes, Timestamp end);
// Returns the encoded run table of whole segments, or an empty string if it is too large.
Result<std::string> read_run_table(std::span<const EncodedSegment> segments);

}  // namespace storylog
