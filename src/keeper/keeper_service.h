#pragma once

#include <functional>
#include <map>

#include "keeper/admission/quota_file.h"
#include "keeper/fallback_lookup_service.h"
#include "keeper/partition_replica.h"
#include "keeper/read/follow_service.h"
#include "keeper/resource_monitor.h"
#include "replication/replication_service.h"
#include "rpc/relay.h"
#include "runtime/periodic_timer.h"

namespace storylog::keeper {

// Owns a keeper's replicas and dispatches requests to them. It must outlive their logs.
class KeeperService final : public StateMachineHost {
 public:
  KeeperService(const NodeContext& node, const KeeperOptions& options, Session& session,
                PublishedIdsFactory create_published_ids, std::function<uint64_t()> get_wal_bytes);

  StateMachine& create_state_machine(PartitionId partition, ReplicatedLog& log) override;
  void remove_state_machine(PartitionId partition) override;
  ResourceLevel get_resource_level() const override { return resource_monitor_.get_resource_level(); }
  bool is_needed_while_exhausted() const override { return resource_monitor_.needs_back_pressure(); }
  void set_missing_log_bytes(uint64_t size_bytes) override { resource_monitor_.set_missing_log_bytes(size_bytes); }
  bool has_disk_space(uint64_t size_bytes) const override { return resource_monitor_.has_disk_space(size_bytes); }
  DiskReserve get_disk_reserve() const override { return resource_monitor_.get_disk_reserve(); }
  bool must_remove_replicas() const override;
  bool is_cpu_saturated() const override;
  double get_stolen_cpu_share() const override { return resource_monitor_.get_cpu_meter().get_stolen_share(); }

  // Sends every follow to another replica, and accepts no more. A keeper that has handed a partition over learns of
  // that late, so its readers would see a stall.
  void stop_feeds();

 private:
  // `get_partition` maps a request to its PartitionId.
  template <typename Request, typename Function = PartitionId Request::*>
  void register_partition_handler(Function get_partition = &Request::partition);
  void register_handlers();

  bool is_peer(const Address& address) const;
  PartitionReplica* find_replica(PartitionId partition);
  FeedIndex* find_feed_index(PartitionId partition);
  Rejection make_no_replica_rejection(PartitionId partition) const;
  void handle_append(AppendCall call);

  size_t compute_index_bytes() const;
  KeeperLoad make_load_report() const;
  // Returns whether any holder is at or near its share.
  bool update_excess_holders();
  void update_back_pressure();
  void report_index_space();
  void release_trimmed_memory();
  void run_maintenance();

  KeeperContext context_;
  PublishedIdsFactory create_published_ids_;
  std::function<uint64_t()> get_wal_bytes_;
  ResourceMonitor resource_monitor_;
  QuotaFile quota_file_{context_.node.runtime, context_.node.data_directory};
  std::map<PartitionId, PartitionReplica> replicas_;
  std::map<std::string, std::string> excess_holders_;  // See find_excess_holders.
  bool has_stopped_feeds_ = false;
  FollowService follow_service_{context_.node, [this](PartitionId partition) { return find_feed_index(partition); }};
  FallbackLookupService lookup_service_{context_};
  std::unique_ptr<Timer> release_timer_ = context_.node.runtime.create_timer();
  rpc::Relay relay_;
  PeriodicTimer maintenance_timer_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
