#pragma once

#include <map>

#include "merger/ids/id_archive.h"

namespace storylog {

// Decides when id files move between this merger's disk and the archive. A slice's first holder uploads its new files
// at intervals. Each holder evicts the files of an idle slice that the archive covers, and downloads them on its next
// use.
class IdEvictor {
 public:
  IdEvictor(Tiers& tiers, IdIndex& index, IdArchive& archive);

  // The slice is then not idle for tiers.evict_ids_after.
  void record_lookup(IdSlice slice, const IdSliceState& state);

 private:
  struct Schedule {
    std::optional<MonotonicTime> next_review_time;
    MonotonicTime next_download_time = MonotonicTime::min();
    MonotonicTime used_until = MonotonicTime::min();
    Timestamp uploaded_through;  // As of the last review.
  };

  void run_pass();
  // Returns whether the slice still needs its schedule.
  bool schedule_slice(IdSlice slice, Schedule& schedule);
  bool is_idle(IdSlice slice, const IdSliceState& state) const;
  // Returns this merger's position among the slice's live holders and their substitutes.
  size_t get_own_rank(IdSlice slice) const;
  void review_slice(IdSlice slice, const Callback<void>& callback);
  void evict_slice(IdSlice slice, const IdArchive::Listing& listing);
  void queue_download(IdSlice slice, Schedule& schedule);
  void download_slice(IdSlice slice, const Callback<void>& callback);

  Tiers& tiers_;
  IdIndex& index_;
  IdArchive& archive_;
  std::map<IdSlice, Schedule> schedules_;  // A slice that is idle and evicted has none.
  RequestCoalescer<IdSlice, void> reviews_;
  RequestCoalescer<IdSlice, void> downloads_;
  std::optional<PeriodicTimer> timer_;  // Only with an archive.
};

}  // namespace storylog
