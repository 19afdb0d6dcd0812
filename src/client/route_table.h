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

// The newest known route of each partition. Session documents the public functions.
class RouteTable {
 public:
  explicit RouteTable(Session& session) : session_(session) {}

  const PartitionRoute* find_route(PartitionId partition) const;
  // Takes the id from a coordinator's current reply. A restored cluster has another one, and may repeat epochs.
  void adopt_cluster(ClusterId cluster);
  void update_route(const PartitionRoute& route);
  void wait_for_newer_route(PartitionId partition, Epoch known_epoch, Duration timeout, Task on_done);
  void refresh_route(PartitionId partition);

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
    bool has_failed_poll = false;       // Of a keeper, since the last poll of a coordinator.
    bool is_polling_coordinator = false;
    MonotonicTime next_coordinator_poll_time;
  };

  static void finish_waiter_after(Duration delay, Entry& entry, std::list<Waiter>::iterator waiter);
  void poll_for_route(PartitionId partition, Entry& entry);
  void poll_keepers(const PartitionRoute& route, Entry& entry);
  void poll_coordinator(PartitionId partition, Entry& entry);

  Session& session_;
  ClusterId cluster_;
  std::set<ClusterId> earlier_clusters_;  // Cached layouts may still have their routes.
  std::map<PartitionId, Entry> entries_;  // Never erased, so callbacks may refer to them.
};

}  // namespace client
}  // namespace storylog
