#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "core/time_set.h"
#include "merger/tiers.h"

namespace storylog {

using RollupsByEnd = std::map<Timestamp, Extent>;

// Finds the rollups of manifests. A rollup is only a shortcut, so every failure counts as its absence.
class RollupLocator {
 public:
  explicit RollupLocator(Tiers& tiers);

  // Yields disjoint rollups that overlap `times`: those of `manifests`, or else, until `deadline`, of their
  // descendants.
  void find_rollups(std::vector<Extent> manifests, const TimeSet& times, MonotonicTime deadline,
                    const std::function<void(RollupsByEnd)>& callback);
  // Ignores the rollup for a while. Deletes it if `error` shows that it is damaged, so that it is written again.
  void report_failure(const Extent& rollup, const Error& error);
  void forget_rollup(const Extent& manifest) { entries_.erase(manifest.file); }

 private:
  struct Entry {
    std::optional<Extent> rollup;
    MonotonicTime expiry_time = MonotonicTime::max();
  };
  struct Search;

  void search_manifests(const std::shared_ptr<Search>& search, std::vector<Extent> manifests);
  void locate_rollup(const Extent& manifest, const Callback<std::optional<Extent>>& callback);

  Tiers& tiers_;
  LruCache<SegmentFileId, Entry> entries_;  // By the manifest's file.
  RequestCoalescer<SegmentFileId, std::optional<Extent>> loads_;
};

}  // namespace storylog
