#pragma once

#include <map>
#include <set>
#include <tuple>

#include "client/read/read_context.h"
#include "schema/protocol/follow_messages.h"

namespace storylog {

// The shards for which the reads of a session wait in one partition. It applies a FeedUpdate from any replica to them,
// and performs no I/O.
//
// Once a replica has confirmed a subscription, its source shares the progress of a group. The cost of an update
// therefore depends on the number of reads and pages, but not on the number of idle shards.
class SubscriptionTable {
 public:
  class Subscriber {
   public:
    virtual ~Subscriber() = default;

    virtual VerdictTracker::Source& get_source() = 0;
    virtual ShardSubscription describe_subscription() const = 0;
    // The page may overlap earlier ones from another replica. May remove the subscription.
    virtual void handle_page(FeedPage page, SharedBytes attachment) = 0;
    // Returns false unless a page is still being decoded. The source then advances to `closed_through` with that page.
    virtual bool defer_progress(Timestamp closed_through) = 0;
    // The subscription was removed.
    virtual void handle_release() = 0;
  };

  // What the reads need of the partition, as in FeedChange.
  struct Demand {
    Timestamp wake_clock = Timestamp::max();
    Timestamp busy_until;
    Duration page_interval = kMaxPageInterval;
  };

  // `on_demand` runs when a read needs something new. It gets the demand of that read.
  explicit SubscriptionTable(std::function<void(const Demand&)> on_demand) : on_demand_(std::move(on_demand)) {}

  // Returns the id, which is above all earlier ones. `filter` is that of the read, or empty.
  uint64_t add_subscription(Subscriber& subscriber, ReadContext& context, const EventFilter& filter,
                            Duration open_duration);
  void remove_subscription(uint64_t id);
  void release_subscriptions();
  size_t get_subscription_count() const { return subscriptions_.size(); }

  // Lists a bounded number of subscriptions above `last_id`, and raises it. Returns whether more remain.
  bool list_subscriptions(uint64_t& last_id, std::vector<SubscriptionBatch>& batches) const;
  // Ignores the wake clocks that `partition_clock` has reached.
  Demand compute_demand(Timestamp partition_clock) const;

  // Requires that all earlier updates of the same feed were applied.
  void apply_update(FeedUpdate& update, SharedBytes attachment);

 private:
  // The subscriptions of one read with one filter and open duration.
  struct Group final : ReadContext::DemandListener {
    Group(SubscriptionTable& table, ReadContext& context, const EventFilter& filter, Duration open_duration)
        : table(table), context(context), filter(filter), open_duration(open_duration) {}

    Demand get_demand() const;
    void handle_demand_change() override { table.on_demand_(get_demand()); }

    SubscriptionTable& table;
    ReadContext& context;
    const EventFilter& filter;
    Duration open_duration;
    size_t subscription_count = 0;
    std::optional<VerdictTracker::Source> progress;  // Of the confirmed subscriptions.
    uint64_t last_confirmed_id = 0;
  };

  struct Subscription {
    Subscriber* subscriber = nullptr;
    Group* group = nullptr;
  };

  void release_subscription(uint64_t id);
  void apply_closed_times(const FeedUpdate& update);

  std::function<void(const Demand&)> on_demand_;
  std::map<std::tuple<uint64_t, bool, Duration>, Group> groups_;  // By make_group_key.
  std::map<uint64_t, Subscription> subscriptions_;
  std::set<uint64_t> unconfirmed_ids_;
  uint64_t last_id_ = 0;
};

}  // namespace storylog
