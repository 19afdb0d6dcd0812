#include "merger/catalog/manifest_summary.h"

#include "runtime/concurrent_loop.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

// The copy doubles the size of these segments in the archive. journal/queries.md has the trade-off.
constexpr uint64_t kMaxJoinedBytes = kMiB;
constexpr size_t kFetchConcurrency = 4;

bool should_join_segments(const Manifest& manifest) {
  uint64_t size_bytes = 0;
  for (const Extent& extent : manifest.extents) {
    if (extent.level > 0 || !extent.file) return false;
    size_bytes += extent.bytes.size_bytes;
  }
  return size_bytes <= kMaxJoinedBytes;
}

void join_segments(Tiers& tiers, const Manifest& manifest, const std::function<void(ManifestSummary)>& callback) {
  const auto segments = std::make_shared<std::vector<EncodedSegment>>(manifest.extents.size());
  const auto fetch_segment = [&tiers, manifest, segments](size_t index, const Callback<void>& on_done) {
    tiers.fetcher.fetch_segment(manifest.story, manifest.extents[index], [=](Result<EncodedSegment> segment) {
      if (!segment) return on_done(segment.error());
      (*segments)[index] = std::move(*segment);
      on_done({});
    });
  };
  const auto make_summary = [segments] {
    EncodedSegment copy = concatenate_segments(*segments);
    const Result<std::string> table = read_run_table({&copy, 1});
    return ManifestSummary{table ? *table : "", std::move(copy)};
  };
  run_operations(tiers.runtime, segments->size(), kFetchConcurrency, fetch_segment,
                 [=, &tiers](const Result<void>& fetched) {
                   fetched ? tiers.run_tables.get_worker_pool().compute_result(make_summary, callback) : callback({});
                 });
}

void merge_extent_tables(Tiers& tiers, const Manifest& manifest, const std::function<void(ManifestSummary)>& callback) {
  const auto tables = std::make_shared<std::vector<std::string>>();
  const auto load_table = [&tiers, manifest, tables](size_t index, const Callback<void>& on_done) {
    const auto on_loaded = [tables, on_done](const Result<std::string>& table) {
      if (!table) return on_done(table.error());
      tables->push_back(*table);
      on_done({});
    };
    const Extent& extent = manifest.extents[index];
    if (extent.level == 0) return tiers.run_tables.load_table(manifest.story, extent, extent.end, on_loaded);
    tiers.locator.load_manifest(manifest.story, extent,
                                [on_loaded](const Result<SegmentLocator::ManifestPointer>& child) {
                                  child ? on_loaded((*child)->run_table) : on_loaded(child.error());
                                });
  };
  run_operations(tiers.runtime, manifest.extents.size(), kFetchConcurrency, load_table,
                 [=, &tiers](const Result<void>& loaded) {
                   if (!loaded || std::ranges::any_of(*tables, &std::string::empty)) return callback({});
                   tiers.run_tables.merge_tables(std::move(*tables), {}, [callback](const Result<std::string>& table) {
                     callback({table && table->size() <= kMaxRunTableBytes ? *table : ""});
                   });
                 });
}

}  // namespace

void summarize_manifest(Tiers& tiers, const Manifest& manifest, const std::function<void(ManifestSummary)>& callback) {
  if (std::ranges::any_of(manifest.extents, &Extent::is_lost))
    return tiers.runtime.post_task([callback] { callback({}); });
  (should_join_segments(manifest) ? join_segments : merge_extent_tables)(tiers, manifest, callback);
}

void add_summarized_manifest(SegmentFileDraft& draft, Manifest manifest, ManifestSummary summary) {
  manifest.run_table = std::move(summary.run_table);
  if (summary.joined_copy) {
    draft.add_segment(*summary.joined_copy);
    manifest.joined_copy = draft.table.entries.back().extent;
  }
  draft.add_manifest(manifest);
}

}  // namespace storylog
