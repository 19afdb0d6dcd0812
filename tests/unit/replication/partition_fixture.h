#pragma once

#include <array>

#include "metadata/keys.h"
#include "replication/failover/membership.h"
#include "simulator/simulator.h"
#include "unit/replication/recording_keeper.h"

namespace storylog {

// One partition on four simulated keepers. Keepers 0 to 2 are its first assignees, and keeper 3 is a standby.
class PartitionFixture : public testing::Test {
 protected:
  static constexpr size_t kKeeperCount = 4;
  static constexpr PartitionId kPartition{1};

  explicit PartitionFixture(uint64_t seed = 1) : simulator_(seed) {}

  void SetUp() override {
    assign_assignees({0, 1, 2});
    for (size_t index = 0; index < kKeeperCount; ++index) start_keeper(index);
    ASSERT_TRUE(wait_until_stable());
  }

  static std::string get_name(size_t index) { return fmt::format("keeper-{}", index); }
  static NodeEndpoint get_endpoint(size_t index) { return {get_name(index), get_name(index) + ":1"}; }
  SimulatedMachine& get_machine(size_t index) { return simulator_.get_machine(get_name(index)); }
  SimulatedProcess& get_process(size_t index) { return *nodes_.at(index).process; }
  RecordingKeeper& get_keeper(size_t index) { return *nodes_.at(index).keeper; }

  PartitionRecord get_record() {
    const auto entry = simulator_.get_metadata().get_key(make_partition_key(kPartition));
    return entry ? *deserialize_versioned<PartitionRecord>(entry->value) : PartitionRecord{kPartition};
  }

  void start_keeper(size_t index) {
    SimulatedProcess& process = get_machine(index).start_process();
    auto& server = process.emplace<RpcServer>(process);
    const NodeRecord self{.name = get_name(index),
                          .address = *server.listen(get_endpoint(index).address),
                          .machine = nodes_.at(index).machine.value_or(get_name(index)),
                          .incarnation = {process.generate_random()},
                          .disk = nodes_.at(index).disk};
    const NodeContext context{process, server, process.get_metadata(), process.get_cluster_clock(), ClusterId{1},
                              self,    "/data"};
    nodes_.at(index).process = &process;
    nodes_.at(index).server = &server;
    nodes_.at(index).keeper = &process.emplace<RecordingKeeper>(context, options_, applied_log_);
  }

  void wipe_keeper(size_t index) {
    get_machine(index).cut_power();
    get_machine(index).get_disk().wipe();
    ++nodes_.at(index).disk.value;
  }

  // Does what the balancer does. The other keepers become standbys.
  void assign_assignees(const std::vector<size_t>& assignees) {
    assignees_ = assignees;
    PartitionRecord record = get_record();
    record.assignees.clear();
    record.standbys.clear();
    for (const size_t index : assignees) record.assignees.push_back(get_endpoint(index));
    for (size_t index = 0; index < kKeeperCount; ++index) {
      if (!is_assignee(record, get_name(index))) record.standbys.push_back(get_endpoint(index));
    }
    write_record(record);
  }

  void write_record(const PartitionRecord& record) {
    Transaction transaction{.writes = {{make_partition_key(kPartition), serialize_versioned(record)}}};
    for (size_t index = 0; index < kKeeperCount; ++index) {
      transaction.writes.push_back({make_assignment_key(get_name(index), kPartition)});
      if (is_assignee(record, get_name(index))) transaction.writes.back().value = serialize_versioned(record);
    }
    ASSERT_TRUE(simulator_.get_metadata().commit_transaction(transaction));
  }

  // Waits until the preferred leader leads all assignees, and all of them apply a new entry.
  bool wait_until_stable() {
    const LogIndex target_index = applied_log_.size() + 1;
    const auto is_current = [&](size_t index) {
      return get_keeper(index).get_applied_index() >= target_index && get_keeper(index).get_log()->check_readable();
    };
    return simulator_.run_until([&] {
      return get_keeper(assignees_.front()).is_leading() && std::ranges::all_of(assignees_, is_current) &&
             has_assignee_members(get_record());
    });
  }

  // Runs for `duration`, and returns the longest time during which no keeper applied a new entry.
  Duration measure_freeze(Duration duration) {
    const Duration end_time = simulator_.get_elapsed_time() + duration;
    Duration freeze{};
    while (simulator_.get_elapsed_time() < end_time) {
      const Duration start_time = simulator_.get_elapsed_time();
      simulator_.run_until([&, size = applied_log_.size()] { return applied_log_.size() > size; },
                           end_time - start_time);
      freeze = std::max(freeze, simulator_.get_elapsed_time() - start_time);
    }
    return freeze;
  }

  struct Node {
    SimulatedProcess* process = nullptr;
    RpcServer* server = nullptr;
    RecordingKeeper* keeper = nullptr;
    DiskId disk{1};
    std::optional<std::string> machine;  // By default, the keeper's name.
  };

  AppliedLog applied_log_;
  Simulator simulator_;
  ReplicationOptions options_{.leader_return_delay = 1s, .cache_bytes = 64 * kKiB, .wal_file_bytes = 8 * kKiB};
  std::array<Node, kKeeperCount> nodes_;
  std::vector<size_t> assignees_;
};

}  // namespace storylog
