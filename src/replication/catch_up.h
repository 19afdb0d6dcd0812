#pragma once

#include <optional>
#include <set>
#include <string>

#include "replication/catch_up_pacer.h"
#include "replication/replica_state.h"

namespace storylog {

struct FetchedEntries {
  std::vector<LogEntry> entries;
  LogIndex trim_index = 0;
};

// Sends a FetchRequest to `source` and decodes its reply. Reads the local store if `source` is this keeper.
void fetch_entries(ReplicaState& state, RpcClient& client, const NodeEndpoint& source, Epoch epoch,
                   LogIndex first_index, LogIndex last_index, Callback<FetchedEntries> callback);

// Copies the committed entries that a replica lacks, or whose copy is damaged, from its peers.
class CatchUp {
 public:
  explicit CatchUp(ReplicaState& state) : state_(state), timer_(state.context.node.runtime.create_timer()) {}

  // Starts the next request if an entry is missing and none is in progress.
  void fetch_missing_entries();

  // Abandons the request in progress, and continues at once with a keeper that is known to be up.
  void prefer_source(const std::string& node_name);
  // Also fetches from `node`, which no epoch needs to name, until it fails to deliver the next missing entry.
  // The caller is a candidate, so the current catch-up no longer yields to other traffic.
  void add_source(const NodeEndpoint& node);

  bool is_entry_missing() const { return is_entry_missing_; }
  // Returns kDataLoss if every other holder has answered that it lacks the next missing entry, unless this keeper's
  // copy is only unreadable.
  Result<void> check_recoverable() const;

 private:
  std::vector<NodeEndpoint> list_sources() const;
  bool is_paced() const;
  void skip_to_snapshot(LogIndex snapshot_index);
  bool try_charge_reserve(const LogEntry& entry, const DiskReserve& reserve);
  void resume_after(Duration delay);
  void handle_reply(const std::string& source_name, MonotonicTime send_time, const Result<FetchedEntries>& fetched);
  void store_entries(const FetchedEntries& fetched, Duration fetch_duration, const DiskReserve& reserve);

  ReplicaState& state_;
  std::optional<NodeEndpoint> extra_source_;
  CatchUpPacer pacer_;  // For the current source.
  size_t source_index_ = 0;
  LogIndex missing_index_ = 0;
  std::set<std::string> sources_without_entry_;
  // What the current catch-up has copied since the free space fell below the reserve.
  uint64_t used_reserve_bytes_ = 0;
  uint64_t unchecked_bytes_ = 0;  // Fetched since the free space was last read and found above the reserve.
  bool is_entry_missing_ = false;
  bool is_candidate_ = false;
  bool is_fetching_ = false;
  std::unique_ptr<Timer> timer_;
  CallbackScope scope_;
};

}  // namespace storylog
