#include "storage/segment/segment_writer.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>
#include <map>
#include <set>

#include "core/hash.h"
#include "core/logging.h"
#include "core/story_position.h"
#include "core/units.h"
#include "storage/segment/block_codec.h"
#include "storage/segment/header_prefetch.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_reader.h"

namespace storylog {
namespace {

// All three count event record bytes.
constexpr size_t kRowGroupBytes = 4 * kMiB;
constexpr size_t kBlockBytes = 128 * kKiB;
constexpr size_t kMinBlockBytes = 16 * kKiB;  // Kinds with less than this in a row group share blocks.
// A smaller segment is always fetched whole, so a stored run table would save no request.
constexpr size_t kMinBytesForRunTable = 8 * kKiB;

// A smaller segment takes few requests anyway.
constexpr size_t kMinBytesForRegions = kMiB;
constexpr size_t kRareKindDivisor = 20;

using EventPointers = std::span<const EventView* const>;

// Events with equal timestamps stay together, so that a timestamp delimits each row group.
size_t count_row_group_events(std::span<const EventView> events) {
  size_t count = 0;
  for (size_t size_bytes = 0; count < events.size(); size_bytes += events[count++].get_record_size()) {
    if (size_bytes >= kRowGroupBytes && events[count].timestamp != events[count - 1].timestamp) break;
  }
  return count;
}

bool starts_with_large_kind(EventPointers events) {
  size_t size_bytes = 0;
  for (const EventView* event : events) {
    if (size_bytes >= kMinBlockBytes || event->kind != events.front()->kind) break;
    size_bytes += event->get_record_size();
  }
  return size_bytes >= kMinBlockBytes;
}

size_t count_block_events(EventPointers events) {
  size_t count = 1;
  for (size_t size_bytes = events.front()->get_record_size(); count < events.size() && size_bytes < kBlockBytes;
       size_bytes += events[count++]->get_record_size()) {
    const bool starts_kind = events[count]->kind != events[count - 1]->kind;
    if (starts_kind && (size_bytes >= kMinBlockBytes || starts_with_large_kind(events.subspan(count)))) break;
  }
  return count;
}

// Stable. Sorting the groups instead of the events compares few strings. Adds each group to `runs`.
std::vector<const EventView*> sort_by_kind_and_run_id(std::span<const EventView> events, RunTable& runs) {
  using GroupKey = std::pair<std::string_view, std::string_view>;
  const auto hash_key = [](const GroupKey& key) { return compute_hash64(key.first, compute_hash64(key.second)); };
  boost::unordered_flat_map<GroupKey, size_t, decltype(hash_key)> group_indexes;
  std::vector<size_t> event_groups;
  event_groups.reserve(events.size());
  for (size_t index = 0; index < events.size(); ++index) {
    prefetch_later_header(events, index);
    const GroupKey key(events[index].kind, events[index].run_id);
    event_groups.push_back(group_indexes.try_emplace(key, group_indexes.size()).first->second);
  }
  std::vector<std::pair<GroupKey, size_t>> groups(group_indexes.begin(), group_indexes.end());
  std::ranges::sort(groups);

  std::vector<size_t> next_indexes(groups.size());
  for (const size_t group : event_groups) ++next_indexes[group];
  size_t start_index = 0;
  for (const auto& [key, group] : groups) start_index += std::exchange(next_indexes[group], start_index);
  std::vector<const EventView*> sorted_events(events.size());
  for (size_t index = 0; index < events.size(); ++index)
    sorted_events[next_indexes[event_groups[index]]++] = &events[index];
  runs.spans.reserve(groups.size());
  start_index = 0;
  for (const auto& [key, group] : groups) {
    const Timestamp start = sorted_events[std::exchange(start_index, next_indexes[group])]->timestamp;
    runs.spans.push_back({key.first, key.second, start, sorted_events[start_index - 1]->timestamp + 1ns});
  }
  return sorted_events;
}

std::vector<SegmentBlock> append_row_group(std::string& segment, std::span<const EventView> events,
                                           RunTable& segment_runs) {
  RunTable runs;
  const std::vector<const EventView*> sorted_events = sort_by_kind_and_run_id(events, runs);
  segment_runs.merge_table(runs);
  std::vector<SegmentBlock> blocks;
  for (EventPointers remaining = sorted_events; !remaining.empty();) {
    blocks.push_back(append_block(segment, remaining.first(count_block_events(remaining))));
    remaining = remaining.subspan(blocks.back().event_count);
  }
  return blocks;
}

// Extrapolates from the first row group, with a margin for the index and for other compression ratios.
size_t estimate_segment_size(size_t first_row_group_bytes, std::span<const EventView> later_events) {
  size_t record_bytes = 0;
  for (const EventView& event : later_events) record_bytes += event.get_record_size();
  const size_t later_bytes = record_bytes * std::min(first_row_group_bytes, kRowGroupBytes) / kRowGroupBytes;
  return (first_row_group_bytes + later_bytes) / 8 * 9;
}

ByteRange append_section(std::string& segment, std::string_view bytes) {
  segment.append(bytes);
  return {segment.size() - bytes.size(), bytes.size()};
}

// Appends `range` of `source` to `target`, and returns its new position.
ByteRange copy_section(std::string& target, std::string_view source, ByteRange range) {
  return append_section(target, source.substr(range.offset, range.size_bytes));
}

// Returns the kinds that are the first of blocks with under a twentieth of the segments' bytes.
std::set<std::string_view> find_rare_kinds(std::span<const EncodedSegment> segments, size_t size_bytes) {
  std::map<std::string_view, size_t> bytes_by_kind;
  for (const EncodedSegment& segment : segments) {
    for (const RowGroup& row_group : segment.index.row_groups) {
      for (const SegmentBlock& block : row_group.blocks) bytes_by_kind[block.kinds.min] += block.bytes.size_bytes;
    }
  }
  std::set<std::string_view> kinds;
  for (const auto& [kind, kind_bytes] : bytes_by_kind) {
    if (kind_bytes < size_bytes / kRareKindDivisor) kinds.insert(kind);
  }
  return kinds;
}

void append_run_table(EncodedSegment& segment, const Result<std::string>& table) {
  if (table && can_store_run_table(*table)) segment.index.run_table = append_section(segment.bytes, *table);
}

void append_index(EncodedSegment& segment) {
  segment.index_size_bytes = append_section(segment.bytes, seal_record(segment.index)).size_bytes;
}

}  // namespace

EncodedSegment encode_segment(StoryId story, Timestamp start, Timestamp end, std::span<const EventView> events,
                              std::string_view id_section) {
  STORYLOG_CHECK(events.empty() || (start <= events.front().timestamp && events.back().timestamp < end));
  for (size_t index = 1; index < events.size(); ++index) STORYLOG_CHECK(is_before(events[index - 1], events[index]));

  EncodedSegment segment{.index = {story, start, end, events.empty() ? end : events.front().timestamp}};
  RunTable runs;
  while (!events.empty()) {
    const std::span<const EventView> row_group_events = events.first(count_row_group_events(events));
    events = events.subspan(row_group_events.size());
    segment.index.row_groups.push_back(
        {events.empty() ? end : events.front().timestamp, append_row_group(segment.bytes, row_group_events, runs)});
    if (segment.index.row_groups.size() == 1)
      segment.bytes.reserve(estimate_segment_size(segment.bytes.size(), events) + id_section.size());
  }
  if (!id_section.empty()) {
    segment.index.id_sections.push_back(
        {start, end, append_section(segment.bytes, id_section), compute_hash64(id_section)});
  }
  if (segment.bytes.size() >= kMinBytesForRunTable) append_run_table(segment, encode_run_table(runs));
  append_index(segment);
  return segment;
}

std::string IncrementalSegmentEncoder::encode_blocks(std::span<const EventView> events, std::string_view id_section) {
  if (events.empty()) return {};
  STORYLOG_CHECK(blocks_.empty() || (last_position_ < get_position_before(events.front()) &&
                                     last_position_.timestamp == events.front().timestamp));
  STORYLOG_CHECK(events.front().timestamp == events.back().timestamp);
  for (size_t index = 1; index < events.size(); ++index) STORYLOG_CHECK(is_before(events[index - 1], events[index]));
  last_position_ = get_position_before(events.back());
  std::string bytes;
  RunTable runs;
  for (SegmentBlock& block : append_row_group(bytes, events, runs)) {
    block.bytes.offset += block_bytes_;
    blocks_.push_back(std::move(block));
  }
  block_bytes_ += bytes.size();
  id_section_ += id_section;
  return bytes;
}

EncodedSegment IncrementalSegmentEncoder::finish_segment(StoryId story, Timestamp start, Timestamp end) && {
  STORYLOG_CHECK(start <= last_position_.timestamp && last_position_.timestamp < end);
  EncodedSegment segment{.bytes = std::move(id_section_), .index = {story, start, end, last_position_.timestamp}};
  segment.index.row_groups.push_back({end, std::move(blocks_)});
  if (!segment.bytes.empty())
    segment.index.id_sections.push_back(
        {start, end, {block_bytes_, segment.bytes.size()}, compute_hash64(segment.bytes)});
  append_index(segment);
  return segment;
}

EncodedSegment concatenate_segments(std::span<const EncodedSegment> segments) {
  const SegmentIndex& first = segments.front().index;
  EncodedSegment result{.index = {first.story, first.start, first.start}};
  size_t size_bytes = 0;
  for (const EncodedSegment& segment : segments) size_bytes += segment.bytes.size();
  result.bytes.reserve(size_bytes);

  for (const EncodedSegment& segment : segments) {
    STORYLOG_CHECK(segment.index.story == first.story && segment.index.start == result.index.end);
    result.index.end = segment.index.end;
    if (result.index.row_groups.empty()) result.index.empty_through = segment.index.empty_through;
    std::ranges::copy(segment.index.row_groups, std::back_inserter(result.index.row_groups));
  }
  // The blocks of rare kinds form a second region, so that a read of one is not scattered over the whole segment.
  // Only kinds with few events in a row group share a block.
  const bool has_regions = size_bytes >= kMinBytesForRegions;
  const std::set<std::string_view> rare_kinds = find_rare_kinds(segments, size_bytes);
  for (const bool is_rare_region : {false, true}) {
    auto row_group = result.index.row_groups.begin();
    for (const EncodedSegment& segment : segments) {
      for (const auto end = row_group + std::ssize(segment.index.row_groups); row_group != end; ++row_group) {
        for (SegmentBlock& block : row_group->blocks) {
          const bool is_rare =
              has_regions && (block.kinds.min != block.kinds.max || rare_kinds.contains(block.kinds.min));
          if (is_rare == is_rare_region) block.bytes = copy_section(result.bytes, segment.bytes, block.bytes);
        }
      }
    }
  }
  // The id sections come last, so that they separate no blocks.
  for (const EncodedSegment& segment : segments) {
    for (IdSection section : segment.index.id_sections) {
      section.bytes = copy_section(result.bytes, segment.bytes, section.bytes);
      result.index.id_sections.push_back(section);
    }
  }
  if (result.bytes.size() >= kMinBytesForRunTable) append_run_table(result, read_run_table(segments));
  append_index(result);
  return result;
}

}  // namespace storylog
