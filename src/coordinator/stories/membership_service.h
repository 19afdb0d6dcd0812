#pragma once

#include "coordinator/coordinator_context.h"
#include "schema/protocol/membership_messages.h"

namespace storylog {

// Serves the requests of membership_messages.h from the story cache and its confirmed running time.
class MembershipService {
 public:
  // Registers the handlers.
  explicit MembershipService(CoordinatorContext& context);

 private:
  GetEarlierCutoffReply get_earlier_cutoff(const GetEarlierCutoffRequest& request) const;
  Result<ConfirmAbsenceReply> confirm_absence(const ConfirmAbsenceRequest& request) const;

  CoordinatorContext& context_;
};

// Returns a lower bound of the cutoff that the story had when the running time ended at `earlier_end`. `record` and
// `running_time` are as for apply_retention.
Timestamp compute_earlier_cutoff(const StoryRecord& record, const RunningTime& running_time, Timestamp earlier_end);

}  // namespace storylog
