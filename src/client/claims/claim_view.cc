#include "client/claims/claim_view.h"

namespace storylog::client {
namespace {

size_t get_payload_size(const std::optional<ClaimStep>& step) {
  return step && step->payload ? step->payload->size() : 0;
}

}  // namespace

void ClaimView::add_step(ClaimStep step) {
  if (step.action == ClaimAction::kTake && (!take || step.timestamp > take->timestamp)) take = step;
  if (newest && step.timestamp <= newest->timestamp) return;
  newest = std::move(step);
  is_stale = false;
}

ClaimStatus ClaimView::make_status(Timestamp now) const {
  ClaimStatus status{.operation_id = claim_id, .complete = is_complete};
  if (!newest) return status;
  status.generation = newest->generation - (is_stale ? 1 : 0);
  if (is_stale || newest->action == ClaimAction::kRelease) return status;
  status.owner = newest->owner;
  status.timestamp = newest->take_timestamp;
  status.run_id = newest->run_id;
  if (take && has_current_take()) status.payload = take->payload;
  if (newest->action == ClaimAction::kFinish) {
    status.state = ClaimState::kFinished;
    status.result = newest->payload;
    return status;
  }
  if (newest->lease) status.expires_at = newest->timestamp + *newest->lease;
  status.state = status.expires_at && now >= *status.expires_at ? ClaimState::kExpired : ClaimState::kHeld;
  return status;
}

void ClaimCache::insert_view(const std::string& story_path, const ClaimView& view) {
  constexpr size_t kEntryBytes = 1024;
  if (!view.newest) return views_.erase({story_path, view.claim_id});
  views_.insert({story_path, view.claim_id}, view,
                kEntryBytes + get_payload_size(view.newest) + get_payload_size(view.take));
}

}  // namespace storylog::client
