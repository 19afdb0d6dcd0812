#include "coordinator/stories/membership_service.h"

#include <algorithm>

#include "coordinator/stories/story_record.h"
#include "core/names.h"
#include "metadata/retention.h"

namespace storylog {

MembershipService::MembershipService(CoordinatorContext& context) : context_(context) {
  RpcServer& server = context.node.server;
  server.register_handler<GetEarlierCutoffRequest>(
      [this](const GetEarlierCutoffRequest& request, const Responder<GetEarlierCutoffReply>& responder) {
        const auto send_reply = [=, this] { responder.send_reply(get_earlier_cutoff(request)); };
        // An outdated cache would give a lower cutoff than necessary.
        const bool is_outdated = context_.confirmer.get_running_time().end < request.running_time_end;
        is_outdated ? context_.confirmer.wait_for_confirmation(CacheConfirmer::Freshness::kCurrent, send_reply)
                    : send_reply();
      });
  server.register_handler<ConfirmAbsenceRequest>(
      [this](const ConfirmAbsenceRequest& request, const Responder<ConfirmAbsenceReply>& responder) {
        responder.send_result(confirm_absence(request));
      });
}

GetEarlierCutoffReply MembershipService::get_earlier_cutoff(const GetEarlierCutoffRequest& request) const {
  const StoryRecord* const record = context_.stories.find_story(request.path);
  if (record == nullptr || record->story.id != request.story) return {};
  return {compute_earlier_cutoff(*record, context_.confirmer.get_running_time(), request.running_time_end)};
}

// The cache has every registry that was created before its running time was applied. After a recovery, a later one's
// `created_at` is at least that time: see StoryDriver::commit_creation.
Result<ConfirmAbsenceReply> MembershipService::confirm_absence(const ConfirmAbsenceRequest& request) const {
  if (!is_registry_path(request.path))
    return make_error(ErrorCode::kInvalidArgument, "path={:?} is not that of a registry", request.path);
  if (context_.stories.find_story(request.path) != nullptr) return ConfirmAbsenceReply{};
  if (context_.node.unknown_ranges.empty()) return make_missing_story_error(request.path, nullptr);
  return ConfirmAbsenceReply{context_.confirmer.get_running_time().end};
}

Timestamp compute_earlier_cutoff(const StoryRecord& record, const RunningTime& running_time, Timestamp earlier_end) {
  // A change at the same running time may have followed the caller's lookup.
  if (record.retention_changed_at >= earlier_end) return {};
  // A recovery may have raised `expired_through` since.
  StoryRecord earlier = record;
  earlier.expired_through = record.cutoff_at_retention_change;
  if (!earlier.retention) return earlier.expired_through;
  // No age has grown by more than the time that has passed.
  const Duration min_retention = record.story.acceptance_window + kMinRetention / 2;
  earlier.retention =
      std::max(*earlier.retention, min_retention) + std::max<Duration>(running_time.end - earlier_end, 0ns);
  return apply_retention(earlier, running_time);
}

}  // namespace storylog
