#pragma once

#include <set>
#include <vector>

#include "merger/tiers.h"
#include "runtime/periodic_timer.h"

namespace storylog {

// Moves archived extents out of catalog records into manifests, which keeps a record's size logarithmic in the
// length of the story. The manifests of many stories share one archive object.
class ManifestWriter {
 public:
  explicit ManifestWriter(Tiers& tiers);

  // Schedules the manifests that are due in `records`.
  void schedule_manifests(const CatalogRecords& records);

 private:
  using ManifestsByStory = std::map<StoryId, std::vector<Manifest>>;

  void write_manifests();
  void store_manifests(const ManifestsByStory& manifests, SegmentFileDraft draft);
  void release_stories(const ManifestsByStory& manifests);
  void publish_manifests(const ManifestsByStory& manifests, const SegmentFileTable& table);

  Tiers& tiers_;
  ManifestsByStory due_manifests_;
  std::set<StoryId> busy_stories_;  // Their manifests are being written, or wait to be published.
  bool is_writing_ = false;
  PeriodicTimer timer_;
};

}  // namespace storylog
