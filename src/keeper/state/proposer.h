#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <functional>
#include <unordered_map>

#include "keeper/keeper_options.h"
#include "keeper/state/entry_format.h"
#include "keeper/state/partition_state.h"
#include "rpc/rpc_server.h"

namespace storylog::keeper {

// Builds a leader's entries, and tracks the shard table as it will be once they have all committed.
// Exists from start_leading to stop_leading.
//
// All changes between two calls of request_entry go into the same entry.
class Proposer {
 public:
  // Receives false if the leader was deposed first; the changes may then still commit.
  using CommitCallback = std::function<void(bool is_committed)>;

  Proposer(ReplicatedLog& log, const PartitionState& state, const KeeperOptions& options);

  // The result is valid until the next call of maintain_snapshots.
  const ShardRecord* find_shard(ShardId shard) const;
  // Stops the story's lease clock when the shard ends, and starts it when the shard opens, because the lease clocks of
  // two partitions are unrelated.
  void update_shard(ShardRecord record);
  // Replaces only an unknown value, since a coordinator lowers it before its replies name the shorter retention.
  void initialize_min_retention(ShardId shard, Duration min_retention);
  // Returns false if another shard could make the snapshot exceed the size limit of an entry.
  bool can_add_shard() const;
  // Returns whether the ended shards of `chronicle` exceed its share of the table. A quota bounds only its live ones.
  bool has_excess_ended_shards(std::string_view chronicle) const;
  // The remaining space is for the shards that coordinators place before they learn of this, and for handoffs.
  bool is_table_nearly_full() const;
  // Returns how many more shards of the present mean size would make it so.
  uint64_t estimate_free_shard_count() const;

  // Returns the stamp for the next record with kUnstamped in the next call of add_events.
  Timestamp allocate_stamp();
  Timestamp get_max_supplied_timestamp(const ShardRecord& record, Timestamp partition_clock) const {
    return std::min(record.get_window_end(partition_clock), partition_clock + options_.max_timestamp_lead);
  }
  // `type` is kEvents or kGroupedEvents.
  void add_events(ShardId shard, SectionType type, SharedBytes body, Timestamp highest_timestamp);
  // Required before each section whose frames use `dictionary`. Logs it once after each snapshot.
  void add_dictionary(ShardId shard, const ZstdDictionary& dictionary);
  void add_imported_ids(ShardId shard, std::string id_entries);
  // Also reserves the ids in the table of `owner`.
  void add_registration(const StoredShard& owner, const RegisteredIds& ids);
  // Logs what later duplicate checks must know about the ids in the same entry, unless the shard has it already.
  void raise_id_times(const StoredShard& shard, Timestamp future_id_time, Timestamp expired_through,
                      Duration id_lead = {});

  Duration get_lease_clock() const { return lease_clock_; }
  // Adds the new value to the next entry, unless it is close to the last logged one.
  void advance_lease_clock(Duration step);

  // Logs the changes so far: now if they are large, otherwise as `timing` specifies.
  void request_entry(EntryTiming timing = EntryTiming::kImmediate);
  // Logs the changes so far if they are large, and returns whether it did. It separates changes like request_entry.
  bool flush_large_entry();
  // Calls request_entry, and `callback` once that entry is applied. The callback must not call the log or this object.
  void wait_for_commit(CommitCallback callback, EntryTiming timing = EntryTiming::kImmediate);

  // The same for a callback that only answers a request, which fail_replies may call early with false.
  void wait_to_reply(CommitCallback callback, EntryTiming timing);

  template <typename Reply>
  void reply_after_commit(Responder<Reply> responder, std::type_identity_t<Result<Reply>> result,
                          EntryTiming timing = EntryTiming::kImmediate) {
    wait_to_reply(
        [responder = std::move(responder), result = std::move(result)](bool is_committed) {
          is_committed ? responder.send_result(result) : responder.send_error(make_deposed_error());
        },
        timing);
  }
  static Error make_deposed_error();

  // Returns the size of everything that waits for a commit.
  size_t get_backlog_bytes() const;

  // Returns the cluster version in which the next entry will be applied. What a leader may log depends on it alone.
  ClusterVersion get_version() const { return builder_.get_version(); }
  // Logs `version` in an entry of its own, unless the log has reached it.
  void raise_version(ClusterVersion version);

  // Removes expired shards and logs a snapshot, each if it is due.
  void maintain_snapshots();

  EntryContent take_entry_content();
  void handle_applied_entry(LogIndex index);
  void fail_commit_callbacks();
  // Lets the callers learn from their retries why the log is stalled.
  void fail_replies();

 private:
  struct CommitWaiter {
    LogIndex index = 0;
    CommitCallback callback;
    bool is_reply = false;
  };

  // Leaves room for every shard to gain a predecessor or a successor.
  size_t get_max_table_bytes() const { return options_.max_snapshot_bytes / 4 * 3; }
  size_t get_nearly_full_table_bytes() const { return get_max_table_bytes() / 6 * 5; }
  bool is_snapshot_due(Timestamp now) const;
  void log_snapshot();
  void add_table_bytes(const ShardRecord& record, int sign);
  void remove_expired_shards(Timestamp now);
  void add_shard_section(const ShardRecord& record);
  void add_lease_clock_section();

  ReplicatedLog& log_;
  const PartitionState& state_;
  const KeeperOptions& options_;
  std::unordered_map<ShardId, ShardRecord> shards_;
  size_t table_bytes_ = 0;                                  // An upper bound on the size of a snapshot.
  std::map<std::string, size_t, std::less<>> ended_bytes_;  // The part of it for ended shards, by chronicle.
  boost::unordered_flat_set<std::pair<ShardId, uint64_t>> logged_dictionaries_;  // Since the last snapshot.
  EntryBuilder builder_;
  Timestamp first_stamp_;  // Of the records that add_events has not received yet.
  Duration allocated_stamps_{};
  Duration lease_clock_ = state_.get_lease_clock();
  Duration logged_lease_clock_ = lease_clock_;
  bool is_building_snapshot_ = false;
  Timestamp last_snapshot_time_;
  Timestamp last_removal_time_ = last_snapshot_time_;
  size_t bytes_since_snapshot_ = 0;
  std::deque<CommitWaiter> commit_callbacks_;
};

}  // namespace storylog::keeper
