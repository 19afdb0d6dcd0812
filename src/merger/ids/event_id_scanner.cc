#include "merger/ids/event_id_scanner.h"

#include <algorithm>

#include "runtime/post_result.h"

namespace storylog {
namespace {

constexpr size_t kCacheBytes = 64 * kMiB;
constexpr int kMaxReadsPerStory = 4;
// A read decodes a whole row group of a segment anyway, and retries tend to concern neighboring events.
constexpr Duration kMinReadDuration = 2s;

// An id repeats if it was used again after its event expired.
std::pair<IdFingerprint, Timestamp> get_sort_key(const IdRecord& record) {
  return {record.fingerprint, record.timestamp};
}

size_t estimate_size_bytes(const std::vector<IdRecord>& records) {
  return kKiB + records.capacity() * sizeof(IdRecord);
}

}  // namespace

void EventIdScanner::find_ids(StoryId story, IdQuery query, Callback<std::vector<IdRecord>> callback) {
  std::ranges::sort(query.candidates, {}, &IdCandidate::start);
  post_result(tiers_.runtime, std::bind_front(&EventIdScanner::continue_search, this, story),
              Search{std::move(query), std::move(callback)});
}

void EventIdScanner::continue_search(StoryId story, Search search) {
  if (search_cached_pages(story, search)) return search.callback(std::move(search.records));
  if (tiers_.runtime.get_monotonic_time() > search.query.deadline) {
    return search.callback(Error{ErrorCode::kOverloaded, "the id search timed out"});
  }
  const auto& pending = reads_.get_requests();
  const auto first = pending.lower_bound({story, {Timestamp::min()}, {}});
  const auto last = pending.lower_bound({story, {Timestamp::max()}, {}});
  auto shared = std::find_if(first, last, [&](const auto& read) {
    return std::get<StoryPosition>(read.first) <= search.position &&
           search.position.timestamp < std::get<Timestamp>(read.first);
  });
  if (shared == last && std::distance(first, last) >= kMaxReadsPerStory) shared = first;
  const bool starts_read = shared == last;
  const Timestamp required_end = std::ranges::max(search.query.candidates, {}, &IdCandidate::end).end;
  const Timestamp end =
      std::clamp(search.position.timestamp + kMinReadDuration, required_end, search.query.published_through);
  const ReadKey key = starts_read ? ReadKey(story, search.position, end) : shared->first;
  const auto start_read = std::bind_front(&EventIdScanner::read_page, this, key, search.query.abandonment_count);
  // The error of another search's read may not concern this position.
  auto on_read = [this, story, starts_read, search = std::move(search)](const Result<void>& read) mutable {
    if (read || !starts_read) return continue_search(story, std::move(search));
    if (read.error().code == ErrorCode::kDataLoss) return skip_lost_range(story, std::move(search), read.error());
    search.callback(read.error());
  };
  reads_.join_request(key, start_read, std::move(on_read));
}

void EventIdScanner::read_page(const ReadKey& key, uint64_t abandonment_count, const Callback<void>& callback) {
  ReadTierRequest request{.includes_lost_ranges = true};
  std::tie(request.story, request.position, request.end) = key;
  scans_.read_page(request, [=, this](const Result<TierPage>& page) {
    if (!page) return callback(page.error());
    if (page->next_position <= request.position) {
      return callback(make_error(ErrorCode::kUnavailable, "story {} is not published at {}", request.story,
                                 request.position.timestamp));
    }
    if (page->record->abandonment_count < abandonment_count)
      return callback(Error{ErrorCode::kUnavailable, "the cached catalog record lacks an accepted loss"});
    cache_page(request.story, request.position, *page);
    callback({});
  });
}

// The range ends with the damaged blocks, or with the segment if its index is lost. If `loss` has none, each candidate
// costs its own read.
void EventIdScanner::skip_lost_range(StoryId story, Search search, const Error& loss) {
  Timestamp lost_end = search.position.timestamp + 1ns;
  if (!loss.lost_ranges.empty()) lost_end = std::max(lost_end, loss.lost_ranges.front().end);
  std::vector<IdRecord> records;
  std::erase_if(search.query.candidates, [&](const IdCandidate& candidate) {
    if (candidate.start < lost_end) records.push_back({candidate.fingerprint, candidate.start, kLostContentChecksum});
    return candidate.start < lost_end;
  });
  search.records.insert(search.records.begin(), records.begin(), records.end());
  continue_search(story, std::move(search));
}

bool EventIdScanner::search_cached_pages(StoryId story, Search& search) const {
  std::vector<IdCandidate>& candidates = search.query.candidates;
  while (!candidates.empty()) {
    search.position = std::max(search.position, StoryPosition{candidates.front().start});
    const auto page = pages_.upper_bound({story, search.position});
    if (page == pages_.end() || page->first.first != story || page->second.start > search.position) return false;
    if (page->second.abandonment_count < search.query.abandonment_count) return false;
    search.position = page->first.second;
    const std::vector<IdRecord>& records = page->second.records;
    std::erase_if(candidates, [&](const IdCandidate& candidate) {
      if (candidate.start > search.position.timestamp) return false;
      const auto record =
          std::ranges::lower_bound(records, std::pair(candidate.fingerprint, candidate.start), {}, get_sort_key);
      const bool is_found = record != records.end() && record->fingerprint == candidate.fingerprint;
      if (is_found) search.records.push_back(*record);
      return is_found || candidate.end <= search.position.timestamp;
    });
  }
  return true;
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
  std::ranges::sort(records, {}, get_sort_key);
  const PageKey key(story, page.next_position);
  cached_bytes_ += eviction_order_.emplace_back(key, estimate_size_bytes(records)).second;
  // A page that ends inside the new one would hide it from search_cached_pages.
  pages_.erase(pages_.upper_bound({story, start}), pages_.upper_bound(key));
  pages_.emplace(key, Page{start, std::move(records), page.record->abandonment_count});
}

}  // namespace storylog
