#pragma once

#include <span>
#include <vector>

#include "keeper/ids/id_filter_cache.h"

namespace storylog::keeper {

// The smallest half-open interval that contains all intervals added to it.
struct TimeHull {
  Timestamp start = Timestamp::max();
  Timestamp end;

  bool is_empty() const { return start >= end; }
  void add_interval(Timestamp interval_start, Timestamp interval_end) {
    start = std::min(start, interval_start);
    end = std::max(end, interval_end);
  }
};

// The filters of those parts of an id file that overlap a shard's hash range.
struct IdFileFilters {
  struct Part {
    IdKey first_key = 0;
    IdKey last_key = 0;
    CachedFilterPointer filter;
    IdFilePartReference reference;
  };

  std::vector<Part> parts;

  std::span<const Part> find_parts(IdKey key) const;
};

// Says when an indexed id of one shard may have been stored: filters of id files cover the older events, and filters
// built from the ids that left this keeper's memory cover the newer ones. No I/O.
class IdFilterSet {
 public:
  // The event of `key` lies in [start, end).
  void add_recent_key(IdKey key, Timestamp start, Timestamp end);
  // Notes that the keys of events below `timestamp` were not added.
  void skip_through(Timestamp timestamp) { skipped_through_ = std::max(skipped_through_, timestamp); }
  // Takes the id files that cover everything below `covered_through`, unless the present ones reach further.
  void replace_id_files(std::vector<IdFileFilters> id_files, Timestamp covered_through);

  Timestamp get_covered_through() const { return covered_through_; }
  // Returns whether some events are covered by no filter, so that every key matches.
  bool has_gap() const { return skipped_through_ > covered_through_; }
  size_t get_recent_key_count() const { return recent_key_count_; }

  // Returns the times of the matching filters in memory, and appends the parts whose filters are on disk.
  TimeHull probe_key(IdKey key, std::vector<const IdFileFilters::Part*>& spilled_parts);

 private:
  struct RecentFilter {
    IdFilter filter;
    size_t key_capacity = 0;
    size_t key_count = 0;
    TimeHull times;
  };

  void add_pending_keys();

  std::vector<IdFileFilters> id_files_;
  std::vector<RecentFilter> recent_filters_;
  std::vector<IdKey> pending_keys_;  // For the last recent filter, whose blocks are being prefetched.
  size_t recent_key_count_ = 0;
  size_t next_key_capacity_ = 20;
  Timestamp covered_through_;
  Timestamp skipped_through_;
  std::vector<const IdFileFilters::Part*> resident_parts_;  // Scratch space of probe_key.
};

}  // namespace storylog::keeper
