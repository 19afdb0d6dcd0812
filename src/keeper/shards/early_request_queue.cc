#include "keeper/shards/early_request_queue.h"

#include "core/coverage.h"

namespace storylog::keeper {
namespace {

// Below the time for which a writer waits for the outcome of a request after its deadline.
constexpr Duration kMaxHoldDuration = 200ms;
constexpr size_t kMaxHeldBytes = 16 * kMiB;
constexpr size_t kRequestOverheadBytes = kKiB;

}  // namespace

bool EarlyRequestQueue::is_importing(ShardId shard) const {
  const StoredShard* stored = partition_.state.find_shard(shard);
  return stored != nullptr && stored->record.state == ShardState::kImporting;
}

bool EarlyRequestQueue::should_hold_request(ShardId shard) const {
  if (size_bytes_ >= kMaxHeldBytes) return false;
  const auto queue = queues_.find(shard);
  return queue != queues_.end() ? !queue->second.requests.empty() : is_importing(shard);
}

void EarlyRequestQueue::add_request(ShardId shard, size_t size_bytes, HeldRequest request) {
  STORYLOG_COVER("keeper.request_held_for_successor");
  ShardQueue& queue = queues_[shard];
  queue.requests.push_back(std::move(request));
  queue.size_bytes += size_bytes + kRequestOverheadBytes;
  size_bytes_ += size_bytes + kRequestOverheadBytes;
  if (queue.timer) return;
  queue.timer = partition_.keeper.node.runtime.create_timer();
  queue.timer->start(kMaxHoldDuration, [this, shard, &queue] {
    for (const HeldRequest& held : take_requests(queue)) held.reject(make_not_open_rejection(shard));
  });
}

std::vector<EarlyRequestQueue::HeldRequest> EarlyRequestQueue::take_requests(ShardQueue& queue) {
  size_bytes_ -= std::exchange(queue.size_bytes, 0);
  return std::exchange(queue.requests, {});
}

void EarlyRequestQueue::handle_applied_entry() {
  for (const auto& [shard, queue] : queues_) {
    if (!is_importing(shard))
      partition_.keeper.node.runtime.post_task(scope_.bind([this, id = shard] { resume_requests(id); }));
  }
}

void EarlyRequestQueue::resume_requests(ShardId shard) {
  auto queue = queues_.extract(shard);
  if (!queue) return;
  for (const HeldRequest& held : take_requests(queue.mapped())) held.resume();
}

void EarlyRequestQueue::reject_requests(const Rejection& rejection) {
  for (auto& [shard, queue] : std::exchange(queues_, {})) {
    for (const HeldRequest& held : take_requests(queue)) held.reject(rejection);
  }
}

}  // namespace storylog::keeper
