#include "keeper/read/feed_index.h"
#include "core/experiment.h"
#include "core/logging.h"

#include "core/coverage.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxSubscriptionCount = 2'000'000;  // Of a keeper. Each takes about 200 bytes.
constexpr size_t kMinPacedReaderCount = 8;
constexpr size_t kMinSlowlyPacedReaderCount = 20;
constexpr size_t kMaxCachedPageCount = 8;

}  // namespace

FeedIndex::SubscribedShard* FeedIndex::mark_shard_modified(ShardId shard) {
  const auto element = shards_.find(shard);
  if (element == shards_.end()) return nullptr;
  SubscribedShard& subscribed = element->second;
  if (subscribed.first_new_event == Timestamp::max() && !subscribed.has_changed) modified_shards_.push_back(shard);
  return &subscribed;
}

void FeedIndex::handle_new_events(ShardId shard, std::span<const IndexEntry> events) {
  SubscribedShard* subscribed = mark_shard_modified(shard);
  if (subscribed == nullptr) return;
  for (const IndexEntry& event : events)
    subscribed->first_new_event = std::min(subscribed->first_new_event, event.timestamp);
}

void FeedIndex::handle_shard_change(ShardId shard) {
  if (SubscribedShard* subscribed = mark_shard_modified(shard)) subscribed->has_changed = true;
}

void FeedIndex::handle_applied_entry(Duration close_delay) {
  close_delay_ = close_delay;
  cached_pages_.clear();
  const LogIndex index = partition_.state.get_applied_index();
  // The changes of skipped entries are unknown.
  if (std::exchange(applied_index_, index) + 1 != index) {
    for (const auto& [shard_id, shard] : shards_) handle_shard_change(shard_id);
    std::ranges::sort(modified_shards_);
  }
  for (const ShardId shard_id : modified_shards_) notify_subscriptions(shard_id, shards_.at(shard_id));
  modified_shards_.clear();
  schedule_wake();
}

void FeedIndex::notify_subscriptions(ShardId shard_id, SubscribedShard& shard) {
  const StoryPosition start{std::exchange(shard.first_new_event, Timestamp::max())};
  const StoredShard* stored_shard = partition_.state.find_shard(shard_id);
  const bool has_changed = std::exchange(shard.has_changed, false) || stored_shard == nullptr;
  const SubscriptionQuery* scanned_query = nullptr;
  std::optional<Timestamp> first_match;
  for (Subscription& subscription : shard.subscriptions) {
    if (has_changed) subscription.feed->release_subscription(subscription, partition_.state.get_clock());
    if (has_changed || subscription.is_released || subscription.first_match <= start.timestamp) continue;
    const SubscriptionQuery& query = *subscription.query;
    if (scanned_query == nullptr || *scanned_query != query) {
      scanned_query = &query;
      first_match = stored_shard->index.find_first_match({start, query.end, query.hashed_filter});
    }
    if (!first_match) continue;
    const Timestamp timestamp = std::max(*first_match, subscription.reader.position.timestamp);
    if (timestamp < query.end) subscription.feed->record_match(subscription, timestamp);
  }
}

void FeedIndex::reject_feeds(const Rejection& rejection) {
  while (!feeds_.empty()) {
    partition_.keeper.node.runtime.post_task(feeds_.begin()->get_due_handler());
    feeds_.begin()->reject_subscriptions(rejection);
  }
}

void FeedIndex::insert_feed(Feed& feed) {
  feeds_.insert(feed);
  schedule_wake();
}

bool FeedIndex::has_capacity(size_t subscription_count) const {
  return partition_.keeper.subscription_count + subscription_count <= kMaxSubscriptionCount;
}

void FeedIndex::insert_subscription(Subscription& subscription) {
  SubscribedShard& shard = shards_[subscription.reader.shard];
  shard.subscriptions.push_back(subscription);
  ++shard.subscription_count;
  ++partition_.keeper.subscription_count;
}

void FeedIndex::erase_subscription(Subscription& subscription) {
  subscription.shard_hook.unlink();
  if (--shards_.at(subscription.reader.shard).subscription_count == 0) shards_.erase(subscription.reader.shard);
  --partition_.keeper.subscription_count;
}

Duration FeedIndex::compute_page_interval(ShardId shard) const {
  constexpr Duration kOverloadedCloseDelay = kMaxPageInterval;
  const size_t reader_count = shards_.at(shard).subscription_count;
  if (reader_count < kMinPacedReaderCount) return 0ns;
  if (int t = get_experiment().page) return t * 1us;
  if (reader_count >= kMinSlowlyPacedReaderCount && close_delay_ > kOverloadedCloseDelay) return kMaxPageInterval;
  const Duration interval = std::max(partition_.keeper.tick_selector.get_tick(), kShortTick);
  return reader_count >= kMinSlowlyPacedReaderCount ? 2 * interval : interval;
}

std::optional<StoredPage> FeedIndex::read_page(const StoredShard& shard,
                                               const std::shared_ptr<const SubscriptionQuery>& query,
                                               const StoryPosition& start, Timestamp end, bool is_repacked) {
  const ShardId shard_id = shard.record.shard.id;
  // Equal queries have the same `end` until the next entry.
  for (const CachedPage& cached : cached_pages_) {
    if (cached.shard != shard_id || cached.start != start || *cached.query != *query) continue;
    STORYLOG_COVER("keeper.page_shared");
    return cached.page;
  }
  PageSelection selection = shard.index.select_page({start, end, query->hashed_filter, query->max_bytes});
  std::optional<std::string> stored_bytes = partition_.log.find_cached_payload_ranges(selection.payload_ranges);
  if (!stored_bytes) return std::nullopt;
  StoredPage page = assemble_stored_page({.position = start, .filter = query->filter, .max_bytes = query->max_bytes},
                                         std::move(selection), std::move(*stored_bytes));
  if (is_repacked) repack_page(page, partition_.state.list_dictionaries(shard_id));
  if (shards_.at(shard_id).subscription_count > 1) {
    if (cached_pages_.size() == kMaxCachedPageCount) cached_pages_.erase(cached_pages_.begin());
    cached_pages_.push_back({shard_id, query, start, page});
  }
  return page;
}

bool FeedIndex::is_close_awaited() const {
  // The next idle entry comes early enough to request frequent closes for any later wake clock.
  const Duration horizon = partition_.keeper.options.replication.idle_interval * 3 / 2;
  return !feeds_.empty() && feeds_.begin()->get_wake_clock() <= partition_.state.get_clock() + horizon;
}

void FeedIndex::schedule_wake() {
  if (is_wake_scheduled_ || !is_close_awaited()) return;
  is_wake_scheduled_ = true;
  partition_.keeper.node.runtime.post_task(scope_.bind([this] { wake_due_feeds(); }));
}

void FeedIndex::wake_due_feeds() {
  // A handler reorders or destroys feeds.
  std::vector<Task> handlers;
  for (auto feed = feeds_.begin(); feed != feeds_.end() && feed->is_due(); ++feed)
    handlers.push_back(feed->get_due_handler());
  for (const Task& handler : handlers) handler();
  is_wake_scheduled_ = false;
  if (is_close_awaited()) partition_.log.request_frequent_closes();
}

}  // namespace storylog::keeper
