#pragma once

#include <functional>
#include <span>

#include "recovery/archive_verification.h"
#include "recovery/parallel_calls.h"

namespace storylog {

struct VerifiedPacks {
  uint64_t object_count = 0;  // Of the intact ones.
  uint64_t verified_bytes = 0;
  std::vector<TimeRange> intact_ranges;
  std::vector<UnreadablePack> unreadable_packs;
};

// Reads the packs among `extents` and below their manifests, in time order, and skips each extent for which `is_needed`
// is false. Its memory does not depend on their number. Blocks.
Result<VerifiedPacks> verify_packs(ObjectStore& store, StoryId story, std::span<const Extent> extents,
                                   const std::function<bool(const Extent&)>& is_needed,
                                   const VerificationOptions& options, ByteBudget& budget);

}  // namespace storylog
