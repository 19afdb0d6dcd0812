#pragma once

#include <memory>
#include <optional>

#include "keeper/partition_context.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Copies a source shard's committed ids to one successor in bounded id batches, keeps up with new ones, and opens the
// successor once the source's end is committed. Retries until it succeeds or is destroyed. While the source is open,
// the successor defers the ids of a story that has no room there, so a handoff can last until they are published.
class ShardTransfer {
 public:
  // Runs `on_progress` after each successful request; it must not destroy the transfer.
  ShardTransfer(PartitionContext& partition, const ShardRecord& source, ShardDescriptor successor, Task on_progress);

  // Sends the next request now, unless one is in flight or the successor is open. Does not call the log.
  void send_request();
  // Makes a transfer that has caught up wait for send_request, so that no request is in flight ahead of the last one.
  void stop_prefetching();

  // If the transfer has caught up, returns a time below which the successor has all ids.
  std::optional<Timestamp> get_prefetched_through() const { return prefetched_through_; }
  const ShardDescriptor& get_successor() const { return successor_; }
  bool is_successor_loading_filters() const { return is_successor_loading_filters_; }
  bool is_successor_open() const { return is_successor_open_; }

 private:
  // The state after a request succeeds.
  struct Progress {
    uint64_t next_sequence = 0;
    std::optional<Timestamp> prefetched_through;
    bool is_successor_open = false;
  };

  // Returns the sequence number of the first id that was not examined.
  uint64_t collect_ids(const StoryIds& ids, TransferShardRequest& request);
  void handle_success(const Progress& progress, const TransferShardReply& reply);
  void handle_deferral(const std::string& cause);
  void handle_failure(const Error& error);

  PartitionContext& partition_;
  ShardId source_;
  ShardDescriptor successor_;
  Task on_progress_;
  size_t base_scanned_count_;
  bool is_successor_created_;
  Timestamp delivered_through_;  // An earlier leader has delivered the ids below it.
  Timestamp skipped_ids_through_;
  uint64_t next_sequence_ = 0;
  uint64_t last_committed_end_;  // The end of the source's committed ids at the previous request.
  std::optional<Timestamp> prefetched_through_;
  Duration deferral_delay_{};  // Zero unless the last reply was a deferral.
  bool is_prefetching_ = true;
  bool is_successor_loading_filters_ = false;
  bool is_successor_open_ = false;
  bool is_request_in_flight_ = false;
  std::unique_ptr<Timer> timer_;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
