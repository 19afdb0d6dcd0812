#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "schema/story.h"
#include "storylog/read.h"

namespace storylog {

// Summarizes the events of one story whose ids exceed the detector's limit.
struct UnrememberedEvents {
  TimeRange range{Timestamp::max(), Timestamp::max()};
  std::optional<Duration> max_id_lead;  // Of a generated id's time over its event's timestamp.

  void add_event(const Event& event);
  // Returns a lower bound of the timestamp of one that has the id of `event`, or Timestamp::max() if none can.
  Timestamp compute_min_original_time(const Event& event) const;
};

// Events of one story that may reuse the id of an earlier event which the detector has not remembered.
struct ReuseCandidates {
  std::shared_ptr<const StoryLayout> layout;
  UnrememberedEvents unremembered;
  std::vector<Event> events;  // Ascending.
};

// Returns a lower bound of the time between two events of `story` with one id. Both are Duration::max() for none.
Duration compute_min_reuse_distance(const StoryDescriptor& story, Duration retention);
// Returns a lower bound of the timestamps that `story` stores from `cluster_time` on.
Timestamp compute_min_new_timestamp(const StoryDescriptor& story, Timestamp cluster_time);
Error make_reused_id_error(const Event& event);

// Keeps one replay from returning an operation id twice. That needs an event which expires during the replay, and a
// later one which reuses its id before the range closes. Only the ids of events that old are remembered, up to
// a limit; ReusedIdLookup checks the others. Performs no I/O.
class ReusedIdDetector {
 public:
  // `end` is that of the replay.
  explicit ReusedIdDetector(Timestamp end) : end_(end) {}

  void add_story(const StoryLayout& layout, Timestamp cluster_time);
  // Takes the replay's events in order. Returns kExpired if one has the id of a remembered one.
  Result<std::vector<ReuseCandidates>> check_events(std::span<const Event> events);

 private:
  struct Story {
    std::shared_ptr<const StoryLayout> layout;
    Duration min_distance =
        Duration::max();  // Between the timestamps of two events with one id, by the initial retention.
    // Present if its range may still be open, in which case the retention may be shortened before it closes.
    std::optional<Timestamp> open_from;
    Timestamp first_time = Timestamp::max();  // Of its events that may lose their ids.
    UnrememberedEvents unremembered;

    bool is_open(Timestamp timestamp) const { return timestamp >= open_from.value_or(Timestamp::max()); }
    // Returns whether an event at `timestamp` may have the id of one at `original_time`.
    bool may_reuse_id(Timestamp timestamp, Timestamp original_time) const {
      return timestamp > original_time && (is_open(timestamp) || timestamp - original_time > min_distance);
    }
  };

  // Returns false if `event` has the id of a remembered one.
  bool record_id(Story& story, const Event& event);

  const Timestamp end_;
  std::map<std::string, Story, std::less<>> stories_;  // Those that may have a retention or are open.
  boost::unordered_flat_set<uint64_t> id_hashes_;
};

}  // namespace storylog
