#pragma once

#include <boost/intrusive/list.hpp>
#include <boost/intrusive/set.hpp>

#include <map>
#include <memory>
#include <vector>

#include "keeper/state/event_index.h"
#include "rpc/rpc_server.h"
#include "schema/protocol/follow_messages.h"

namespace storylog::keeper {

class Feed;
class FeedIndex;

// What the subscriptions of a SubscriptionBatch share.
struct SubscriptionQuery {
  EventFilter filter;
  HashedFilter hashed_filter;
  Timestamp end;
  uint32_t max_bytes = 0;
  Duration open_duration{};

  bool operator==(const SubscriptionQuery& other) const {
    return end == other.end && max_bytes == other.max_bytes && open_duration == other.open_duration &&
           filter.kinds == other.filter.kinds && filter.run_ids == other.filter.run_ids;
  }
};

// Invariant: the shard has no unsent matching event below `first_match`.
struct Subscription {
  using Hook = boost::intrusive::list_member_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;
  template <Hook Subscription::*kHook>
  using List = boost::intrusive::list<Subscription, boost::intrusive::member_hook<Subscription, Hook, kHook>,
                                      boost::intrusive::constant_time_size<false>>;

  Feed* feed = nullptr;
  std::shared_ptr<const SubscriptionQuery> query;
  ShardSubscription reader;  // Its position and dictionaries are those after the last page.
  Timestamp first_match = Timestamp::max();
  bool is_released = false;
  Hook shard_hook;
  Hook pending_hook;
};

// The subscriptions that one client has in one replica. It computes their updates, and performs no I/O.
class Feed : public boost::intrusive::set_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // `index` runs `on_due` once is_due() has become true. `phase` is that of the FollowRequest.
  Feed(FeedIndex& index, Duration phase, Task on_due);
  // Creates a feed whose only update is `rejection`.
  explicit Feed(Rejection rejection);
  Feed(const Feed&) = delete;
  Feed& operator=(const Feed&) = delete;
  ~Feed();

  // Returns kInvalidArgument for a malformed subscription. Releases those that the caller of `channel` may not read.
  Result<void> apply_change(FeedChange change, const ReplyChannel& channel);
  // Ends the feed, which no longer uses its index.
  void reject_subscriptions(Rejection rejection);

  // The subscription's shard may have an unsent matching event at `timestamp`.
  void record_match(Subscription& subscription, Timestamp timestamp);
  // Ends the subscription in the next update, which is due at `wake_clock` at the latest.
  void release_subscription(Subscription& subscription, Timestamp wake_clock);

  // Returns the partition clock at which an update is due.
  Timestamp get_wake_clock() const { return wake_clock_; }
  const Task& get_due_handler() const { return on_due_; }
  bool is_due() const;
  // Returns whether the partition has advanced since the last update.
  bool has_progress() const;
  void wake_at_next_commit();

  // Appends the parts of the reply's attachment to `parts`, and subtracts their size from `available_bytes`. A
  // subscription whose events do not fit is released.
  FeedUpdate take_update(std::vector<SharedBytes>& parts, size_t& available_bytes);

 private:
  Result<void> add_subscriptions(SubscriptionBatch batch, const ReplyChannel& channel);
  void start_subscription(Subscription& subscription, const ReplyChannel& channel);
  void remove_subscription(uint64_t id);
  // Returns false if the subscription must be released.
  bool add_page(Subscription& subscription, FeedUpdate& update, std::vector<SharedBytes>& parts,
                size_t& available_bytes);
  void update_wake_clock();

  FeedIndex* index_ = nullptr;
  std::optional<Rejection> rejection_;
  Duration phase_{};
  Task on_due_;
  std::map<uint64_t, Subscription> subscriptions_;
  Subscription::List<&Subscription::pending_hook> pending_subscriptions_;  // They have a match, or are released.
  std::shared_ptr<const SubscriptionQuery> last_query_;
  std::map<Duration, size_t> counts_by_open_duration_;
  size_t unfiltered_count_ = 0;
  uint64_t last_subscription_ = 0;
  Duration requested_interval_{};

  // All of these are partition clocks.
  Timestamp sent_clock_;
  Timestamp requested_clock_;
  Timestamp busy_until_;
  Timestamp paced_until_;                      // Events and busy_until_ cause no update before it.
  Timestamp event_clock_ = Timestamp::max();   // It closes the first unsent event.
  Timestamp notice_clock_ = Timestamp::max();  // A release or a confirmation is due at it.
  Timestamp wake_clock_ = Timestamp::max();
};

}  // namespace storylog::keeper
