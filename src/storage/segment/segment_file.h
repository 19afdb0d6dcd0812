// A segment file holds segments or manifests of any number of stories, then a sealed SegmentFileTable, then the
// table's size as a uint64. Files on mergers and archive objects have this one format.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "core/fields.h"
#include "schema/catalog.h"
#include "schema/protocol/story.h"
#include "storage/segment/segment_index.h"
#include "storage/segment/stored_prefix.h"

namespace storylog {

struct SegmentFileEntry {
  StoryId story;
  Extent extent;
  // If the segment is a copy, the file of its first source. It can be published only in place of that source.
  SegmentFileId source_file;

  STORYLOG_FIELDS((1, story), (2, extent), (3, source_file))
};

// The events of `story` below `expired_through` have expired, so a file's segments may reuse their operation ids.
struct IdExpiry {
  StoryId story;
  Timestamp expired_through;

  STORYLOG_FIELDS((1, story), (2, expired_through))
};

struct SegmentFileTable {
  static constexpr uint8_t kFormatVersion = 1;

  SegmentFileId file;
  std::vector<DiskId> holders;  // Empty in the archive.
  Timestamp merged_at;          // When the oldest of the segments left the keepers.
  uint32_t compaction_count = 0;
  uint64_t content_size_bytes = 0;  // Of everything before the table.
  uint64_t content_checksum = 0;
  std::vector<SegmentFileEntry> entries;
  std::vector<StoryDescriptor> stories;     // Of the segments, unless those come from a file of version 0.1.0.
  std::vector<IdExpiry> id_expiries;        // Only for segments of version 0.4.0, whose extents lack the id floor.
  std::vector<TimeRange> abandoned_ranges;  // Of a pack: those of the CatalogRecord from which it was planned.

  STORYLOG_FIELDS((1, file), (2, holders), (3, merged_at), (4, compaction_count), (5, content_size_bytes),
                  (6, content_checksum), (7, entries), (8, stories), (9, id_expiries), (10, abandoned_ranges))
};

// A segment whose blocks may be on the disk.
struct StreamedSegment {
  StoredPrefixPointer prefix;  // If null, `rest` is the whole segment.
  EncodedSegment rest;         // Its bytes follow the prefix, and have at least all sections other than blocks.
};

// The content of a file whose id and holders are not chosen yet.
struct SegmentFileDraft {
  std::string content;
  SegmentFileTable table;
  StoredPrefixPointer prefix;  // If set, it precedes `content`.

  uint64_t get_prefix_bytes() const { return prefix ? prefix->get_size_bytes() : 0; }
  void add_segment(const EncodedSegment& segment, SegmentFileId source_file = {});
  // Requires an empty draft.
  void add_streamed_segment(const StreamedSegment& segment, SegmentFileId source_file = {});
  void add_manifest(const Manifest& manifest);
  // Records the size and checksum of the content. Call it after the last addition.
  void finish_content();
};

// Gives `copy` the loss and the highest id floor of its `sources`. Requires that they have its range, and that all or
// none of them are lost.
void inherit_source_state(Extent& copy, std::span<const Extent> sources);

std::set<StoryId> list_stories(std::span<const SegmentFileEntry> entries);

// Raises the times in `expiries` to those of table.id_expiries.
void merge_id_expiries(const SegmentFileTable& table, std::map<StoryId, Timestamp>& expiries);

// Sets the id and holders of `table` and of its extents.
void assign_location(SegmentFileTable& table, SegmentFileId file, const std::vector<DiskId>& holders);

// Returns the bytes that follow the content.
std::string encode_file_trailer(const SegmentFileTable& table);

// Returns exactly the requested bytes of a file.
using ByteRangeReader = std::function<Result<std::string>(ByteRange)>;

// Returns the concatenation of `ranges`.
Result<std::string> read_byte_ranges(std::span<const ByteRange> ranges, const ByteRangeReader& read);

// Both return kDataLoss if the file is damaged, truncated, or not the one that `file` names.
Result<SegmentFileTable> read_file_table(SegmentFileId file, uint64_t file_size_bytes, const ByteRangeReader& read);
Result<void> verify_file_content(const SegmentFileTable& table, const ByteRangeReader& read);

// The name is the id as 16 hexadecimal digits, followed by ".segments". Parsing any other name yields zero.
std::string format_segment_file_name(SegmentFileId file);
SegmentFileId parse_segment_file_name(std::string_view name);

}  // namespace storylog
