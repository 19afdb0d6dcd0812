#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "fault/checker/report.h"
#include "fault/history/history.h"

namespace storylog::fault {

struct StoredEvent {
  Timestamp timestamp;
  const AppendRecord* origin = nullptr;  // The first call that sent the event's content.
  uint64_t hash = 0;
  std::string_view kind;
  int64_t run_key = 0;
  size_t story_index = 0;
};

// Compares by timestamp, story name and operation id.
bool is_ordered_before(const StoredEvent& left, const StoredEvent& right);
std::string format_event(const StoredEvent& event);

// The events that the cluster held at the end, in the promised order. The final reads tell which contents are stored
// at which timestamps; every other field, and the order, is derived from what the appends sent.
class StoredLog {
 public:
  // Reports events that are stored twice or were never sent. `histories` must outlive the log.
  StoredLog(std::span<const History> histories, Report& report);

  size_t get_event_count() const { return events_.size(); }
  // These return null if there is no such event.
  const StoredEvent* find_by_content(ContentId content_id) const;
  const StoredEvent* find_by_id(std::string_view story, std::string_view operation_id) const;

  // Iterates over the events that a read must return, in order and without an upper bound.
  class Scanner {
   public:
    Scanner(const StoredLog& log, const ReadRequest& request);
    // Returns the next event if it is below `end`, and otherwise null.
    const StoredEvent* read_next(Timestamp end);

   private:
    const ReadRequest& request_;
    std::vector<bool> is_story_selected_;
    std::span<const StoredEvent> remaining_;
  };

 private:
  std::vector<StoredEvent> events_;
  std::map<std::string_view, size_t> story_indexes_;
  boost::unordered_flat_map<ContentId, const StoredEvent*> events_by_content_;
  boost::unordered_flat_map<std::pair<std::string_view, std::string_view>, const StoredEvent*> events_by_id_;
};

}  // namespace storylog::fault
