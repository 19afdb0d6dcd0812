#pragma once

#include "client/read/follow/pushed_page_decoder.h"
#include "client/read/shared_read_state.h"
#include "client/read/sources/page_source.h"
#include "schema/protocol/read_messages.h"

namespace storylog {

// Reads one shard from the replicas of its partition.
//
// It reads final pages, and once it has reached closed_through it subscribes to its partition's feed. When a
// replay stops waiting, it has the leader commit an entry (the barrier) and reads the open remainder from a replica
// that has applied that entry.
class ShardSource final : public PageSource, private SubscriptionTable::Subscriber {
 public:
  class Observer {
   public:
    virtual ~Observer() = default;

    virtual void handle_predecessor(const ShardDescriptor& predecessor) = 0;
    virtual void handle_shard_end(const ShardEnd& shard_end) = 0;
    // The lower tiers hold the story below `trimmed_through`, and this shard no longer does.
    virtual void handle_trim(Timestamp trimmed_through) = 0;
    // The source has reached `range`, and makes no further progress.
    virtual void handle_lost_range(const TimeRange& range) = 0;
  };

  // A successor passes its predecessor's `handoff_time`, through which it counts as closed even if it is not open.
  ShardSource(ReadContext& context, const StorySelection& story, IdFloorCheck& id_floor_check, Observer& observer,
              const ShardDescriptor& shard, StoryPosition position, Timestamp handoff_time);
  ~ShardSource() override;

  ShardId get_shard_id() const { return shard_.id; }

  // Returns whether a replica has rejected the shard as not open since the last answer.
  bool is_reported_unknown() const { return is_reported_unknown_; }
  // Leaves the events below `timestamp`, which must be final, to another source.
  void skip_to(Timestamp timestamp);
  void request_page() override;

 private:
  enum class Phase {
    kFinal,
    kBarrier,
    kProvisional,
    kLeaderless,  // The barrier failed, so any replica's committed events are accepted.
    kAbandoned,   // No replica answered either; the replay ends as incomplete without this shard's open part.
  };

  // A ReadShardRequest to one replica.
  struct PageRequest {
    NodeEndpoint node;
    ReadShardRequest request;
    DictionaryList dictionaries;  // Those that the request lists.
    std::optional<Result<ReadShardReply>> reply;
    SharedBytes attachment;
    std::function<void(PageRequest&)> on_reply;
  };

  std::vector<NodeEndpoint> list_nodes() override { return call_.list_replicas(shard_.partition); }
  void send_attempt(const NodeEndpoint& node) override;
  bool admit_hedge() override;
  void handle_call_delay() override;
  void handle_call_failure(const Error& error) override;
  VerdictTracker::Source& get_source() override { return buffer_; }
  ShardSubscription describe_subscription() const override;
  void handle_page(FeedPage page, SharedBytes attachment) override;
  bool defer_progress(Timestamp closed_through) override;
  void handle_release() override;

  bool includes_provisional() const { return phase_ == Phase::kProvisional || phase_ == Phase::kLeaderless; }
  // Chooses the replica of a follow's next request, after a page that began at `page_start`.
  void choose_replica(Timestamp page_start, Timestamp closed_through);
  void handle_position_change();
  void end_subscription();
  void handle_decoded_page(const ReadShardReply& reply, Result<SharedBytes> records);
  void start_barrier();
  void finish_barrier(Phase next_phase, LogIndex barrier_index);
  std::shared_ptr<PageRequest> send_request(const NodeEndpoint& node, const StoryPosition& position);
  void decode_reply(PageRequest& page);
  void handle_reply(const std::string& node_name, const ReadShardReply& reply, Result<SharedBytes> records);
  Result<void> buffer_page(const ReadShardReply& reply, SharedBytes records);
  void accept_page(const ReadShardReply& reply);
  bool is_behind_barrier(const ReadShardReply& reply) const;
  bool can_skip_remainder() const;
  bool is_overdue(const ReadShardReply& reply) const;
  void estimate_closing_time(Duration close_delay, bool is_leader_overdue);

  Observer& observer_;
  ShardDescriptor shard_;
  PartitionFeed& feed_;
  Phase phase_ = Phase::kFinal;
  bool is_caught_up_;           // The last page reached closed_through.
  Duration open_duration_;      // Of the last page. It predicts when a time closes, and never shows that it has.
  bool is_decoding_ = false;    // The last attempt's page has arrived.
  bool can_subscribe_ = false;  // It has had a page since the last release, and so knows the shard's neighbours.
  bool is_reported_unknown_ = false;
  uint64_t subscription_id_ = 0;  // Zero while there is none.
  MonotonicTime attempt_time_;
  LogIndex barrier_index_ = 0;
  DictionaryCache dictionary_cache_;
  PushedPageDecoder pushed_pages_{context_.get_session(),
                                  [this](const ReadShardReply& reply, Result<SharedBytes> records) {
                                    handle_decoded_page(reply, std::move(records));
                                  }};
  std::shared_ptr<PageRequest> next_request_;  // It was sent while the page before it was being decoded.
};

}  // namespace storylog
