#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "merger/read/scan_pool.h"
#include "schema/id_record.h"

namespace storylog {

// An id whose event, if it exists, may lie in [start, end).
struct IdCandidate {
  Timestamp start;
  Timestamp end;
  IdFingerprint fingerprint;
};

// Finds ids by reading published events. It caches the ids of each page, and serves one story's searches in turn, so
// that many retries into the same range read it once.
class EventIdScanner {
 public:
  EventIdScanner(Runtime& runtime, ScanPool& scans) : runtime_(runtime), scans_(scans) {}

  // Requires non-empty, published ranges. `callback` may run inside the call.
  void find_ids(StoryId story, std::vector<IdCandidate> candidates, Callback<std::vector<IdRecord>> callback);

 private:
  struct Page {
    StoryPosition start;
    std::vector<IdRecord> records;  // Sorted by fingerprint.
  };
  struct Search {
    std::vector<IdCandidate> candidates;  // Those that are unresolved, sorted by start.
    Callback<std::vector<IdRecord>> callback;
    MonotonicTime deadline;
    StoryPosition position;
    std::vector<IdRecord> records;
  };
  using PageKey = std::pair<StoryId, StoryPosition>;  // With the end of the page.

  void continue_searches(StoryId story);
  // Returns whether the search is complete. Otherwise no cached page contains its position.
  bool search_cached_pages(StoryId story, Search& search) const;
  void finish_search(StoryId story, Result<std::vector<IdRecord>> result);
  void cache_page(StoryId story, const StoryPosition& start, const TierPage& page);

  Runtime& runtime_;
  ScanPool& scans_;
  std::map<StoryId, std::deque<Search>> searches_;
  std::map<PageKey, Page> pages_;
  std::deque<std::pair<PageKey, size_t>> eviction_order_;  // With sizes in bytes.
  size_t cached_bytes_ = 0;
};

}  // namespace storylog
