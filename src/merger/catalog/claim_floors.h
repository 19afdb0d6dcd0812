#pragma once

#include <functional>
#include <map>

#include "client/session.h"

namespace storylog {

using StoryTimes = std::map<StoryId, Timestamp>;

// Lowers each of `deletable_times` to its story's GetClaimFloorReply::claim_floor, and omits the stories whose floor is
// unavailable. After a timeout it sends no further request to that partition, or to the coordinators.
void limit_to_claim_floors(Session& session, const StoryTimes& deletable_times,
                           const std::function<void(const StoryTimes&)>& callback);

}  // namespace storylog
