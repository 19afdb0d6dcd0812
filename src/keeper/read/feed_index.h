#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "keeper/partition_context.h"
#include "keeper/read/feed.h"
#include "keeper/read/stored_page.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// The feeds of one replica, by shard and by wake clock, so that an entry costs nothing for the feeds that it does not
// concern.
class FeedIndex final : public ShardObserver {
 public:
  explicit FeedIndex(PartitionContext& partition) : partition_(partition) {}

  void set_epoch(Epoch epoch) { epoch_ = epoch; }
  void handle_new_events(ShardId shard, std::span<const IndexEntry> events) override;
  void handle_shard_change(ShardId shard) override;
  // Must be called after each entry was applied. Does not call the log.
  void handle_applied_entry(Duration close_delay);
  // Ends all feeds, which may then outlive the index.
  void reject_feeds(const Rejection& rejection);

  // The other methods are for Feed.
  const PartitionContext& get_partition() const { return partition_; }
  Epoch get_epoch() const { return epoch_; }
  void insert_feed(Feed& feed);
  bool has_capacity(size_t subscription_count) const;
  void insert_subscription(Subscription& subscription);
  void erase_subscription(Subscription& subscription);
  // Returns FeedUpdate::page_interval for a filtered subscription of `shard`.
  Duration compute_page_interval(ShardId shard) const;
  // Returns the first page of the final range [`start`, `end`), or nothing if it is not in memory. Subscriptions with
  // equal queries share the work. `is_repacked` spends CPU time to send fewer bytes.
  std::optional<StoredPage> read_page(const StoredShard& shard, const std::shared_ptr<const SubscriptionQuery>& query,
                                      const StoryPosition& start, Timestamp end, bool is_repacked);

 private:
  struct SubscribedShard {
    Subscription::List<&Subscription::shard_hook> subscriptions;
    size_t subscription_count = 0;
    // These describe the entry that is being applied.
    Timestamp first_new_event = Timestamp::max();
    bool has_changed = false;
  };

  struct CachedPage {
    ShardId shard;
    std::shared_ptr<const SubscriptionQuery> query;
    StoryPosition start;
    StoredPage page;
  };

  struct WakeOrder {
    bool operator()(const Feed& left, const Feed& right) const {
      return left.get_wake_clock() < right.get_wake_clock();
    }
  };

  // Returns null if the shard has no subscription.
  SubscribedShard* mark_shard_modified(ShardId shard);
  void notify_subscriptions(ShardId shard_id, SubscribedShard& shard);
  bool is_close_awaited() const;
  void schedule_wake();
  void wake_due_feeds();

  PartitionContext& partition_;
  std::unordered_map<ShardId, SubscribedShard> shards_;
  std::vector<ShardId> modified_shards_;  // By the entry that is being applied.
  boost::intrusive::multiset<Feed, boost::intrusive::compare<WakeOrder>, boost::intrusive::constant_time_size<false>>
      feeds_;
  std::vector<CachedPage> cached_pages_;  // Read since the last entry.
  LogIndex applied_index_ = 0;
  Epoch epoch_;
  Duration close_delay_{};
  bool is_wake_scheduled_ = false;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
