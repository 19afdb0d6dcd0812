#include "merger/summary/statistics_encoder.h"

#include <array>
#include <unordered_set>

#include "core/logging.h"
#include "storage/segment/sealed_record.h"
#include "summary/block_events.h"
#include "summary/event_aggregator.h"
#include "summary/partial_summary.h"

namespace storylog {
namespace {

constexpr size_t kMaxColumnCount = 64;  // Of each kind.
constexpr size_t kMaxKindCount = 256;
constexpr std::array<Duration, 4> kCells = {1min, 1h, 24h, 0ns};
constexpr size_t kMaxMemoryBytes = 256 * kMiB;
// A draft is coarsened only between events or children, and is given up if it reaches this size meanwhile.
constexpr size_t kMaxPeakMemoryBytes = 384 * kMiB;
constexpr size_t kEventsPerMemoryCheck = 4096;
// These two are sizes before compression.
constexpr size_t kNegligibleBytes = 16 * kKiB;
constexpr size_t kMaxBytesWithCells = 8 * kMiB;

// Unlike another MemoryLimitError, it would recur in a later attempt.
struct DraftSizeError : MemoryLimitError {
  using MemoryLimitError::MemoryLimitError;
};

SummaryTable create_table(std::vector<std::string> paths, Duration cell) {
  return SummaryTable({std::move(paths), /*groups_by_kind=*/true, /*groups_by_run_id=*/true, cell});
}

size_t count_runs(const SummaryTable& table) {
  std::unordered_set<std::string_view> run_ids;
  for (size_t index = 0; index < table.get_group_count(); ++index) run_ids.insert(table.get_key(index).run_id);
  return run_ids.size();
}

// The statistics of one range while they are collected.
class StatisticsDraft {
 public:
  struct Kind {
    EventAggregator aggregator;
    bool lacks_paths = false;  // Besides those that `aggregator` has refused.
  };

  explicit StatisticsDraft(const MemoryBudget& budget, size_t cell_index = 0)
      : budget_(budget), memory_(std::make_shared<MemoryReservation>(budget)), cell_index_(cell_index) {}

  // Returns null if the draft has too many kinds. `paths` applies only to a new kind.
  Kind* find_or_add_kind(std::string_view name, const std::vector<std::string>& paths = {}) {
    auto kind = kinds_.find(name);
    if (kind == kinds_.end() && kinds_.size() < kMaxKindCount) {
      SummaryTable table = create_table(paths, kCells[cell_index_]);
      table.set_memory_guard([memory = memory_](size_t added_bytes) {
        if (memory->get_size_bytes() + added_bytes > kMaxPeakMemoryBytes)
          throw DraftSizeError("the statistics are too large");
        if (!memory->try_grow(added_bytes)) throw MemoryLimitError("the merger's memory budget is used up");
      });
      kind = kinds_.emplace(name, Kind{EventAggregator(std::move(table), kMaxColumnCount)}).first;
    }
    return kind == kinds_.end() ? nullptr : &kind->second;
  }

  // Returns false if even a draft without cells is too large.
  bool limit_memory() {
    const auto is_too_large = [this] { return sum_tables(&SummaryTable::estimate_memory_bytes) > kMaxMemoryBytes; };
    while (is_too_large() && has_cells()) *this = copy_with_cell(cell_index_ + 1);
    return !is_too_large();
  }

