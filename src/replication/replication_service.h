#pragma once

#include <functional>
#include <memory>

#include "replication/log/disk_reserve.h"
#include "replication/replicated_log.h"
#include "replication/replication_options.h"
#include "role/node_context.h"
#include "schema/resource_level.h"

namespace storylog {

// Owns the state machines of a keeper's replicas.
class StateMachineHost {
 public:
  virtual ~StateMachineHost() = default;

  // `log` and the result stay valid until remove_state_machine, or until the service is destroyed.
  virtual StateMachine& create_state_machine(PartitionId partition, ReplicatedLog& log) = 0;
  // The keeper no longer holds the partition.
  virtual void remove_state_machine(PartitionId partition) = 0;

  virtual ResourceLevel get_resource_level() const { return ResourceLevel::kNormal; }
  // Returns whether the keeper must free memory or disk space by removing the replicas of the epochs that it has left.
  virtual bool must_remove_replicas() const { return get_resource_level() == ResourceLevel::kExhausted; }
  // Reports the size of the entries that an exhausted keeper lacks. The keeper should stay at kExhausted until they fit
  // on its disk.
  virtual void set_missing_log_bytes(uint64_t /*size_bytes*/) {}
  // Returns whether the disk has `size_bytes` of free space above its reserve.
  virtual bool has_disk_space(uint64_t /*size_bytes*/) const { return true; }
  virtual DiskReserve get_disk_reserve() const { return {}; }
  // Returns whether the keeper has been exhausted for so long that the epochs which still have it cannot exclude it.
  virtual bool is_needed_while_exhausted() const { return false; }
  // Returns whether the keeper's CPU load explains a high latency.
  virtual bool is_cpu_saturated() const { return false; }
  // Returns the recent share of time in which a hypervisor did not run the machine's CPUs.
  virtual double get_stolen_cpu_share() const { return 0; }
};

// Runs all replicas of one keeper: recovers the WAL, follows the keeper's assignments, replicates and fails over.
// It makes no call to `host` or a state machine from its constructor or destructor.
class ReplicationService {
 public:
  ReplicationService(const NodeContext& node, const ReplicationOptions& options, StateMachineHost& host);
  ~ReplicationService();

  // Hands over leadership and leaves every epoch if the peers allow it, then calls `on_stopped`.
  void prepare_shutdown(Task on_stopped);

  // Returns the size of the WAL's files.
  uint64_t get_wal_bytes() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace storylog
