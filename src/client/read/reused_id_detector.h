#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include <map>
#include <optional>
#include <span>
#include <string>

#include "schema/story.h"
#include "storylog/read.h"

namespace storylog {

// Keeps one replay from returning an operation id twice. That needs an event which expires during the replay, and a
// later one which reuses its id before the range closes. Only the ids of events that old are remembered, up to
// a limit. Performs no
// I/O.
class ReusedIdDetector {
 public:
  // `end` is that of the replay.
  explicit ReusedIdDetector(Timestamp end) : end_(end) {}

  void add_story(const StoryLayout& layout, Timestamp cluster_time);
  // Takes the replay's events in order. Returns kExpired if one has the id of an earlier one.
  Result<void> check_events(std::span<const Event> events);

 private:
  struct Story {
    Duration min_distance =
        Duration::max();  // Between the timestamps of two events with one id, by the initial retention.
    // Present if its range stays open for so long that the retention may be shortened meanwhile.
    std::optional<Timestamp> open_from;
    Timestamp first_time = Timestamp::max();  // Of its remembered events.
  };

  const Timestamp end_;
  std::map<std::string, Story, std::less<>> stories_;  // Those that have a retention or are open.
  boost::unordered_flat_set<uint64_t> id_hashes_;
};

}  // namespace storylog
