#include "merger/read/extent_scan.h"

#include <map>

#include "core/coverage.h"
#include "core/resource_share.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/run_table.h"

namespace storylog {
namespace {

constexpr size_t kRoundExtentCount = 32;
// A scan fetches such a segment with one request, which its table would also take.
constexpr uint64_t kMaxScannedSegmentBytes = 16 * kKiB;
// About half a million runs with short ids.
constexpr size_t kMaxPlanRunTableBytes = 32 * kMiB;
// While a plan is built, each run can also be a range in two TimeSets.
constexpr size_t kPlanSizeFactor = 4;

struct MergedTables {
  size_t table_count = 0;
  std::string table;
};

// Merges tables[0] with as many of the next ones as `memory` can grow for. Counts only the latter.
Result<MergedTables> merge_leading_tables(std::span<const std::string> tables, const EventFilter& filter,
                                          MemoryReservation& memory) {
  for (size_t table_count = tables.size() - 1; table_count > 0; table_count /= 2) {
    const size_t max_bytes = std::min(kMaxPlanRunTableBytes, memory.get_max_size_bytes() / kPlanSizeFactor);
    Result<std::string> table = merge_run_tables(tables.first(1 + table_count), filter, max_bytes);
    if (!table) return table.error();
    if (table->empty()) continue;
    const Result<size_t> decoded_bytes = measure_run_table(*table);
    if (!decoded_bytes) return decoded_bytes.error();
    if (memory.try_grow(compute_free_amount(kPlanSizeFactor * *decoded_bytes, memory.get_size_bytes())))
      return MergedTables{table_count, std::move(*table)};
  }
  return MergedTables();
}

// Visits the extents in rounds, earliest first. A manifest whose run table does not suffice is replaced by its extents.
class ExtentScanner : public std::enable_shared_from_this<ExtentScanner> {
 public:
  ExtentScanner(Tiers& tiers, JobOwner owner, const ReadTierRequest& request, const CatalogRecord& record,
                Freshness freshness, MonotonicTime deadline, Timestamp readable_from, Callback<ExtentScan> callback)
      : tiers_(tiers),
        owner_(std::move(owner)),
        request_(request),
        freshness_(freshness),
        deadline_(deadline),
        readable_from_(readable_from),
        callback_(std::move(callback)),
        extent_scan_{.end = std::min(request.end, record.merged_through),
                     .run_table = encode_run_table({}),
                     .memory = std::make_shared<MemoryReservation>(tiers.memory)} {
    add_extents(record.extents);
  }

  void start_round() {
    const bool is_over_budget =
        tiers_.get_monotonic_time() >= deadline_ || extent_scan_.run_table.size() > kMaxRunTableBytes;
    if (pending_extents_.empty() || (is_over_budget && pending_extents_.begin()->first > request_.position.timestamp))
      return finish_extent_scan();
    std::vector<Extent> extents;
    while (!pending_extents_.empty() && extents.size() < kRoundExtentCount) {
      extents.push_back(pending_extents_.extract(pending_extents_.begin()).mapped());
    }
    const auto self = shared_from_this();
    run_operations(
        tiers_.runtime, extents.size(), extents.size(),
        [self, extents](size_t index, const Callback<void>& on_done) { self->visit_extent(extents[index], on_done); },
        [self](const Result<void>& visited) { visited ? self->finish_round() : self->callback_(visited.error()); });
  }

 private:
  struct LoadedTable {
    TimeRange range;
    std::string table;
    MemoryReservationPointer memory;
  };

  bool selects_latest() const { return request_.selection.mode == SelectionMode::kLatest; }
  // Otherwise the scan itself reads the tables of the segments that it reaches.
  bool needs_segment_table(const Extent& extent) const {
    if (extent.bytes.size_bytes <= kMaxScannedSegmentBytes) return false;
    return selects_latest() || (request_.selection.mode == SelectionMode::kLast && !request_.filter.run_ids.empty() &&
                                extent.end <= extent_scan_.end);
  }
  bool uses_run_tables() const {
    return selects_latest() ||
           (!is_empty_filter(request_.filter) && request_.selection.mode != SelectionMode::kOperationIds);
  }

  bool must_visit(const Extent& extent) const {
    if (extent.level > 0 && !extent.excludes_loss) return true;
    return extent.end > readable_from_ && (needs_segment_table(extent) || (extent.level > 0 && uses_run_tables()));
  }

  void add_extents(std::span<const Extent> extents) {
    for (const Extent& extent : extents) {
      const Timestamp start = std::max(extent.start, request_.position.timestamp);
      if (start >= std::min(extent.end, extent_scan_.end)) continue;
      if (extent.is_lost) extent_scan_.reported_times.add_range(start, start + 1ns);
      if (request_.tier && (request_.tier == Tier::kArchive) != extent.is_archived()) {
        extent_scan_.reported_times.add_range(start, extent.end);
      } else if (must_visit(extent)) {
        pending_extents_.emplace(extent.start, extent);
      } else {
        extent_scan_.unlisted_times.add_range(start, extent.end);
      }
    }
  }

