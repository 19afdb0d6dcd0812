// An idle story publishes nothing, so the keepers confirm that the range after its last segment is empty.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "client/read/range_reader.h"
#include "merger/merger_context.h"

namespace storylog {

class EmptyTailProbe {
 public:
  explicit EmptyTailProbe(const MergerContext& context) : context_(context) {}

  // Yields the highest timestamp T in [start, end] for which the keepers report [start, T) as complete and without
  // events, waiting up to `wait` for the range to close. Every failure is kUnavailable or kOverloaded, because the
  // keepers may merely have trimmed `start`. Requires start <= end.
  void find_empty_through(const StoryDescriptor& story, Timestamp start, Timestamp end, Duration wait,
                          const Callback<Timestamp>& callback);

  // Returns the result of a recent probe from `start`, if that found a large event, which each probe transfers again.
  // The keepers may have trimmed the event since.
  std::optional<Timestamp> find_cached_result(StoryId story, Timestamp start) const;

 private:
  using Readers = std::list<RangeReader>;
  using ProbeKey = std::pair<StoryId, Timestamp>;  // With the requested start.

  void read_until_event(Readers::iterator reader, ProbeKey key, Timestamp start, const Callback<Timestamp>& callback);
  void cache_result(ProbeKey key, const Event& first_event);

  const MergerContext& context_;
  Readers readers_;
  std::map<ProbeKey, Timestamp> cached_results_;
};

}  // namespace storylog
