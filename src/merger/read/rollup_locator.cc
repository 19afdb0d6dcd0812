#include "merger/read/rollup_locator.h"

#include "core/logging.h"
#include "merger/files/pack_key.h"
#include "merger/files/rollup.h"
#include "runtime/concurrent_loop.h"

namespace storylog {
namespace {

constexpr size_t kCachedRollupCount = 50'000;
constexpr size_t kSearchConcurrency = 64;

}  // namespace

struct RollupLocator::Search {
  TimeSet times;
  MonotonicTime deadline;
  std::function<void(RollupsByEnd)> callback;
  RollupsByEnd rollups;
  std::vector<Extent> children;  // Of the manifests of the current round that have no rollup.
};

RollupLocator::RollupLocator(Tiers& tiers) : tiers_(tiers), entries_(kCachedRollupCount) {}

void RollupLocator::find_rollups(std::vector<Extent> manifests, const TimeSet& times, MonotonicTime deadline,
                                 const std::function<void(RollupsByEnd)>& callback) {
  search_manifests(std::make_shared<Search>(Search{times, deadline, callback}), std::move(manifests));
}

void RollupLocator::search_manifests(const std::shared_ptr<Search>& search, std::vector<Extent> manifests) {
  std::erase_if(manifests, [&](const Extent& extent) {
    return extent.level == 0 || !extent.is_pack() || !search->times.overlaps_range(extent.start, extent.end);
  });
  const size_t manifest_count = manifests.size();
  auto visit_manifest = [this, search, manifests = std::move(manifests)](size_t index, const Task& on_done) {
    locate_rollup(manifests[index], [=, this, extent = manifests[index]](const Result<std::optional<Extent>>& rollup) {
      if (rollup && *rollup) search->rollups.emplace(extent.end, **rollup);
      if ((rollup && *rollup) || extent.level == 1) return on_done();
      tiers_.locator.load_manifest(extent.pack_story, extent,
                                   [search, on_done](const Result<SegmentLocator::ManifestPointer>& manifest) {
                                     if (manifest)
                                       std::ranges::copy((*manifest)->extents, std::back_inserter(search->children));
                                     on_done();
                                   });
    });
  };
  run_concurrent_loop(tiers_.runtime, manifest_count, kSearchConcurrency, std::move(visit_manifest), [this, search] {
    if (search->children.empty() || tiers_.get_monotonic_time() >= search->deadline)
      return search->callback(std::move(search->rollups));
    search_manifests(search, std::exchange(search->children, {}));
  });
}

void RollupLocator::locate_rollup(const Extent& manifest, const Callback<std::optional<Extent>>& callback) {
  const Entry* entry = entries_.find(manifest.file);
  if (entry != nullptr && tiers_.get_monotonic_time() < entry->expiry_time)
    return post_result(tiers_.runtime, callback, entry->rollup);
  const auto read_header = [this, manifest](const Callback<std::optional<Extent>>& on_done) {
    Extent header = manifest;
    header.index_size_bytes = kRollupHeaderBytes;  // Selects the rollup's object.
    tiers_.archive.read_ranges(header, {{0, kRollupHeaderBytes}}, [=, this](const Result<std::string>& bytes) {
      const Result<std::optional<Extent>> rollup = bytes ? decode_rollup_header(manifest, *bytes) : bytes.error();
      if (rollup) {
        entries_.insert(manifest.file, {*rollup});
      } else {
        // A missing object is kDataLoss too. RollupWriter replaces one that is shorter than its header.
        report_failure(manifest, bytes ? rollup.error() : Error{ErrorCode::kUnavailable, bytes.error().message});
      }
      on_done(rollup);
    });
  };
  loads_.join_request(manifest.file, read_header, callback);
}

void RollupLocator::report_failure(const Extent& rollup, const Error& error) {
  entries_.insert(rollup.file, {std::nullopt, tiers_.get_monotonic_time() + tiers_.options.collect_interval});
  if (error.code != ErrorCode::kDataLoss) return;
  const std::string key = make_pack_key(rollup, kRollupSuffix);
  STORYLOG_LOG(kInfo, "replacing the derived archive object {}: {}", key, error);
  tiers_.archive.delete_derived_object(key);
}

}  // namespace storylog
