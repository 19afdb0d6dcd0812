#pragma once

#include <map>
#include <string>

#include "client/read/follow/follow_stream.h"
#include "client/read/follow/subscription_table.h"
#include "client/read/sources/hedged_call.h"

namespace storylog {

// Keeps a session's subscriptions of one partition on a replica that advances.
//
// The wait for each advance is a HedgedCall, and an attempt is a feed with all subscriptions on one replica. A feed
// stays open until another one has advanced, so a change of replica causes no gap.
class PartitionFeed final : private HedgedCall::Handler, private FollowStream::FeedHandler {
 public:
  PartitionFeed(Session& session, PartitionId partition);

  // These are those of SubscriptionTable.
  uint64_t add_subscription(SubscriptionTable::Subscriber& subscriber, ReadContext& context, const EventFilter& filter,
                            Duration open_duration);
  void remove_subscription(uint64_t id);

 private:
  struct ReplicaFeed {
    NodeEndpoint node;
    FollowStream* stream = nullptr;
    bool is_attempt = false;  // The call waits for its result.
    uint64_t last_sent_id = 0;
    std::vector<uint64_t> removed_ids;
    SubscriptionTable::Demand sent_demand;
    Timestamp partition_clock;  // Of its last update.

    bool covers_demand(const SubscriptionTable::Demand& demand, Timestamp known_clock) const;
  };

  std::vector<NodeEndpoint> list_nodes() override { return call_.list_replicas(partition_); }
  void send_attempt(const NodeEndpoint& node) override;
  void handle_call_delay() override;
  void handle_call_failure(const Error& error) override;
  bool take_change(FeedChange& change) override;
  void handle_update(FeedUpdate update, SharedBytes attachment) override;
  void handle_stream_failure(uint64_t feed, const Error& error) override;

  void start_call();
  void record_update_times(const FeedUpdate& update);
  bool is_stalled() const;
  SubscriptionTable::Demand compute_demand() const;
  void send_demand(const SubscriptionTable::Demand& demand);
  // Decides which replicas keep a feed after `update`.
  void choose_replicas(const FeedUpdate& update);
  void end_feed(uint64_t feed, const Result<FeedUpdate>& cause);
  void close_feeds(const std::function<bool(uint64_t, const ReplicaFeed&)>& should_close);
  void stop_if_unused();

  Session& session_;
  PartitionId partition_;
  HedgedCall call_;
  SubscriptionTable table_;
  std::map<uint64_t, ReplicaFeed> feeds_;
  Timestamp partition_clock_;  // The highest of any update.
  MonotonicTime progress_time_;
  MonotonicTime update_time_;
  Duration peak_update_gap_{};
  // An update's age is the time from its partition clock to its sending.
  Duration peak_update_age_{};
  Duration excess_update_age_{};  // By how much the last update's age exceeded the peak.
  Duration max_silence_{};  // After it, the reads ask the replicas themselves, to get an error within their timeouts.
};

}  // namespace storylog
