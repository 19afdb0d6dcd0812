#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "core/compressed_blocks.h"
#include "core/hash.h"
#include "replication/replication_service.h"

namespace storylog {

// The first entry that any replica applied at each index.
using AppliedLog = std::map<LogIndex, LogEntry>;

// A keeper with one partition, whose entries have random payloads. Fails the test if it applies another entry than
// a peer did at the same index, or if it leads and applies an entry that it did not create.
class RecordingKeeper final : public StateMachineHost, public StateMachine {
 public:
  RecordingKeeper(const NodeContext& node, const ReplicationOptions& options, AppliedLog& applied_log)
      : runtime_(node.runtime), applied_log_(applied_log), service_(node, options, *this) {}

  ReplicationService& get_service() { return service_; }
  ReplicatedLog* get_log() const { return log_; }
  bool is_leading() const { return is_leading_; }
  LogIndex get_applied_index() const { return applied_index_; }
  const PartitionRoute& get_announced_route() const { return announced_route_; }
  size_t get_skip_count() const { return skip_count_; }
  bool was_readable_at(LogIndex index) const { return readable_indexes_.contains(index); }

  void set_disk_reserve(DiskReserve reserve) { disk_reserve_ = reserve; }
  // Pads the entries that this keeper creates, which are then not compressed.
  void set_stolen_cpu_share(double share) { stolen_cpu_share_ = share; }
  void set_padding_bytes_per_second(size_t bytes_per_second) {
    padding_bytes_per_second_ = bytes_per_second;
    last_entry_time_ = runtime_.get_monotonic_time();
  }

  void trim_log() {
    if (log_ != nullptr) log_->trim_prefix(snapshot_index_);
  }

  void read_payload(LogIndex index, Callback<std::string> callback) {
    const std::string_view payload = applied_log_.at(index).content.payload.view();
    log_->read_payload_ranges({{index, 0, static_cast<uint32_t>(payload.size()), compute_hash32(payload)}},
                              std::move(callback));
  }

  StateMachine& create_state_machine(PartitionId /*partition*/, ReplicatedLog& log) override {
    log_ = &log;
    return *this;
  }

  void remove_state_machine(PartitionId /*partition*/) override {
    log_ = nullptr;
    applied_index_ = snapshot_index_ = 0;
  }

  void apply_entry(const LogEntry& entry) override {
    const LogEntry& expected = applied_log_.emplace(entry.index, entry).first->second;
    EXPECT_EQ(entry.clock, expected.clock) << entry.index;
    EXPECT_EQ(entry.content.payload.view(), expected.content.payload.view()) << entry.index;
    EXPECT_TRUE(!is_leading_ || proposed_payloads_[entry.index] == entry.content.payload.view()) << entry.index;
    if (entry.index != applied_index_ + 1) ++skip_count_;
    if (entry.content.is_snapshot) snapshot_index_ = entry.index;
    applied_index_ = entry.index;
    if (log_->check_readable()) readable_indexes_.insert(entry.index);
  }

  void start_leading() override { is_leading_ = true; }
  void stop_leading() override {
    is_leading_ = false;
    proposed_payloads_.clear();
  }

  EntryContent take_entry_content() override {
    const MonotonicTime now = runtime_.get_monotonic_time();
    const size_t padding_bytes =
        padding_bytes_per_second_ * ((now - std::exchange(last_entry_time_, now)) / 1us) / 1'000'000;
    const std::string payload = fmt::format("{:^600}", runtime_.generate_random()) + std::string(padding_bytes, ' ');
    proposed_payloads_[log_->get_next_index()] = payload;
    std::string blocks;
    if (padding_bytes == 0 && log_->get_next_index() % 3 == 0) {
      for (const size_t offset : {0, 300}) append_compressed_blocks(blocks, payload.substr(offset, 300));
    }
    return {SharedBytes(payload), log_->get_next_index() % 10 == 0, SharedBytes(blocks)};
  }

  EntryContent make_loss_content() const override { return {SharedBytes(std::string("loss"))}; }
  void handle_route_change() override { announced_route_ = log_->get_route(); }
  DiskReserve get_disk_reserve() const override { return disk_reserve_; }
  double get_stolen_cpu_share() const override { return stolen_cpu_share_; }

 private:
  Runtime& runtime_;
  AppliedLog& applied_log_;
  ReplicatedLog* log_ = nullptr;
  bool is_leading_ = false;
  LogIndex applied_index_ = 0;
  LogIndex snapshot_index_ = 0;
  size_t skip_count_ = 0;
  double stolen_cpu_share_ = 0;
  DiskReserve disk_reserve_;
  PartitionRoute announced_route_;
  size_t padding_bytes_per_second_ = 0;
  MonotonicTime last_entry_time_;
  std::set<LogIndex> readable_indexes_;
  std::map<LogIndex, std::string> proposed_payloads_;
  ReplicationService service_;
};

}  // namespace storylog
