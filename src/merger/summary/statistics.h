// The statistics of a permanent pack or a manifest are a derived object beside it: a summary of its events by kind, run
// id and time cell, with a separately readable column for each numeric path. See docs/internals/formats/pack.md.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/units.h"
#include "schema/catalog.h"
#include "summary/summary_table.h"

namespace storylog {

// No object is shorter, so one request can read this much, which usually includes the index.
constexpr size_t kStatisticsPrefixBytes = 4096;
// A scan reads a segment of up to this size with one request, so its statistics are not stored.
constexpr size_t kMaxDerivedPackBytes = 128 * kKiB;
// Of all sections of an object, before compression.
constexpr size_t kMaxStatisticsBytes = 64 * kMiB;

// Each range is that of a sealed section, relative to the end of the index.
struct KindStatistics {
  std::string kind;
  ByteRange groups;
  std::map<std::string, ByteRange> columns;  // By path.
  bool has_all_paths = false;                // No event of the kind has a number at a path without a column.

  STORYLOG_FIELDS((1, kind), (2, groups), (3, columns), (4, has_all_paths))
};

struct StatisticsIndex {
  static constexpr uint8_t kFormatVersion = 1;

  SegmentFileId file;       // Of the pack.
  bool is_omitted = false;  // The statistics would be too large, or the range has a loss. It then has no kinds.
  Duration cell{};          // No group spans a multiple of it. Zero if the groups span the whole range.
  std::vector<KindStatistics> kinds;
  uint64_t sections_bytes = 0;
  Timestamp first_timestamp;  // Of its events. The epoch without any, like the next one.
  Timestamp last_timestamp;
  // It has the values that are not finite, and those of payloads of any depth. Release 0.5.0 skipped both.
  bool has_all_values = false;

  STORYLOG_FIELDS((1, file), (2, is_omitted), (3, cell), (4, kinds), (5, sections_bytes), (6, first_timestamp),
                  (7, last_timestamp), (8, has_all_values))
};

inline bool has_stored_statistics(const Extent& extent) {
  return extent.is_pack() && extent.is_permanent() &&
         (extent.level > 0 || extent.bytes.size_bytes > kMaxDerivedPackBytes);
}

// Returns the offset of the sections, given at least the first kStatisticsPrefixBytes of an object, or kDataLoss.
Result<uint64_t> decode_sections_offset(std::string_view prefix);
// `prefix` extends at least to the sections. Returns kDataLoss if it is damaged, lacks values or belongs to another
// pack.
Result<StatisticsIndex> decode_statistics_index(const Extent& pack, std::string_view prefix);

// The sections that one query needs: for each kind, its groups and then one for each field, which may be empty.
using SectionList = std::vector<ByteRange>;

// Returns nothing if the statistics cannot answer the query for all of their events.
std::optional<SectionList> select_sections(const StatisticsIndex& index, const SummaryQuery& query,
                                           const EventFilter& filter);
// `bytes` is the concatenation of `sections`. Fails like SummaryTable::add_encoding.
Result<void> add_sections(SummaryTable& table, std::span<const ByteRange> sections, std::string_view bytes,
                          const EventFilter& filter);

// Returns a whole object. `sections` are those that `index` lists.
std::string encode_statistics_object(const StatisticsIndex& index, std::string_view sections);

}  // namespace storylog
