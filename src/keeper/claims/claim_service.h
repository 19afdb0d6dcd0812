#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "keeper/claims/claim_call.h"
#include "keeper/claims/full_load_queue.h"

namespace storylog::keeper {

// Serves the claims of the stories whose id owners this keeper leads in one partition. Exists from start_leading to
// stop_leading. See docs/internals/claims.md.
//
// Invariants:
// - A call runs at most once in this epoch: its reply is remembered until its deadline, and no later attempt starts it.
// - The calls of one claim run in the order of their arrival.
// - A reply is sent after the commit of an entry that follows the decision, so every later leader agrees with it.
class ClaimService {
 public:
  ClaimService(PartitionContext& partition, Proposer& proposer, LoadMeter& load_meter)
      : leader_{partition, proposer, load_meter}, lease_clock_(partition, proposer) {}
  ~ClaimService();

  void handle_request(ChangeClaimRequest request, Responder<ChangeClaimReply> responder);
  void handle_request(ListClaimsRequest request, Responder<ListClaimsReply> responder);
  // Loads the table although no call needs it, so that its claims end or are extended, and the mergers may delete more.
  void load_table(ShardId shard);
  // Required after each entry that ends a shard. Does not call the log.
  void handle_shard_end();
  // See ClaimStore::handle_loss_change.
  void handle_loss_change(ShardId shard);
  // Required about every 100 ms.
  void run_maintenance();
  // Required before destruction. Does not call the log.
  void reject_waiting_requests(const Rejection& rejection);

 private:
  using CallKey = std::pair<ShardId, std::string>;  // With the nonce.

  struct WaitingCall {
    std::unique_ptr<ClaimCall> call;
    std::vector<Responder<ChangeClaimReply>> responders;  // Of its attempts.
    std::unique_ptr<Timer> deadline_timer;
  };
  using CallQueue = std::list<WaitingCall>;

  struct WaitingListing {
    ListClaimsRequest request;
    Responder<ListClaimsReply> responder;
    MonotonicTime deadline;
    // Each of these is at most one request to a coordinator.
    enum class Check : uint8_t { kUnchecked, kRequested, kChecked };
    Check cutoff = Check::kUnchecked;
    Check lease_clock = Check::kUnchecked;
    CallbackScope scope;
  };

  struct Story {
    std::unique_ptr<ClaimStore> store;
    std::map<std::string, CallQueue> queues;  // By claim id. None is empty.
    std::list<WaitingListing> listings;
    MonotonicTime request_time;

    bool is_idle() const { return queues.empty() && listings.empty(); }
  };

  // Answers the request if it returns null.
  template <typename Reply>
  Story* require_story(ShardId shard, const Responder<Reply>& responder);
  // Requires an open id owner.
  Story& open_story(ShardId shard);
  std::optional<Rejection> admit_call(const ChangeClaimRequest& request, const Story& story);
  // Returns null unless the story's shard is open.
  Story* find_open_story(ShardId shard);
  void resume_story(ShardId shard);
  void resume_queue(ShardId shard, const std::string& claim_id);
  void expire_call(ShardId shard, const std::string& claim_id, CallQueue::iterator waiting);
  void finish_call(CallQueue& queue, CallQueue::iterator waiting, ChangeClaimReply reply);
  // Returns whether the listing was answered.
  bool try_finish_listing(Story& story, std::list<WaitingListing>::iterator listing);
  void remove_ended_stories();
  void reject_story(Story& story, const Rejection& rejection, bool waits_for_commit);
  // Runs one full load at a time before any call needs it, so that a later outage of the archive delays no call.
  void advance_background_load();
  void evict_tables();

  const ClaimLeader leader_;
  LeaseClock lease_clock_;
  std::map<ShardId, Story> stories_;
  std::map<CallKey, WaitingCall*> waiting_calls_;
  size_t waiting_bytes_ = 0;
  std::map<CallKey, ChangeClaimReply> replies_;
  std::multimap<Timestamp, std::map<CallKey, ChangeClaimReply>::iterator> replies_by_deadline_;
  size_t table_bytes_ = 0;  // This partition's part of ClaimContext::table_bytes.
  FullLoadQueue full_loads_;
  std::optional<ShardId> background_shard_;  // Its full load may be running.
  MonotonicTime next_store_maintenance_time_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
