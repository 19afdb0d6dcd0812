#pragma once

#include <map>
#include <memory>
#include <vector>

#include "keeper/partition_context.h"
#include "keeper/rejections.h"
#include "runtime/callback_scope.h"

namespace storylog::keeper {

// Holds a leader's requests for a successor shard until it opens. Clients learn of the source's end before that, and
// the backoff after a rejection would lengthen the handoff's pause. A held request has had no effect.
//
// A shard's requests are held for one bounded period, so those of a stuck handoff are rejected at once.
class EarlyRequestQueue {
 public:
  explicit EarlyRequestQueue(PartitionContext& partition) : partition_(partition) {}

  bool should_hold_request(ShardId shard) const;
  // Requires should_hold_request. Runs `resume` once `shard` is open, in the order of the calls, or else rejects.
  template <typename Reply>
  void hold_request(ShardId shard, size_t size_bytes, const Responder<Reply>& responder, Task resume) {
    add_request(shard, size_bytes, {std::move(resume), std::bind_front(send_rejection<Reply>, responder)});
  }

  // Does not call the log.
  void handle_applied_entry();
  void reject_requests(const Rejection& rejection);

 private:
  struct HeldRequest {
    Task resume;
    std::function<void(Rejection)> reject;
  };
  struct ShardQueue {
    std::vector<HeldRequest> requests;
    size_t size_bytes = 0;
    std::unique_ptr<Timer> timer;
  };

  bool is_importing(ShardId shard) const;
  void add_request(ShardId shard, size_t size_bytes, HeldRequest request);
  std::vector<HeldRequest> take_requests(ShardQueue& queue);
  void resume_requests(ShardId shard);

  PartitionContext& partition_;
  std::map<ShardId, ShardQueue> queues_;
  size_t size_bytes_ = 0;
  CallbackScope scope_;
};

}  // namespace storylog::keeper
