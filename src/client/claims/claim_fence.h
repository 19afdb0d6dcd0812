#pragma once

#include <memory>
#include <set>
#include <string>

#include "client/claims/claim_search.h"
#include "schema/keeper_control_messages.h"

namespace storylog::client {

// Makes it safe to start a claim again after a search has found no retained step. Its former owner may still remember
// one, so every shard first stops extending the claims that the search considered expired. A scan then looks for a step
// that was stored since the search began. Destruction is allowed inside the callback.
class ClaimFence {
 public:
  // `snapshot` has the view of one claim. Yields false if the claim must be read again.
  ClaimFence(Session& session, std::string story_path, const ClaimSnapshot& snapshot, Duration timeout,
             Callback<bool> callback);

 private:
  void fence_shards(const std::vector<ShardDescriptor>& shards);
  void handle_reply(const Result<ControlReply>& reply);
  void read_next_batch();
  void handle_error(const Error& error);
  void finish_fence(Result<bool> result);

  Session& session_;
  const std::string story_path_;
  const std::string claim_id_;
  const Timestamp open_from_;
  const Timestamp expired_through_;
  const Duration timeout_;
  Callback<bool> callback_;
  std::set<ShardId> visited_shards_;
  size_t pending_count_ = 0;
  std::unique_ptr<RangeReader> reader_;
  CallbackScope scope_;
};

}  // namespace storylog::client
