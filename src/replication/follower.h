#pragma once

#include "replication/replica_state.h"

namespace storylog {

// The passive side of a replica: it stores a leader's entries, and promises to stop when it is fenced.
// The promises are in memory only, because a restarted process is no member of any earlier epoch.
class Follower {
 public:
  explicit Follower(ReplicaState& state) : state_(state) {}

  // Returns whether it has accepted the entries.
  bool handle_replicate(const ReplicateRequest& request, const SharedBytes& payloads,
                        const Responder<ReplicaStatus>& responder);

  // Stops acknowledging `epoch` and all earlier ones, and reports this keeper's log of it. If this keeper leads
  // `epoch`, the caller stops the leader first.
  FenceReply fence_epoch(const EpochRecord& epoch);

  // Returns the newest epoch whose entries were accepted. It may not be activated.
  Epoch get_epoch() const { return epoch_; }
  // Returns the value in the last accepted ReplicateRequest.
  bool has_normal_peers() const { return has_normal_peers_; }

 private:
  Result<void> check_epoch(Epoch epoch) const;
  Result<void> store_entries(const ReplicateRequest& request, const SharedBytes& payloads);

  ReplicaState& state_;
  Epoch fenced_epoch_;
  Epoch epoch_;
  LogIndex log_end_ = 0;
  bool has_normal_peers_ = false;
  CallbackScope scope_;
};

}  // namespace storylog
