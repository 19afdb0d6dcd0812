#pragma once

#include <map>
#include <string>
#include <vector>

#include "coordinator/coordinator_context.h"

namespace storylog {

// Gives the StoryCache each story's retained totals. Those of a catalog head include the expired events that the
// mergers have not deleted yet, so it asks a merger for the difference, at a bounded rate. Until the next answer,
// the events that have expired since still count.
class RetainedTotals {
 public:
  explicit RetainedTotals(CoordinatorContext& context) : context_(context) {}

  // Applies the changes of the catalog, and sends the requests that are due. Call it several times a second.
  void update_totals();
  // Returns the part of the chronicle's stored bytes of which any amount may have expired, because no merger has
  // answered for those stories yet, as after this coordinator's start.
  uint64_t get_unmeasured_bytes(const std::string& chronicle) const;

 private:
  struct Entry {
    EventTotals head_totals;
    EventTotals expired_totals;  // A part of `head_totals`.
    MonotonicTime request_time = MonotonicTime::min();
  };

  struct UnmeasuredStory {
    std::string chronicle;
    uint64_t size_bytes = 0;  // Of its first head.
  };

  // Visits all entries in a cycle.
  struct Scan {
    bool is_near_quota = false;  // Selects the stories of the chronicles that store at least half of their quota.
    Duration interval{};         // The minimum between two requests for a story.
    size_t max_request_count = 0;
    size_t request_count = 0;  // Of those without a reply.
    StoryId last_story{};
  };

  void apply_head(StoryId story, const EventTotals& head_totals);
  bool may_have_expired_events(const StoryRecord* record) const;
  // Returns whether the story was unmeasured.
  bool mark_measured(StoryId story);
  void advance_scan(Scan& scan);
  bool is_near_quota(const StoryRecord& record) const;
  void request_totals(Scan& scan, const StoryRecord& record, const Address& merger);
  void publish_totals(StoryId story, const Entry& entry);

  CoordinatorContext& context_;
  std::map<StoryId, Entry> entries_;  // Of the stories whose heads have events.
  std::map<StoryId, UnmeasuredStory> unmeasured_stories_;
  std::map<std::string, uint64_t> unmeasured_bytes_;  // Their sums by chronicle, without zeros.
  Scan urgent_scan_{true, 2s, 8};
  Scan background_scan_{false, 20s, 1};
  CallbackScope scope_;
};

}  // namespace storylog
