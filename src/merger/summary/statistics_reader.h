#pragma once

#include <memory>
#include <vector>

#include "merger/summary/statistics.h"
#include "merger/tiers.h"

namespace storylog {

struct StoredStatistics {
  StatisticsIndex index;
  uint64_t sections_offset = 0;
  std::string prefix;        // The start of the object, if it includes all sections.
  uint64_t load_number = 0;  // Distinguishes the cached sections of an object that was written again.
};
using StatisticsPointer = std::shared_ptr<const StoredStatistics>;

// Reads and caches the statistics of packs. They are only a shortcut, so a query treats every failure as their absence.
class StatisticsReader {
 public:
  explicit StatisticsReader(Tiers& tiers);

  // Yields null if the pack has no usable statistics. Requires has_stored_statistics(pack).
  void load_index(const Extent& pack, const std::function<void(StatisticsPointer)>& callback);
  // Yields the concatenation of `sections`, which is not verified.
  void read_sections(const Extent& pack, const StatisticsPointer& statistics, const SectionList& sections,
                     const Callback<SharedBytes>& callback);
  // Yields the whole object, without the caches, once its index is verified.
  void read_object(const Extent& pack, const Callback<std::string>& callback);

  // Ignores the statistics for a while if `error` shows that they are missing or damaged. Deletes damaged ones, so that
  // they are written again.
  void report_failure(const Extent& pack, const Error& error);
  void forget_statistics(const Extent& pack) { entries_.erase(pack.file); }

 private:
  struct Entry {
    StatisticsPointer statistics;
    MonotonicTime expiry_time = MonotonicTime::max();
  };
  using SectionsKey = std::pair<uint64_t, std::vector<uint64_t>>;  // The load number and the offsets.

  void fetch_index(const Extent& pack, uint64_t size_bytes, const Callback<StatisticsPointer>& callback);

  Tiers& tiers_;
  LruCache<SegmentFileId, Entry> entries_;
  LruCache<SectionsKey, SharedBytes> sections_;
  RequestCoalescer<SegmentFileId, StatisticsPointer> index_loads_;
  RequestCoalescer<SectionsKey, SharedBytes> section_loads_;
  uint64_t load_count_ = 0;
};

}  // namespace storylog
