#pragma once

#include <optional>
#include <vector>

#include "storage/id_file/id_filter.h"

namespace storylog::keeper {

// The smallest half-open interval that contains all intervals added to it.
struct BoundingInterval {
  Timestamp start = Timestamp::max();
  Timestamp end;

  bool is_empty() const { return start >= end; }
  void add_interval(Timestamp interval_start, Timestamp interval_end) {
    start = std::min(start, interval_start);
    end = std::max(end, interval_end);
  }
};

// Says when a trimmed, indexed id may have been stored. It builds filters of growing size from the keys that it is
// given. Every key matches the time for which it skipped keys, until it gets a filter for that time. No I/O.
class IdFilterSet {
 public:
  explicit IdFilterSet(size_t max_filter_bytes) : max_block_count_(max_filter_bytes / sizeof(IdFilterBlock) + 1) {}

  // The event of `key` lies in [start, end).
  void add_key(IdKey key, Timestamp start, Timestamp end);
  // Notes that the keys of some events below `timestamp` were not added. If that is new, it also calls drop_filters.
  void skip_through(Timestamp timestamp);
  // Frees all memory. The keys that were added then count as skipped.
  void drop_filters();
  void drop_expired_filters(Timestamp expired_through);

  Timestamp get_skipped_through() const { return skipped_through_; }
  bool has_gap() const { return skipped_through_ > loaded_through_; }
  // Returns the incomplete filter of the keys below get_skipped_through, or null.
  const IdFilter* get_loading_filter() const { return loading_filter_ ? &*loading_filter_ : nullptr; }
  // Adds that filter's next part. Requires has_gap.
  void add_loaded_part(size_t block_count, IdFilterPart part);

  // Returns the filter that is being allocated for later keys, or null.
  const IdFilter* get_next_filter() const { return next_filter_ ? &*next_filter_ : nullptr; }
  size_t get_size_bytes() const { return size_bytes_; }
  void prefetch_key(IdKey key) const;
  BoundingInterval probe_key(IdKey key);

 private:
  struct TimedFilter {
    IdFilter filter;
    BoundingInterval times;
  };

  size_t compute_next_block_count() const;
  void allocate_next_filter();
  void add_pending_keys();

  const size_t max_block_count_;
  std::vector<TimedFilter> filters_;
  std::optional<IdFilter> loading_filter_;
  std::optional<IdFilter> next_filter_;      // Incomplete.
  std::vector<IdFilterProbe> pending_keys_;  // For the last filter, whose blocks are being prefetched.
  size_t free_key_count_ = 0;                // Of the last filter.
  size_t size_bytes_ = 0;                    // Counts incomplete filters in full.
  Timestamp skipped_through_;
  Timestamp loaded_through_;
};

}  // namespace storylog::keeper
