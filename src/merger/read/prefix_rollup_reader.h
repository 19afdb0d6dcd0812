#pragma once

#include <optional>

#include "merger/read/tier_scan.h"

namespace storylog {

// Answers the first pages of a request for the latest events from a prefix rollup, so their cost does not depend on the
// number of the story's extents. That is only a shortcut, so every failure counts as its absence.
class PrefixRollupReader {
 public:
  explicit PrefixRollupReader(Tiers& tiers);

  // Returns the pack whose prefix rollup may answer the start of `request`, or null.
  const Extent* find_pack(const ReadTierRequest& request, const CatalogRecord& record);
  // Requires that find_pack has returned `pack`. Yields a page with progress, or an error if a scan is needed.
  void read_page(const ReadTierRequest& request, const CatalogRecordPointer& record, const Extent& pack,
                 const Callback<TierPage>& callback);
  void forget_rollup(const Extent& pack) { entries_.erase(pack.file); }

 private:
  struct Entry {
    SharedBytes records;  // Empty if the rollup is absent or omitted.
    MonotonicTime expiry_time = MonotonicTime::max();
  };

  const Entry* find_entry(const Extent& pack);
  void fetch_rollup(const Extent& pack, uint64_t size_bytes, const Callback<SharedBytes>& callback);
  void finish_fetch(const Extent& pack, const Callback<SharedBytes>& callback,
                    Result<std::optional<std::string>> records);

  Tiers& tiers_;
  LruCache<SegmentFileId, Entry> entries_;  // By the pack's file.
  RequestCoalescer<SegmentFileId, SharedBytes> loads_;
};

}  // namespace storylog
