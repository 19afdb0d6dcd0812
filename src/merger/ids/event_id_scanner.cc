#include "merger/ids/event_id_scanner.h"

#include <algorithm>

#include "merger/merger_context.h"

namespace storylog {
namespace {

constexpr size_t kCacheBytes = 64 * kMiB;
constexpr size_t kMaxQueuedSearches = 4096;

size_t estimate_size_bytes(const std::vector<IdRecord>& records) {
  return kKiB + records.capacity() * sizeof(IdRecord);
}

}  // namespace

void EventIdScanner::find_ids(StoryId story, std::vector<IdCandidate> candidates,
                              Callback<std::vector<IdRecord>> callback) {
  if (candidates.empty()) return callback(std::vector<IdRecord>());
  std::deque<Search>& searches = searches_[story];
  if (searches.size() >= kMaxQueuedSearches) {
    return callback(
        make_error(ErrorCode::kOverloaded, "{} id searches of story {} are queued", searches.size(), story));
  }
  std::ranges::sort(candidates, {}, &IdCandidate::start);
  searches.push_back({std::move(candidates), std::move(callback), runtime_.get_monotonic_time() + kMergerCallTimeout});
  if (searches.size() == 1) continue_searches(story);
}

void EventIdScanner::continue_searches(StoryId story) {
  Search& search = searches_.at(story).front();
  if (search_cached_pages(story, search)) return finish_search(story, std::move(search.records));
  if (runtime_.get_monotonic_time() > search.deadline)
    return finish_search(story, Error{ErrorCode::kOverloaded, "the id search timed out"});
  const Timestamp end = std::ranges::max(search.candidates, {}, &IdCandidate::end).end;
  scans_.read_page({.story = story, .position = search.position, .end = end}, [this, story, start = search.position](
                                                                                  const Result<TierPage>& page) {
    if (!page) return finish_search(story, page.error());
    if (page->next_position <= start) {
      return finish_search(
          story, make_error(ErrorCode::kUnavailable, "story {} is not published at {}", story, start.timestamp));
    }
    cache_page(story, start, *page);
    runtime_.post_task([this, story] { continue_searches(story); });
  });
}

bool EventIdScanner::search_cached_pages(StoryId story, Search& search) const {
  while (!search.candidates.empty()) {
    search.position = std::max(search.position, StoryPosition{search.candidates.front().start});
    const auto page = pages_.upper_bound({story, search.position});
    if (page == pages_.end() || page->first.first != story || page->second.start > search.position) return false;
    search.position = page->first.second;
    const std::vector<IdRecord>& records = page->second.records;
    std::erase_if(search.candidates, [&](const IdCandidate& candidate) {
      if (candidate.start > search.position.timestamp) return false;
      const auto record = std::ranges::lower_bound(records, candidate.fingerprint, {}, &IdRecord::fingerprint);
      const bool is_found = record != records.end() && record->fingerprint == candidate.fingerprint;
      if (is_found) search.records.push_back(*record);
      return is_found || candidate.end <= search.position.timestamp;
    });
  }
  return true;
}

void EventIdScanner::finish_search(StoryId story, Result<std::vector<IdRecord>> result) {
  std::deque<Search>& searches = searches_.at(story);
  const auto callback = std::move(searches.front().callback);
  searches.pop_front();
  if (searches.empty()) {
    searches_.erase(story);
  } else {
    runtime_.post_task([this, story] { continue_searches(story); });
  }
  callback(std::move(result));
}

void EventIdScanner::cache_page(StoryId story, const StoryPosition& start, const TierPage& page) {
  for (; cached_bytes_ > kCacheBytes; eviction_order_.pop_front()) {
    pages_.erase(eviction_order_.front().first);
    cached_bytes_ -= eviction_order_.front().second;
  }
  std::vector<IdRecord> records;
  for (const EventView event : EventRecords(page.records.view())) {
    records.push_back({compute_id_fingerprint(event.operation_id), event.timestamp, compute_content_checksum(event)});
  }
  std::ranges::sort(records, {}, &IdRecord::fingerprint);
  const PageKey key(story, page.next_position);
  cached_bytes_ += eviction_order_.emplace_back(key, estimate_size_bytes(records)).second;
  // A page that ends inside the new one would hide it from search_cached_pages.
  pages_.erase(pages_.upper_bound({story, start}), pages_.upper_bound(key));
  pages_.emplace(key, Page{start, std::move(records)});
}

}  // namespace storylog
