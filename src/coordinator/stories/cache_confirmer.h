#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>

#include "client/session.h"
#include "coordinator/cluster/cluster_monitor.h"
#include "coordinator/stories/creation_barrier.h"
#include "coordinator/stories/story_cache.h"
#include "role/node_context.h"
#include "runtime/periodic_timer.h"
#include "schema/story_cache_messages.h"

namespace storylog {

// Bounds the age of the story cache. A confirmation proves that the cache has every creation, deletion and change of a
// retention that was committed before the confirmation began. It comes from the metadata store or, if that does not
// answer, from another coordinator, which also supplies the missing records.
//
// Retention is applied only up to the last confirmation, because it may have been extended since, and not at all while
// an extension is pending. A confirmation includes the running time at its start, so every coordinator that adopts it
// computes the same cutoffs.
class CacheConfirmer {
 public:
  // For an answer that depends on a retention. It is about the difference between two nodes' clocks.
  static constexpr Duration kMaxExpiryAge = 10ms;
  // For other answers. Only a cache that has also missed an announcement is then outdated.
  static constexpr Duration kMaxAge = 1500ms;

  // The arguments must outlive this object.
  CacheConfirmer(const NodeContext& node, Session& session, ClusterMonitor& cluster, StoryCache& stories);

  // Registers the handlers and starts the periodic confirmations. Requires that `stories` is loaded.
  void start_confirmations();

  bool is_confirmed(Duration max_age) const { return is_confirmed_since(get_time() - max_age); }
  // Runs `on_done` once a confirmation is at most `max_age` older than this call, which may be at once. Without one, it
  // runs after a short timeout, so that lookups continue while the metadata store is down. With kMaxExpiryAge, it first
  // adopts the confirmations of the live coordinators, which may have reported a later expiry.
  void wait_for_confirmation(Duration max_age, Task on_done);
  // See CreationBarrier.
  void wait_for_creations(Callback<bool> callback) { barrier_.wait_for_creations(std::move(callback)); }

  // Returns the time below which reads of the story of `record` are kExpired, as of the last confirmation.
  Timestamp get_expired_through(const StoryRecord& record) const;
  // Returns the cutoff of `record.retention` at the last confirmation, even if an extension is pending.
  Timestamp compute_cutoff(const StoryRecord& record) const;

  // Sends the cached record of `path` to the other coordinators, whose watches may lag. Waits for the live ones.
  void announce_story(const std::string& path, const Task& on_done);

 private:
  struct Confirmation {
    MonotonicTime start_time;
    RunningTime running_time;
    // The `start_time` of the last confirmation whose `running_time` reached the cluster time. It lags after a pause of
    // the process or an outage of the metadata store, until the clock has saved or read the time again.
    std::optional<MonotonicTime> running_time_current_at;
  };
  struct Waiter {
    MonotonicTime min_start_time;
    MonotonicTime deadline;
    MonotonicTime min_deadline;  // A lasting lag of the running time does not shorten `deadline` below it.
    std::optional<MonotonicTime> min_peer_request_time;  // Present if it also waits for the live coordinators.
    Task on_done;
  };
  // What the first page of a listing reports. It holds for the own cache once all pages have been applied.
  struct PeerState {
    Revision revision;
    std::optional<Confirmation> confirmation;
  };

  MonotonicTime get_time() const { return node_.runtime.get_monotonic_time(); }
  bool is_confirmed_since(MonotonicTime time) const { return confirmation_ && confirmation_->start_time >= time; }
  Revision get_revision() const { return std::max(stories_.get_records().get_revision(), peer_revision_); }
  bool is_running_time_current_since(MonotonicTime time) const {
    return confirmation_ && confirmation_->running_time_current_at >= time;
  }
  bool is_store_overdue() const;
  bool is_due(const Waiter& waiter) const;
  bool is_awaiting_peer(const Waiter& waiter, const NodeStatus& peer) const;
  bool is_awaiting_peers(const Waiter& waiter) const;
  void request_confirmation();
  void read_store();
  void confirm_through_store(Task on_done);
  void ask_peers();
  void ask_peer(const Address& peer);
  void request_changes(const Address& peer, const ListStoryChangesRequest& request, std::optional<PeerState> state);
  void finish_peer_request(const Address& peer);
  void record_confirmation(const Confirmation& confirmation);
  void resume_waiters();
  Result<void> check_generation(uint64_t metadata_generation) const;
  void list_changes(const ListStoryChangesRequest& request, const Responder<ListStoryChangesReply>& responder);
  ListStoryChangesReply make_changes_reply(const ListStoryChangesRequest& request, MonotonicTime arrival_time) const;

  const NodeContext& node_;
  Session& session_;
  ClusterMonitor& cluster_;
  StoryCache& stories_;
  CreationBarrier barrier_{node_.runtime, node_.metadata, stories_.get_records()};
  std::optional<Confirmation> confirmation_;
  std::optional<MonotonicTime> request_time_;  // Of the oldest request for a confirmation that has had no success.
  Revision peer_revision_;                     // Other coordinators have supplied every change through it.
  bool is_reading_store_ = false;
  std::optional<MonotonicTime> lag_start_time_;  // Since when the running time of all confirmations has lagged.
  // When the metadata store supplied the last confirmation, and the first of an uninterrupted series.
  std::optional<MonotonicTime> last_store_reply_time_;
  MonotonicTime first_store_reply_time_;
  std::map<Address, MonotonicTime> pending_request_times_;   // When the listing from each coordinator began.
  std::map<Address, MonotonicTime> finished_request_times_;  // The same for its last one that has ended.
  std::list<Waiter> waiters_;
  std::unique_ptr<Timer> peer_timer_ = node_.runtime.create_timer();
  std::unique_ptr<Timer> waiter_timer_ = node_.runtime.create_timer();
  std::optional<PeriodicTimer> confirmation_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
