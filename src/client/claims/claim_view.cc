#include "client/claims/claim_view.h"

#include <algorithm>

namespace storylog::client {

void ClaimView::add_step(ClaimStep step) {
  if (step.is_take() && std::ranges::count(takes, step.timestamp, &ClaimStep::timestamp) == 0) takes.push_back(step);
  if (!newest || step.timestamp > newest->timestamp) {
    newest = std::move(step);
    is_stale = false;
  }
  const ClaimStep& last = newest.value();
  std::erase_if(takes, [&](const ClaimStep& take) {
    return take.timestamp != last.take_timestamp && (!last.previous || take.timestamp != last.previous->take_timestamp);
  });
}

const ClaimStep* ClaimView::find_effective_step() const {
  if (!newest) return nullptr;
  return is_stale || newest->is_checkpoint ? newest->previous.get() : &*newest;
}

Timestamp ClaimView::compute_anchor_time() const {
  // No story expires a time before its creation.
  return std::max(newest.value().compute_anchor_time(), std::min(story_created_at, newest.value().timestamp));
}

ClaimStatus ClaimView::make_status(Timestamp now) const {
  ClaimStatus status{.operation_id = claim_id, .complete = is_complete};
  const ClaimStep* step = find_effective_step();
  if (step != nullptr) status.generation = step->generation;
  if (step == nullptr || step->action == ClaimAction::kRelease) return status;
  status.owner = step->owner;
  status.timestamp = step->take_timestamp;
  status.run_id = step->run_id;
  const auto take = std::ranges::find(takes, step->take_timestamp, &ClaimStep::timestamp);
  if (take != takes.end()) status.payload = take->payload;
  if (take == takes.end() && step->take_timestamp == lost_take_timestamp) status.complete = false;
  if (step->action == ClaimAction::kFinish) {
    status.state = ClaimState::kFinished;
    status.result = step->payload;
    return status;
  }
  if (step->lease) status.expires_at = step->timestamp + step->lease_delay + *step->lease;
  status.state = status.expires_at && now >= *status.expires_at ? ClaimState::kExpired : ClaimState::kHeld;
  return status;
}

void ClaimCache::insert_view(const std::string& story_path, const ClaimView& view) {
  constexpr size_t kEntryBytes = 1024;
  if (!view.newest) return views_.erase({story_path, view.claim_id});
  size_t size_bytes = kEntryBytes + (view.newest->payload ? view.newest->payload->size() : 0);
  for (const ClaimStep& take : view.takes) size_bytes += take.payload ? take.payload->size() : 0;
  views_.insert({story_path, view.claim_id}, view, size_bytes);
}

}  // namespace storylog::client
