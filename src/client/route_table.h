#pragma once

#include <list>
#include <map>
#include <memory>
#include <optional>
#include <set>

#include "runtime/runtime.h"
#include "schema/topology.h"

namespace storylog {

class Session;

namespace client {

// A lookup that no coordinator has answered is sent to another keeper after each such interval.
constexpr Duration kFallbackLookupInterval = std::chrono::milliseconds(200);

// The newest known route of each partition. Session documents the public functions.
class RouteTable {
 public:
  explicit RouteTable(Session& session) : session_(session) {}

  const PartitionRoute* find_route(PartitionId partition) const;
  // Takes the id from a coordinator's current reply. A restored cluster has another one, and may repeat epochs.
  void adopt_cluster(ClusterId cluster);
  ClusterId get_cluster() const { return cluster_; }
  void update_route(const PartitionRoute& route);
  void wait_for_newer_route(PartitionId partition, Epoch known_epoch, Duration timeout, Task on_done);
  void refresh_route(PartitionId partition);
  // Advances `keeper_index` through the keepers of all known routes, from a random one. Returns nothing without routes.
  std::optional<Address> select_next_keeper(std::optional<size_t>& keeper_index);

 private:
  struct Waiter {
    std::optional<Epoch> known_epoch;  // Absent if any route will do.
    Task on_done;
    std::unique_ptr<Timer> timer;
  };

  struct Entry {
    std::optional<PartitionRoute> route;
    std::list<Waiter> waiters;
    std::unique_ptr<Timer> poll_timer;  // Exists while there are waiters.
    std::set<Address> polled_keepers;   // Those with an unanswered poll.
    std::set<Address> failed_keepers;   // Those whose last poll has failed.
    bool has_failed_poll = false;       // Of a keeper, since the last poll of a coordinator.
    bool is_polling_coordinator = false;
    MonotonicTime next_coordinator_poll_time;
    MonotonicTime next_lookup_time;
    std::optional<size_t> lookup_keeper_index;  // Of the last lookup. The first is random.
  };

  static void finish_waiter_after(Duration delay, Entry& entry, std::list<Waiter>::iterator waiter);
  void poll_for_route(PartitionId partition, Entry& entry);
  void poll_keepers(const PartitionRoute& route, Entry& entry);
  void poll_coordinator(PartitionId partition, Entry& entry);
  // Asks the next keeper of any known route, unless a keeper of the partition's own route answers.
  void look_up_route(PartitionId partition, Entry& entry);

  Session& session_;
  ClusterId cluster_;
  std::set<ClusterId> earlier_clusters_;  // Cached layouts may still have their routes.
  std::map<PartitionId, Entry> entries_;  // Never erased, so callbacks may refer to them.
};

}  // namespace client
}  // namespace storylog