  // Takes the finest cell that is small compared with the events, or that at most doubles the number of groups.
  std::string encode_object(const Extent& pack) {
    const auto get_encoded_bytes = [](const SummaryTable& table) { return encode_summary_table(table).size(); };
    const size_t max_bytes = std::clamp<size_t>(pack.record_bytes / 100, kNegligibleBytes, kMaxBytesWithCells);
    size_t size_bytes = sum_tables(get_encoded_bytes);
    if (size_bytes > max_bytes && has_cells()) {
      const size_t min_group_count = sum_tables(count_runs);
      while (size_bytes > max_bytes && sum_tables(&SummaryTable::get_group_count) > 2 * min_group_count) {
        *this = copy_with_cell(cell_index_ + 1);
        size_bytes = sum_tables(get_encoded_bytes);
      }
    }
    if (size_bytes > std::clamp<size_t>(pack.record_bytes / 2, kNegligibleBytes, kMaxStatisticsBytes))
      return encode_omitted_statistics(pack);
    StatisticsIndex index{.file = pack.file, .cell = kCells[cell_index_], .has_all_values = true};
    std::string sections;
    const auto append_section = [&](const std::string& content) {
      const size_t offset = sections.size();
      sections += seal_bytes(content);
      return ByteRange{offset, sections.size() - offset};
    };
    for (const auto& [name, kind] : kinds_) {
      const SummaryTable& table = kind.aggregator.get_table();
      KindStatistics entry{name, append_section(table.encode_groups()), {}, has_all_paths(kind)};
      for (size_t field_index = 0; field_index < table.get_query().fields.size(); ++field_index)
        entry.columns[table.get_query().fields[field_index]] = append_section(table.encode_column(field_index));
      if (index.kinds.empty() || table.get_first_timestamp() < index.first_timestamp)
        index.first_timestamp = table.get_first_timestamp();
      index.last_timestamp = std::max(index.last_timestamp, table.get_last_timestamp());
      index.kinds.push_back(std::move(entry));
    }
    index.sections_bytes = sections.size();
    return encode_statistics_object(index, sections);
  }

 private:
  static bool has_all_paths(const Kind& kind) { return !kind.lacks_paths && kind.aggregator.has_all_paths(); }
  bool has_cells() const { return cell_index_ + 1 < kCells.size(); }

  size_t sum_tables(const std::function<size_t(const SummaryTable&)>& get_value) const {
    size_t total = 0;
    for (const auto& [name, kind] : kinds_) total += get_value(kind.aggregator.get_table());
    return total;
  }

  StatisticsDraft copy_with_cell(size_t cell_index) const {
    StatisticsDraft copy(budget_, cell_index);
    for (const auto& [name, kind] : kinds_) {
      const SummaryTable& table = kind.aggregator.get_table();
      Kind& target = *copy.find_or_add_kind(name, table.get_query().fields);
      target.lacks_paths = !has_all_paths(kind);
      const Result<void> added = add_summary_table(target.aggregator.get_table(), encode_summary_table(table));
      STORYLOG_CHECK(added.has_value(), "cannot coarsen statistics: {}", added.error());
    }
    return copy;
  }

