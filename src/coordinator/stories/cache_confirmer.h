#pragma once

#include <list>
#include <memory>
#include <optional>

#include "coordinator/stories/cache_exchange.h"
#include "coordinator/stories/creation_barrier.h"
#include "coordinator/stories/store_confirmer.h"
#include "runtime/periodic_timer.h"

namespace storylog {

// Bounds the age of the story cache, and supplies the running time for its cutoffs. Both come from a Confirmation: by
// the metadata store or, if that does not answer, by another coordinator.
//
// Invariant: the running time is a committed one, and the cache has every retention that it was committed under. So no
// reported cutoff exceeds the committed one, however old the confirmation is, and any node may discard data below it.
class CacheConfirmer {
 public:
  enum class Freshness : uint8_t {
    kRecent,   // At most 1.5 s old. Only a cache that has also missed an announcement is then outdated.
    kCurrent,  // Begun after the call. For an answer that depends on a retention.
  };

  // The arguments must outlive this object.
  CacheConfirmer(const NodeContext& node, Session& session, ClusterMonitor& cluster, StoryCache& stories);

  // Registers the handlers and starts the periodic confirmations. Requires that `stories` is loaded.
  void start_confirmations();

  // Returns whether the last confirmation is kRecent.
  bool is_confirmed() const;
  // Runs `on_done` once there is a confirmation with `freshness`, which may be at once. Without one, it runs after a
  // short timeout, so that lookups continue while the metadata store is down. With kCurrent, it first adopts the
  // confirmations of the live coordinators, which may have reported a later expiry.
  void wait_for_confirmation(Freshness freshness, Task on_done);
  // Succeeds once the cache has every creation and deletion that was committed before the call, or is kUnavailable.
  // An answer that rests on the absence of a cached story must wait for it.
  void confirm_stories(const Callback<void>& callback);

  // Never decreases.
  const RunningTime& get_running_time() const { return confirmation_.running_time; }
  // Returns the time below which reads of the story of `record` are kExpired, as of the last confirmation.
  Timestamp get_expired_through(const StoryRecord& record) const;

  // See CacheExchange.
  void announce_story(const std::string& path, const Task& on_done) { exchange_.announce_story(path, on_done); }

 private:
  // A request leaves kSatisfied, a delay leads on to kOverdue, and a confirmation that began after the request returns.
  enum class State : uint8_t {
    kSatisfied,
    kAwaitingStore,
    kOverdue,  // The other coordinators are asked too.
  };
  struct Waiter {
    Freshness freshness = Freshness::kRecent;
    MonotonicTime arrival_time;
    MonotonicTime deadline;
    Task on_done;
  };

  MonotonicTime get_time() const { return node_.runtime.get_monotonic_time(); }
  void request_confirmation();
  void ask_peers();
  void handle_listing(const Address& peer, const std::optional<Confirmation>& confirmation);
  void adopt_confirmation(const Confirmation& confirmation);
  bool is_awaiting_peer(const Waiter& waiter, const Address& peer) const;
  bool is_due(const Waiter& waiter) const;
  void resume_waiters();
  void list_changes(const ListStoryChangesRequest& request, const Responder<ListStoryChangesReply>& responder);

  const NodeContext& node_;
  Session& session_;
  ClusterMonitor& cluster_;
  StoryCache& stories_;
  CreationBarrier barrier_{node_.runtime, node_.metadata, stories_.get_records()};
  StoreConfirmer store_;
  CacheExchange exchange_;
  State state_ = State::kSatisfied;
  MonotonicTime request_time_;  // When the state last left kSatisfied.
  Confirmation confirmation_;   // Each field is the latest of any confirmation.
  std::list<Waiter> waiters_;   // In the order of their arrival. Empty in kSatisfied.
  std::unique_ptr<Timer> peer_timer_ = node_.runtime.create_timer();
  std::unique_ptr<Timer> waiter_timer_ = node_.runtime.create_timer();
  std::optional<PeriodicTimer> confirmation_timer_;
  CallbackScope scope_;
};

}  // namespace storylog
