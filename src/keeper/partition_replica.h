#pragma once

#include <memory>

#include "keeper/append/appender.h"
#include "keeper/append/id_owner.h"
#include "keeper/claims/claim_service.h"
#include "keeper/read/feed_index.h"
#include "keeper/read/route_watchers.h"
#include "keeper/read/shard_reader.h"
#include "keeper/rejections.h"
#include "keeper/shards/early_request_queue.h"
#include "keeper/shards/handoff_driver.h"
#include "keeper/shards/shard_commands.h"
#include "schema/claim_retention_messages.h"

namespace storylog::keeper {

// One keeper's replica of one partition: its state machine, and the entry point of its requests.
class PartitionReplica final : public StateMachine {
 public:
  // Does not call `log`.
  PartitionReplica(KeeperContext& keeper, PartitionId partition, ReplicatedLog& log,
                   PublishedIdsFactory create_published_ids);

  void apply_entry(const LogEntry& entry) override;
  void start_leading() override;
  void stop_leading() override;
  EntryContent take_entry_content() override { return leadership_->proposer.take_entry_content(); }
  EntryContent make_loss_content() const override;
  void handle_route_change() override;
  EntryContent compact_entry(const LogEntry& entry, RetainedEvents& retained) const override;
  bool needs_compaction(const RetainedEvents& retained) const override;

  // Returns null unless this replica leads the partition, and accepts the dictionary that `request` names.
  SharedDictionary find_dictionary(const AppendRequest& request) const;
  void handle_append(AppendCall call);
  void handle_request(RegisterIdsRequest request, Responder<RegisterIdsReply> responder);
  void handle_request(const ResolveIdsRequest& request, const Responder<ResolveIdsReply>& responder);
  void handle_request(ReadShardRequest request, Responder<ReadShardReply> responder);
  void handle_request(const ResolveNowRequest& request, Responder<ResolveNowReply> responder);
  void handle_request(ChangeClaimRequest request, Responder<ChangeClaimReply> responder);
  void handle_request(ListClaimsRequest request, Responder<ListClaimsReply> responder);
  void handle_request(const GetClaimFloorRequest& request, const Responder<GetClaimFloorReply>& responder);
  void handle_request(const GetRouteRequest& request, Responder<PartitionRoute> responder);
  void handle_request(const HandOffShardRequest& request, Responder<ControlReply> responder);

  // Handles the other requests of ShardCommands.
  template <typename Request>
  void handle_request(const Request& request, Responder<typename Request::Reply> responder) {
    if (send_data_loss(responder)) return;
    if (auto rejection = check_command_capacity()) return send_rejection(responder, std::move(*rejection));
    if constexpr (std::is_same_v<Request, DescribeShardRequest>) {
      const ShardRecord* record = leadership_->proposer.find_shard(request.shard);
      if (record != nullptr && !responder.require_right(Right::kRead, record->story.path)) return;
    }
    constexpr bool kIsFromMerger =
        std::is_same_v<Request, ListUnpublishedShardsRequest> || std::is_same_v<Request, TrimStoriesRequest>;
    leadership_->proposer.reply_after_commit(std::move(responder), leadership_->commands.execute_request(request),
                                             kIsFromMerger ? EntryTiming::kTick : EntryTiming::kImmediate);
    leadership_->handoffs.stop_cancelled_handoffs();
    if constexpr (std::is_same_v<Request, RestoreShardRequest>) leadership_->handoffs.resume_handoff(request.shard.id);
    if constexpr (std::is_same_v<Request, AcceptShardLossRequest> ||
                  std::is_same_v<Request, AnnounceSegmentLossRequest>)
      leadership_->claims.handle_loss_change(request.shard);
  }

  // Makes this replica, if it leads and needs the notice's sender, reject new events for a short time.
  void apply_back_pressure(const BackPressureNotice& notice);
  // Calls apply_back_pressure here, and on the leader if this keeper is a member of the active epoch.
  void report_back_pressure(const std::string& source, const std::string& cause, bool is_exhausted);
  void apply_index_space(const IndexSpaceNotice& notice);
  // Calls apply_index_space on the leader, if this keeper is a member of the active epoch.
  void report_index_space(uint64_t free_bytes, uint64_t reserved_bytes);
  bool is_replaceable() const { return partition_.log.is_replaceable(); }
  // Trims the log, and does a leader's periodic work. `interval` is the time since the previous call.
  void run_maintenance(Duration interval);
  bool release_trimmed_memory() { return partition_.state.release_trimmed_memory(); }
  // Answers every waiting request, without calling the log, before the replica is removed.
  void fail_requests();

  const PartitionRoute& get_route() const { return route_watchers_.get_route(); }
  FeedIndex& get_feed_index() { return feed_index_; }
  size_t get_index_bytes() const { return partition_.state.get_index_bytes(); }
  const PartitionState& get_state() const { return partition_.state; }
  // Adds nothing unless the replica serves reads.
  void add_open_shards(const GetShardsRequest& request, GetShardsReply& reply) const;
  PartitionLoad make_load_report() const;
  void add_chronicle_loads(ChronicleLoads& loads) const {
    if (leadership_) leadership_->load_meter.add_chronicle_loads(partition_.state, loads);
  }

 private:
  struct Leadership {
    explicit Leadership(PartitionContext& partition);

    Proposer proposer;
    LoadMeter load_meter;
    Appender appender;
    IdOwner id_owner;
    ClaimService claims;
    ShardCommands commands;
    HandoffDriver handoffs;
    EarlyRequestQueue early_requests;
  };

  // Returns why the log does not advance, if a keeper's lack of disk space or memory may be the cause.
  std::optional<std::string> find_stall_cause() const;
  Rejection make_not_leader_rejection() const;
  // Sends kDataLoss and returns true if that is why the partition has no leader.
  bool send_data_loss(const ReplyChannel& channel) const;
  std::optional<Rejection> check_command_capacity() const;
  // Returns null unless another keeper is known to lead.
  const NodeEndpoint* find_remote_leader() const;
  // Sends `notice` to the leader if this keeper is a follower in the active epoch.
  template <typename Notice>
  void notify_leader(const Notice& notice);
  // Returns whether the caller's token may append to the shard, and answers the call if not.
  bool authorize_append(const AppendCall& call) const;
  // Returns whether it has moved `request` to the EarlyRequestQueue.
  template <typename Request>
  bool try_hold_request(ShardId shard, Request& request, const Responder<typename Request::Reply>& responder);
  template <typename Request>
  void handle_claim_request(Request request, Responder<typename Request::Reply> responder);

  PartitionContext partition_;
  RouteWatchers route_watchers_;
  ShardReader reader_;
  FeedIndex feed_index_;
  std::unique_ptr<Leadership> leadership_;
};

}  // namespace storylog::keeper
