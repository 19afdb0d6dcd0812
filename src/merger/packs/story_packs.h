#pragma once

#include <map>
#include <optional>
#include <vector>

#include "merger/packs/pack_plan.h"
#include "runtime/runtime.h"

namespace storylog {

using PackId = Identifier<struct PackTag>;

// The unpublished packs of one story, as its owner knows them. Performs no I/O.
//
// Invariant: their sources are disjoint. A pack is published only in phase kDurable, and only if no extent has been
// abandoned since its plan, because that is the one edit after which an obsolete pack could find its sources again.
class StoryPacks {
 public:
  enum class Phase { kBuilding, kInGracePeriod, kDurable };

  struct Pack {
    PackPlan plan;
    uint64_t abandonment_count = 0;  // Of the record from which it was planned.
    Phase phase = Phase::kBuilding;
    Extent extent;  // From kInGracePeriod on.
  };

  bool is_empty() const { return packs_.empty() && unreadable_sources_.empty(); }
  bool has_failed() const { return failure_count_ > 0; }

  // Returns the packs that can start besides the present ones.
  std::vector<PackPlan> plan_packs(const CatalogRecord& record, const PackRules& rules, MonotonicTime now) const;
  const Extent* find_manifest_to_expand(const CatalogRecord& record, MonotonicTime now) const;
  const Extent* find_urgent_manifest(const CatalogRecord& record, const TimeRange& urgent_range,
                                     MonotonicTime now) const;

  void start_pack(PackId id, PackPlan plan, const CatalogRecord& record);
  // Returns false, and changes nothing, if `extent` is not the planned pack.
  bool start_grace_period(PackId id, const Extent& extent);
  void confirm_pack(PackId id);
  // Returns how long to wait before the next plan.
  Duration fail_pack(PackId id);

  // Excludes `source` from plans for a time that doubles with each failure, and returns the end of that time.
  MonotonicTime mark_unreadable(const Extent& source, MonotonicTime now);

  // Returns the packs in phase kDurable, by ascending start.
  std::vector<Pack> list_durable_packs() const;
  // Forgets the durable packs that the current `record` has or can never take, and the sources that it lacks.
  void apply_record(const CatalogRecord& record);

  // Publishes as many of the ascending `packs` as one update can. Returns whether it changed `record`.
  static bool publish_packs(CatalogRecord& record, const std::vector<Pack>& packs);

 private:
  struct UnreadableSource {
    Extent extent;
    Duration delay{};
    MonotonicTime retry_at;
  };

  static bool can_publish(const CatalogRecord& record, const Pack& pack);
  bool is_unreadable(const Extent& extent, MonotonicTime now) const;

  std::map<PackId, Pack> packs_;
  std::map<Timestamp, UnreadableSource> unreadable_sources_;  // By end.
  int failure_count_ = 0;                                     // Since a pack last became durable.
};

}  // namespace storylog