  MemoryBudget budget_;
  MemoryReservationPointer memory_;
  size_t cell_index_;
  std::map<std::string, Kind, std::less<>> kinds_;
};

// Returns false if the draft cannot take the events.
Result<bool> add_blocks(StatisticsDraft& draft, const EncodedSegment& segment, const BlockRead& read) {
  if (read.is_oversized()) return false;
  std::string bytes;
  for (const ByteRange& range : read.ranges) bytes += get_section(segment.bytes, range);
  StatisticsDraft::Kind* kind = nullptr;
  std::string_view kind_name;
  bool is_too_large = false;
  size_t event_count = 0;
  const auto add_event = [&](const EventView& event, uint32_t rank) {
    if (is_too_large) return;
    if (kind == nullptr || event.kind != kind_name) kind = draft.find_or_add_kind(kind_name = event.kind);
    is_too_large = kind == nullptr;
    if (kind != nullptr) kind->aggregator.add_event(event, rank);
    if (is_too_large || ++event_count % kEventsPerMemoryCheck != 0) return;
    is_too_large = !draft.limit_memory();
    kind = nullptr;
  };
  if (auto visited = visit_block_events(read, bytes, {}, /*needs_payloads=*/true, add_event); !visited)
    return visited.error();
  return !is_too_large && draft.limit_memory();
}

// Adds the kind with the paths whose values every child knows. Returns false if the draft has too many kinds.
bool add_joined_kind(StatisticsDraft& draft, const std::string& name, std::span<const KindStatistics* const> children) {
  std::vector<std::string> paths;
  for (const KindStatistics* child : children) {
    for (const auto& column : child->columns) {
      const std::string& path = column.first;
      const auto knows_path = [&](const KindStatistics* kind) {
        return kind->has_all_paths || kind->columns.contains(path);
      };
      if (std::ranges::count(paths, path) == 0 && std::ranges::all_of(children, knows_path)) paths.push_back(path);
    }
  }
  const bool lacks_paths =
      paths.size() > kMaxColumnCount || !std::ranges::all_of(children, &KindStatistics::has_all_paths);
  paths.resize(std::min(paths.size(), kMaxColumnCount));
  StatisticsDraft::Kind* kind = draft.find_or_add_kind(name, paths);
  if (kind != nullptr) kind->lacks_paths = lacks_paths;
  return kind != nullptr;
}

Result<void> add_child(StatisticsDraft& draft, const StatisticsIndex& index, std::string_view object) {
  const std::string_view content = object.substr(std::min<size_t>(*decode_sections_offset(object), object.size()));
  for (const KindStatistics& kind : index.kinds) {
    SummaryTable& table = draft.find_or_add_kind(kind.kind)->aggregator.get_table();
    const std::optional<SectionList> sections = select_sections(index, table.get_query(), {.kinds = {kind.kind}});
    if (!sections)
      return make_error(ErrorCode::kDataLoss, "the statistics of pack {:016x} are inconsistent", index.file);
    std::string bytes;
    for (const ByteRange& section : *sections) bytes += get_section(content, section);
    if (auto added = add_sections(table, *sections, bytes, {}); !added) return added;
  }
  return {};
}

Result<std::string> derive_object(const Extent& pack, std::span<const EncodedSegment> segments,
                                  const MemoryBudget& budget) {
  StatisticsDraft draft(budget);
  for (const EncodedSegment& segment : segments) {
    for (const BlockRead& read : plan_block_reads(segment.index, {})) {
      const Result<bool> is_added = add_blocks(draft, segment, read);
      if (!is_added) return is_added.error();
      if (!*is_added) return encode_omitted_statistics(pack);
    }
  }
  return draft.encode_object(pack);
}

Result<std::string> join_objects(const Extent& manifest, std::span<const Extent> extents,
                                 std::span<const std::string> children, const MemoryBudget& budget) {
  STORYLOG_CHECK(extents.size() == children.size());
  std::vector<StatisticsIndex> indexes;
  size_t cell_index = 0;
  for (size_t child_index = 0; child_index < children.size(); ++child_index) {
    Result<StatisticsIndex> index = decode_statistics_index(extents[child_index], children[child_index]);
    if (!index) return index.error();
    if (index->is_omitted) return encode_omitted_statistics(manifest);
    cell_index =
        std::max<size_t>(cell_index, std::find(kCells.begin(), kCells.end() - 1, index->cell) - kCells.begin());
    indexes.push_back(std::move(*index));
  }
  std::map<std::string, std::vector<const KindStatistics*>> kinds;
  for (const StatisticsIndex& index : indexes) {
    for (const KindStatistics& kind : index.kinds) kinds[kind.kind].push_back(&kind);
  }
  StatisticsDraft draft(budget, cell_index);
  for (const auto& [name, parts] : kinds) {
    if (!add_joined_kind(draft, name, parts)) return encode_omitted_statistics(manifest);
  }
  for (size_t child_index = 0; child_index < children.size(); ++child_index) {
    const Result<void> added = add_child(draft, indexes[child_index], children[child_index]);
    if (!added) return added.error();
    if (!draft.limit_memory()) return encode_omitted_statistics(manifest);
  }
  return draft.encode_object(manifest);
}

Result<std::string> catch_memory_errors(const Extent& pack, const std::function<Result<std::string>()>& encode_object) {
  try {
    return encode_object();
  } catch (const DraftSizeError&) {
    return encode_omitted_statistics(pack);
  } catch (const MemoryLimitError& error) {
    return Error{ErrorCode::kOverloaded, error.what()};
  }
}

}  // namespace

Result<std::string> encode_pack_statistics(const Extent& pack, std::span<const EncodedSegment> segments,
                                           const MemoryBudget& budget) {
  return catch_memory_errors(pack, [&] { return derive_object(pack, segments, budget); });
}

Result<std::string> encode_manifest_statistics(const Extent& manifest, std::span<const Extent> extents,
                                               std::span<const std::string> children, const MemoryBudget& budget) {
  return catch_memory_errors(manifest, [&] { return join_objects(manifest, extents, children, budget); });
}

std::string encode_omitted_statistics(const Extent& pack) {
  return encode_statistics_object({.file = pack.file, .is_omitted = true}, {});
}

}  // namespace storylog
