#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "keeper/claims/answered_calls.h"
#include "keeper/claims/claim_call.h"
#include "keeper/claims/full_load_queue.h"

namespace storylog::keeper {

// Serves the claims of the stories whose id owners this keeper leads in one partition. Exists from start_leading to
// stop_leading. See docs/internals/claims.md.
//
// Invariants:
// - Unless it is repeatable, a call runs at most once in this epoch: no attempt starts it after its deadline, and
//   `answered_calls_` has it until then.
// - A renewal waits for no other call but a pending take. The other calls of one claim run in the order of their
// arrival.
// - Calls and listings advance only in jobs of the keeper's schedulers.
// - A reply is sent after the commit of an entry that follows the decision, so every later leader agrees with it.
class ClaimService {
 public:
  ClaimService(PartitionContext& partition, Proposer& proposer, LoadMeter& load_meter)
      : leader_{partition, proposer, load_meter}, lease_clock_(partition, proposer) {}
  ~ClaimService();

  void handle_request(ChangeClaimRequest request, Responder<ChangeClaimReply> responder);
  void handle_request(ListClaimsRequest request, Responder<ListClaimsReply> responder);
  // Required for a request that is rejected for overload instead of being passed to handle_request.
  void handle_shed_request(const ChangeClaimRequest& request);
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
    bool is_scheduled = false;
  };
  using CallList = std::list<WaitingCall>;

  struct ClaimQueue {
    CallList renewals;
    CallList other_calls;  // Only the first one advances.

    CallList& get_calls(const ChangeClaimRequest& request) {
      return request.action == ClaimAction::kRenew ? renewals : other_calls;
    }
  };

  struct WaitingListing {
    ListClaimsRequest request;
    Responder<ListClaimsReply> responder;
    MonotonicTime deadline;
    size_t size_bytes = 0;
    // Each of these is at most one request to a coordinator.
    enum class Check : uint8_t { kUnchecked, kRequested, kChecked };
    Check cutoff = Check::kUnchecked;
    Check lease_clock = Check::kUnchecked;
    bool is_large = false;
    bool is_scheduled = false;
    CallbackScope scope;
  };
  using ListingIterator = std::list<WaitingListing>::iterator;

  struct Story {
    std::unique_ptr<ClaimStore> store;
    std::string chronicle;
    std::map<std::string, ClaimQueue> queues;  // By claim id. None is empty.
    std::list<WaitingListing> listings;
    MonotonicTime request_time;

    bool is_idle() const { return queues.empty() && listings.empty(); }
  };

  // Answers the request if it returns null.
  template <typename Reply>
  Story* require_story(ShardId shard, const Responder<Reply>& responder);
  // Requires an open id owner.
  Story& open_story(ShardId shard);
  // Answers a repeated attempt, or adds it to its waiting call. Returns false for a call's first attempt.
  bool try_join_call(const ChangeClaimRequest& request, const Responder<ChangeClaimReply>& responder);
  // Returns the reply to a call that may not start.
  std::optional<ChangeClaimReply> admit_call(const ChangeClaimRequest& request, const Story& story);
  ChronicleUsage& get_usage(const ChangeClaimRequest& request);
  // Returns null unless the story's shard is open.
  Story* find_open_story(ShardId shard);
  void resume_story(ShardId shard);
  // Adds the keys of the calls of `queue` that may advance, the renewals first.
  static void add_runnable_calls(const ClaimQueue& queue, std::vector<CallKey>& keys);
  // These two ignore a call that no longer waits.
  void schedule_call(const CallKey& key);
  Duration advance_call(const CallKey& key);
  void expire_call(const CallKey& key);
  void finish_call(Story& story, CallList::iterator waiting, ChangeClaimReply reply);
  void schedule_listing(Story& story, ListingIterator listing);
  // Returns the time that it has used, as does advance_call.
  Duration advance_listing(Story& story, ListingIterator listing);
  // Returns whether the listing need not wait for a coordinator.
  bool check_listing(Story& story, ListingIterator listing);
  void remove_listing(Story& story, ListingIterator listing);
  void remove_ended_stories();
  void reject_story(Story& story, const Rejection& rejection, bool waits_for_commit);
  // Runs one full load at a time before any call needs it, so that a later outage of the archive delays no call.
  void advance_background_load();
  void evict_tables();

  const ClaimLeader leader_;
  LeaseClock lease_clock_;
  std::map<ShardId, Story> stories_;
  std::map<CallKey, CallList::iterator> waiting_calls_;
  // The bytes of the waiting requests. Each kind has its own limit, so that it cannot displace another.
  ChronicleUsage renewal_bytes_{leader_.partition.keeper.options.append_queue_bytes / 2};
  ChronicleUsage call_bytes_{leader_.partition.keeper.options.append_queue_bytes / 2};
  ChronicleUsage listing_bytes_{leader_.partition.keeper.options.append_queue_bytes / 2};
  AnsweredCalls answered_calls_{leader_.partition.keeper.options.claim_nonce_count};
  // Of the replies to large listings. A commit encodes them all in one task.
  std::shared_ptr<size_t> uncommitted_record_count_ = std::make_shared<size_t>();
  size_t table_bytes_ = 0;  // This partition's part of ClaimContext::table_bytes.
  FullLoadQueue full_loads_;
  std::map<ShardId, Timestamp> loaded_loss_times_;  // The unaccepted ShardRecord::last_loss_at of each background load.
  std::optional<ShardId> background_shard_;         // Its full load may be running.
  MonotonicTime next_store_maintenance_time_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
