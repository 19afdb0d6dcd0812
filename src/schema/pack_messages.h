// Requests between mergers about packs. See docs/internals/packs.md.
#pragma once

#include <optional>
#include <vector>

#include "rpc/message.h"
#include "schema/catalog.h"
#include "schema/protocol/story.h"

namespace storylog {

struct PackDemand {
  StoryId story;
  Timestamp end;            // The sender knows an extent with this end.
  bool is_overdue = false;  // That extent and all earlier ones must leave the merged tier.
  TimeRange urgent_range;   // The sender has the last copies of shared extents in it.

  STORYLOG_FIELDS((1, story), (2, end), (3, is_overdue), (170, urgent_range))
};

struct PlanPacksReply {
  // For each demand, a time through which the story has no extent in the merged tier. It is only a hint.
  std::vector<Timestamp> unmerged_through;
  bool is_failing = false;  // The owner lacks etcd or the archive, so the sender asks a second one too.

  STORYLOG_FIELDS((1, unmerged_through), (2, is_failing))
};

// Makes the owner of the stories plan their packs. The sender repeats it until the work is done.
struct PlanPacksRequest {
  static constexpr MethodId kMethod = 188;
  using Reply = PlanPacksReply;

  std::vector<PackDemand> demands;

  STORYLOG_FIELDS((1, demands))
};

struct PackPlan {
  std::vector<Extent> sources;  // Contiguous.
  uint8_t generation = 0;
  bool is_manifest = false;  // The pack lists its sources instead of copying them.

  STORYLOG_FIELDS((1, sources), (2, generation), (3, is_manifest))
};

struct BuildPackReply {
  std::optional<Extent> pack;  // It is not durable yet. See UploadWaiter.
  std::vector<Extent> unreadable_sources;

  STORYLOG_FIELDS((1, pack), (2, unreadable_sources))
};

// Uploads a pack under a new key, unless a source is unreadable.
struct BuildPackRequest {
  static constexpr MethodId kMethod = 189;
  using Reply = BuildPackReply;

  StoryDescriptor story;
  PackPlan plan;
  std::vector<TimeRange> abandoned_ranges;  // Of the story's CatalogRecord.

  STORYLOG_FIELDS((1, story), (2, plan), (3, abandoned_ranges))
};

}  // namespace storylog
