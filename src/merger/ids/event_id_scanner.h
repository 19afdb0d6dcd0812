#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "merger/read/scan_pool.h"
#include "runtime/request_coalescer.h"
#include "schema/id_record.h"

namespace storylog {

// An id whose event, if it exists, may lie in [start, end).
struct IdCandidate {
  Timestamp start;
  Timestamp end;
  IdFingerprint fingerprint;
};

struct IdQuery {
  std::vector<IdCandidate> candidates;  // Their ranges are not empty, and end at or below `published_through`.
  Timestamp published_through;
  MonotonicTime deadline;          // No page is read for the query after it.
  uint64_t abandonment_count = 0;  // A page from a record with a lower one may have events that were given up.
};

// Finds ids by reading published events. It caches the ids of each page, and a search waits for a read that may cover
// its position, so that many retries into the same range read it once.
class EventIdScanner {
 public:
  EventIdScanner(Tiers& tiers, ScanPool& scans) : tiers_(tiers), scans_(scans) {}

  // A candidate in a lost range yields a record with kLostContentChecksum.
  void find_ids(StoryId story, IdQuery query, Callback<std::vector<IdRecord>> callback);

 private:
  struct Page {
    StoryPosition start;
    std::vector<IdRecord> records;   // Sorted by fingerprint and timestamp.
    uint64_t abandonment_count = 0;  // Of the record with which it was read.
  };
  struct Search {
    IdQuery query;  // With the unresolved candidates, sorted by start.
    Callback<std::vector<IdRecord>> callback;
    StoryPosition position;
    std::vector<IdRecord> records;
  };
  using ReadKey = std::tuple<StoryId, StoryPosition, Timestamp>;  // With the start and the end of the read.
  using PageKey = std::pair<StoryId, StoryPosition>;              // With the end of the page.

  void continue_search(StoryId story, Search search);
  // Returns whether the search is complete. Otherwise no cached page contains its position.
  bool search_cached_pages(StoryId story, Search& search) const;
  void read_page(const ReadKey& key, uint64_t abandonment_count, const Callback<void>& callback);
  void skip_lost_range(StoryId story, Search search, const Error& loss);
  void cache_page(StoryId story, const StoryPosition& start, const TierPage& page);

  Tiers& tiers_;
  ScanPool& scans_;
  RequestCoalescer<ReadKey, void> reads_;
  std::map<PageKey, Page> pages_;
  std::deque<std::pair<PageKey, size_t>> eviction_order_;  // With sizes in bytes.
  size_t cached_bytes_ = 0;
};

}  // namespace storylog