  void visit_extent(const Extent& extent, const Callback<void>& on_done) {
    const auto self = shared_from_this();
    if (extent.level > 0) {
      return tiers_.locator.load_manifest(
          request_.story, extent, [=](const Result<SegmentLocator::ManifestPointer>& manifest) {
            if (manifest) self->add_manifest(extent, **manifest);
            on_done(manifest ? Result<void>() : self->handle_failure(extent, manifest.error()));
          });
    }
    tiers_.run_tables.load_table(request_.story, extent, extent_scan_.end, [=](const Result<std::string>& table) {
      if (table) self->add_table(extent, *table);
      on_done(table ? Result<void>() : self->handle_failure(extent, table.error()));
    });
  }

  // A manifest with a run table has no lost extent.
  void add_manifest(const Extent& extent, const Manifest& manifest) {
    if (manifest.run_table.empty() || (selects_latest() && extent.end > extent_scan_.end)) {
      if (selects_latest() || (request_.selection.mode != SelectionMode::kAll && !extent.excludes_loss))
        return add_extents(manifest.extents);
    } else if (uses_run_tables()) {
      extent_scan_.listed_manifests.push_back(extent);
      return add_table(extent, manifest.run_table);
    }
    extent_scan_.unlisted_times.add_range(extent.start, extent.end);
  }

  void add_table(const Extent& extent, const std::string& table) {
    auto memory = std::make_shared<MemoryReservation>(tiers_.memory);
    if (table.empty() || !memory->try_grow(table.size()))
      return extent_scan_.unlisted_times.add_range(extent.start, extent.end);
    loaded_tables_.emplace(extent.start, LoadedTable{{extent.start, extent.end}, table, std::move(memory)});
  }

  Result<void> handle_failure(const Extent& extent, const Error& error) {
    if (error.code != ErrorCode::kDataLoss || freshness_ == Freshness::kCached) return error;
    extent_scan_.unlisted_times.add_range(extent.start, extent.end);
    if (extent.level > 0) extent_scan_.reported_times.add_range(extent.start, extent.end);
    return {};
  }

  void finish_round() {
    // The scan may end at the first pending extent, and a later table would then hide the latest events before it.
    std::vector<LoadedTable> loaded;
    while (!loaded_tables_.empty() &&
           (pending_extents_.empty() || loaded_tables_.begin()->first < pending_extents_.begin()->first))
      loaded.push_back(std::move(loaded_tables_.extract(loaded_tables_.begin()).mapped()));
    if (loaded.empty()) return tiers_.runtime.post_task([self = shared_from_this()] { self->start_round(); });
    std::vector<std::string> tables{extent_scan_.run_table};
    for (LoadedTable& entry : loaded) tables.push_back(std::move(entry.table));
    tiers_.plan_jobs.compute_result<MergedTables>(
        owner_,
        [tables = std::move(tables), filter = request_.filter, memory = extent_scan_.memory] {
          return merge_leading_tables(tables, filter, *memory);
        },
        [self = shared_from_this(), loaded](Result<MergedTables> merged) {
          merged ? self->add_merged_tables(loaded, std::move(*merged)) : self->callback_(merged.error());
        });
  }

  void add_merged_tables(const std::vector<LoadedTable>& loaded, MergedTables merged) {
    if (merged.table_count > 0) {
      extent_scan_.run_table = std::move(merged.table);
      has_merged_tables_ = true;
    }
    if (merged.table_count == loaded.size()) return start_round();
    STORYLOG_COVER("merger.plan_ended_at_run_table");
    // The next plan tries the omitted table again, unless it is too large by itself.
    const TimeRange omitted = loaded[merged.table_count].range;
    if (!has_merged_tables_) extent_scan_.unlisted_times.add_range(omitted.start, omitted.end);
    extent_scan_.end = std::min(extent_scan_.end, has_merged_tables_ ? omitted.start : omitted.end);
    pending_extents_.clear();
    finish_extent_scan();
  }

  void finish_extent_scan() {
    if (!pending_extents_.empty()) extent_scan_.end = pending_extents_.begin()->first;
    std::erase_if(extent_scan_.listed_manifests,
                  [this](const Extent& extent) { return extent.end > extent_scan_.end; });
    post_result(tiers_.runtime, std::move(callback_), std::move(extent_scan_));
  }

  Tiers& tiers_;
  const JobOwner owner_;
  const ReadTierRequest request_;
  const Freshness freshness_;
  const MonotonicTime deadline_;
  const Timestamp readable_from_;
  Callback<ExtentScan> callback_;
  ExtentScan extent_scan_;
  std::map<Timestamp, Extent> pending_extents_;     // By start.
  std::map<Timestamp, LoadedTable> loaded_tables_;  // Not merged yet.
  bool has_merged_tables_ = false;
};

}  // namespace

void scan_extents(Tiers& tiers, const JobOwner& owner, const ReadTierRequest& request, const CatalogRecord& record,
                  Freshness freshness, MonotonicTime deadline, Timestamp readable_from, Callback<ExtentScan> callback) {
  std::make_shared<ExtentScanner>(tiers, owner, request, record, freshness, deadline, readable_from,
                                  std::move(callback))
      ->start_round();
}

}  // namespace storylog
