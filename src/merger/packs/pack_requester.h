#pragma once

#include <map>
#include <set>
#include <span>

#include "merger/maintenance/maintenance_policy.h"
#include "schema/pack_messages.h"

namespace storylog {

// Tells the stories' owners what needs packing: periodically the overdue files of this merger, and whatever the
// collectors find. While an owner is unreachable or failing, it tells the next one too.
class PackRequester {
 public:
  PackRequester(Tiers& tiers, const MaintenancePolicy& policy);

  // Neither is repeated after a failure. The first takes the entries of a shared object, and skips the recent ones.
  void request_packs(std::span<const SegmentFileEntry> entries);
  void request_packs(StoryId story, Timestamp known_end);
  // Takes the entries of a lost shared object. They are packed whatever their age, and ahead of the migration.
  void request_urgent_packs(std::span<const SegmentFileEntry> entries);

 private:
  void send_requests();
  void send_request(const NodeEndpoint& owner, std::vector<PackDemand> demands);

  Tiers& tiers_;
  const MaintenancePolicy& policy_;
  std::map<StoryId, Timestamp> found_ends_;        // Since the last requests.
  std::map<StoryId, TimeRange> urgent_ranges_;     // Likewise.
  std::map<StoryId, Timestamp> unmerged_through_;  // From the replies about the stories that are overdue.
  std::set<std::string> pending_owners_;
  std::set<std::string> failing_owners_;  // By their last replies.
  PeriodicTimer timer_;
};

// Returns how often a holder repeats its requests.
inline Duration get_pack_request_interval(const MergerOptions& options) {
  return std::clamp<Duration>(std::min(options.archive_after, options.archive_grace) / 8, 100ms, 2s);
}

}  // namespace storylog
