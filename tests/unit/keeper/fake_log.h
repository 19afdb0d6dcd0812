#pragma once

#include <algorithm>
#include <vector>

#include "core/hash.h"
#include "core/logging.h"
#include "replication/replication_service.h"
#include "runtime/periodic_timer.h"
#include "simulator/simulated_process.h"

namespace storylog::keeper {

// The log of a partition, shared by the FakeLogs of its replicas.
struct FakePartition {
  PartitionRoute route;
  std::vector<LogEntry> entries;
  LogIndex commit_index = 0;
  LogIndex first_index = 1;  // The highest argument of trim_prefix.
  Epoch unrepaired_epoch;
  bool is_commit_paused = false;
  size_t close_request_count = 0;
};

// A replica that adds (if it leads) and applies entries once per millisecond.
class FakeLog final : public ReplicatedLog {
 public:
  FakeLog(SimulatedProcess& process, FakePartition& partition, StateMachineHost& host)
      : process_(process),
        partition_(partition),
        state_machine_(host.create_state_machine(partition.route.partition, *this)),
        timer_(process, 1ms, [this] { handle_tick(); }) {}

  // Adopts the partition's new route. Every entry in the log must be committed.
  void change_role() {
    if (std::exchange(is_leader_, false)) state_machine_.stop_leading();
    apply_entries();
    is_leader_ = partition_.route.keepers.front().name == process_.get_name();
    if (is_leader_) state_machine_.start_leading();
    state_machine_.handle_route_change();
  }

  PartitionRoute get_route() const override { return partition_.route; }
  Result<void> check_readable() const override { return {}; }
  Result<void> check_intact() const override { return {}; }
  Epoch get_unrepaired_epoch() const override { return partition_.unrepaired_epoch; }
  bool is_replaceable() const override { return false; }
  bool try_suspend_follower(std::string_view /*node_name*/) override { return false; }
  void request_frequent_closes() override { ++partition_.close_request_count; }
  void trim_prefix(LogIndex index) override { partition_.first_index = std::max(partition_.first_index, index); }

  void read_payload_ranges(const std::vector<PayloadRange>& payload_ranges, Callback<std::string> callback) override {
    process_.post_task(std::bind_front(std::move(callback), *find_cached_payload_ranges(payload_ranges)));
  }

  std::optional<std::string> find_cached_payload_ranges(
      const std::vector<PayloadRange>& payload_ranges) const override {
    std::string bytes;
    for (const PayloadRange& payload_range : payload_ranges) {
      const SharedBytes part = partition_.entries.at(payload_range.index - 1)
                                   .content.payload.substr(payload_range.offset, payload_range.size);
      STORYLOG_CHECK(payload_range.index >= partition_.first_index &&
                     compute_hash32(part.view()) == payload_range.checksum);
      bytes += part.view();
    }
    return bytes;
  }

  Timestamp advance_clock() override { return clock_ = std::max(clock_, process_.get_cluster_clock().get_time()); }
  Timestamp allocate_timestamp() override { return clock_ += 1ns; }
  LogIndex get_next_index() const override { return partition_.entries.size() + 1; }
  void request_entry(EntryTiming /*timing*/) override { STORYLOG_CHECK(is_leader_); }
  void set_tick(Duration /*tick*/) override { STORYLOG_CHECK(is_leader_); }

  void flush_entry() override {
    EntryContent content = state_machine_.take_entry_content();
    STORYLOG_CHECK(is_leader_ && content.payload.size() <= kMaxEntryBytes);
    partition_.entries.push_back({get_next_index(), advance_clock(), std::move(content)});
  }

  size_t get_backlog_bytes() const override {
    size_t backlog_bytes = 0;
    for (size_t index = partition_.commit_index; index < partition_.entries.size(); ++index) {
      backlog_bytes += partition_.entries[index].content.payload.size();
    }
    return backlog_bytes;
  }

 private:
  void handle_tick() {
    if (is_leader_) {
      if (!partition_.is_commit_paused) partition_.commit_index = partition_.entries.size();
      flush_entry();
    }
    apply_entries();
  }

  void apply_entries() {
    applied_index_ = std::max(applied_index_, partition_.first_index - 1);
    while (applied_index_ < partition_.commit_index) {
      const LogEntry& entry = partition_.entries[applied_index_++];
      clock_ = std::max(clock_, entry.clock);
      state_machine_.apply_entry(entry);
    }
  }

  SimulatedProcess& process_;
  FakePartition& partition_;
  StateMachine& state_machine_;
  bool is_leader_ = false;
  LogIndex applied_index_ = 0;
  Timestamp clock_;
  PeriodicTimer timer_;
};

}  // namespace storylog::keeper
