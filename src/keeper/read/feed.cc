#include "keeper/read/feed.h"

#include "core/coverage.h"
#include "keeper/read/feed_index.h"
#include "keeper/rejections.h"

namespace storylog::keeper {
namespace {

// Returns whether a ReadShardReply for `position` would have nothing to report but events and the closed time.
bool can_push_events(const StoredShard* shard, const SubscriptionQuery& query, Timestamp position) {
  if (shard == nullptr) return false;
  const ShardRecord& record = shard->record;
  return record.is_open() && record.story.get_open_duration() == query.open_duration &&
         position >= record.trimmed_through && position >= record.lost_range.end;
}

void keep_newest_hashes(std::vector<uint64_t>& hashes) {
  if (hashes.size() > kReaderDictionaryCount) hashes = {hashes.end() - kReaderDictionaryCount, hashes.end()};
}

}  // namespace

Feed::Feed(FeedIndex& index, Duration phase, Task on_due) : index_(&index), phase_(phase), on_due_(std::move(on_due)) {
  if (!index.get_partition().log.check_readable()) wake_clock_ = notice_clock_ = Timestamp();
  index_->insert_feed(*this);
}

Feed::Feed(Rejection rejection) : rejection_(std::move(rejection)) {}

Feed::~Feed() {
  while (!subscriptions_.empty()) remove_subscription(subscriptions_.begin()->first);
}

void Feed::reject_subscriptions(Rejection rejection) {
  while (!subscriptions_.empty()) remove_subscription(subscriptions_.begin()->first);
  unlink();
  index_ = nullptr;
  rejection_ = std::move(rejection);
}

Result<void> Feed::apply_change(FeedChange change, const ReplyChannel& channel) {
  for (const uint64_t id : change.removed) remove_subscription(id);
  for (SubscriptionBatch& batch : change.added) {
    if (!rejection_ && !index_->has_capacity(batch.subscriptions.size()))
      reject_subscriptions(make_overload_rejection("too many reads wait on this keeper"));
    if (rejection_) break;
    if (auto added = add_subscriptions(std::move(batch), channel); !added) return added;
  }
  if (rejection_) return {};
  last_subscription_ = std::max(last_subscription_, change.last_subscription);
  requested_clock_ = change.wake_clock;
  busy_until_ = change.busy_until;
  requested_interval_ = std::min(change.page_interval, kMaxPageInterval);
  update_wake_clock();
  return {};
}

Result<void> Feed::add_subscriptions(SubscriptionBatch batch, const ReplyChannel& channel) {
  if (auto valid = validate_read({.filter = batch.filter, .max_bytes = batch.max_bytes}); !valid) return valid;
  SubscriptionQuery query{batch.filter, HashedFilter(batch.filter), batch.end, batch.max_bytes, batch.open_duration};
  if (!last_query_ || *last_query_ != query) last_query_ = std::make_shared<SubscriptionQuery>(std::move(query));
  for (ShardSubscription& reader : batch.subscriptions) {
    if (auto valid = validate_read({.position = reader.position}); !valid) return valid;
    if (reader.id <= last_subscription_) {
      return make_error(ErrorCode::kInvalidArgument, "subscription id={} is not above the previous id={}", reader.id,
                        last_subscription_);
    }
    last_subscription_ = reader.id;
    keep_newest_hashes(reader.dictionary_hashes);
    Subscription& subscription = subscriptions_.try_emplace(subscriptions_.end(), reader.id)->second;
    subscription.feed = this;
    subscription.query = last_query_;
    subscription.reader = std::move(reader);
    start_subscription(subscription, channel);
  }
  return {};
}

void Feed::start_subscription(Subscription& subscription, const ReplyChannel& channel) {
  const SubscriptionQuery& query = *subscription.query;
  ++counts_by_open_duration_[query.open_duration];
  if (is_empty_filter(query.filter)) ++unfiltered_count_;
  index_->insert_subscription(subscription);

  const PartitionContext& partition = index_->get_partition();
  const Timestamp clock = partition.state.get_clock();
  const StoryPosition& position = subscription.reader.position;
  const StoredShard* shard = partition.state.find_shard(subscription.reader.shard);
  if (!can_push_events(shard, query, position.timestamp) ||
      !channel.has_right(Right::kRead, shard->record.story.path)) {
    // Another replica may tell the client to subscribe again, so an immediate release could cause a busy loop.
    return release_subscription(subscription, clock + 1ns);
  }
  if (const auto first_match = shard->index.find_first_match({position, query.end, query.hashed_filter}))
    record_match(subscription, *first_match);
  if (compute_closed_time(clock, query.open_duration) > position.timestamp) notice_clock_ = clock;
}

void Feed::remove_subscription(uint64_t id) {
  const auto element = subscriptions_.find(id);
  if (element == subscriptions_.end()) return;
  const SubscriptionQuery& query = *element->second.query;
  if (--counts_by_open_duration_.at(query.open_duration) == 0) counts_by_open_duration_.erase(query.open_duration);
  if (is_empty_filter(query.filter)) --unfiltered_count_;
  index_->erase_subscription(element->second);
  subscriptions_.erase(element);
}

void Feed::record_match(Subscription& subscription, Timestamp timestamp) {
  subscription.first_match = std::min(subscription.first_match, timestamp);
  if (!subscription.pending_hook.is_linked()) pending_subscriptions_.push_back(subscription);
  event_clock_ = std::min(event_clock_, compute_closing_clock(timestamp + 1ns, subscription.query->open_duration));
  update_wake_clock();
}

void Feed::release_subscription(Subscription& subscription, Timestamp wake_clock) {
  subscription.is_released = true;
  if (!subscription.pending_hook.is_linked()) pending_subscriptions_.push_back(subscription);
  notice_clock_ = std::min(notice_clock_, wake_clock);
  update_wake_clock();
}

bool Feed::is_due() const { return rejection_ || wake_clock_ <= index_->get_partition().state.get_clock(); }

bool Feed::has_progress() const { return rejection_ || sent_clock_ < index_->get_partition().state.get_clock(); }

void Feed::wake_at_next_commit() {
  notice_clock_ = std::min(notice_clock_, sent_clock_ + 1ns);
  update_wake_clock();
}

void Feed::update_wake_clock() {
  const Timestamp busy_clock = sent_clock_ < busy_until_ ? sent_clock_ + 1ns : Timestamp::max();
  const Timestamp wake_clock = std::min({std::max(std::min(event_clock_, busy_clock), paced_until_), notice_clock_,
                                         requested_clock_ > sent_clock_ ? requested_clock_ : Timestamp::max()});
  if (wake_clock == wake_clock_) return;
  unlink();
  wake_clock_ = wake_clock;
  index_->insert_feed(*this);
}

FeedUpdate Feed::take_update(std::vector<SharedBytes>& parts, size_t& available_bytes) {
  if (rejection_) return {.rejection = rejection_};
  const PartitionContext& partition = index_->get_partition();
  if (const Result<void> readable = partition.log.check_readable(); !readable)
    return {.rejection = make_wrong_keeper_rejection(readable.error().message, partition.log.get_route())};

  const Timestamp clock = partition.state.get_clock();
  FeedUpdate update{.last_subscription = last_subscription_,
                    .partition_clock = clock,
                    .epoch = index_->get_epoch(),
                    .cluster_time = partition.keeper.node.clock.get_time()};
  if (unfiltered_count_ == 0 && !subscriptions_.empty())
    update.page_interval = index_->compute_page_interval(subscriptions_.begin()->second.reader.shard);

  event_clock_ = notice_clock_ = Timestamp::max();
  Subscription::List<&Subscription::pending_hook> pending;
  pending.swap(pending_subscriptions_);
  while (!pending.empty()) {
    Subscription& subscription = pending.front();
    pending.pop_front();
    if (subscription.is_released || !add_page(subscription, update, parts, available_bytes)) {
      STORYLOG_COVER("keeper.subscription_released");
      update.released.push_back(subscription.reader.id);
      remove_subscription(subscription.reader.id);
    } else if (subscription.first_match != Timestamp::max()) {
      record_match(subscription, subscription.first_match);
    }
  }
  for (const auto& [open_duration, count] : counts_by_open_duration_)
    update.closed_times.push_back({open_duration, compute_closed_time(clock, open_duration)});

  // An event that follows a pause is not delayed.
  const Duration interval = std::max(update.page_interval, requested_interval_);
  if (interval > 0ns && (!update.pages.empty() || clock < busy_until_))
    paced_until_ = compute_next_tick(clock + phase_, interval) - phase_;
  sent_clock_ = clock;
  update_wake_clock();
  return update;
}

bool Feed::add_page(Subscription& subscription, FeedUpdate& update, std::vector<SharedBytes>& parts,
                    size_t& available_bytes) {
  const PartitionState& state = index_->get_partition().state;
  const SubscriptionQuery& query = *subscription.query;
  ShardSubscription& reader = subscription.reader;
  const StoredShard* shard = state.find_shard(reader.shard);
  if (!can_push_events(shard, query, subscription.first_match)) return false;
  const Timestamp end = std::min(query.end, compute_closed_time(state.get_clock(), query.open_duration));
  if (subscription.first_match >= end) return true;
  if (available_bytes == 0) return false;

  const StoryPosition start = std::max(reader.position, {subscription.first_match});
  std::optional<StoredPage> page =
      index_->read_page(*shard, subscription.query, start, end, update.page_interval > 0ns);
  if (!page) return false;
  FeedPage& feed_page = update.pages.emplace_back();
  for (const SharedDictionary& dictionary :
       select_missing_dictionaries(*page, state.list_dictionaries(reader.shard), reader.dictionary_hashes)) {
    feed_page.dictionaries.emplace_back(dictionary->get_bytes().view());
    available_bytes -= std::min(available_bytes, dictionary->get_bytes().size());
    reader.dictionary_hashes.push_back(dictionary->get_hash());
  }
  keep_newest_hashes(reader.dictionary_hashes);
  feed_page.subscription = reader.id;
  feed_page.ids_expired_through = shard->record.ids_expired_through;
  feed_page.next_position = reader.position = page->next_position;
  feed_page.size_bytes = page->attachment.size();
  feed_page.record_locations = view_array<RecordLocation>(page->locations);
  available_bytes -= std::min(available_bytes, page->attachment.size() + feed_page.record_locations.size());
  parts.push_back(std::move(page->attachment));
  if (reader.position.timestamp < end) return false;

  const bool has_later_event = shard->record.highest_timestamp >= end;
  subscription.first_match =
      (has_later_event ? shard->index.find_first_match({reader.position, query.end, query.hashed_filter})
                       : std::nullopt)
          .value_or(Timestamp::max());
  return true;
}

}  // namespace storylog::keeper
