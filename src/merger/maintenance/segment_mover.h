#pragma once

#include <memory>
#include <vector>

#include "merger/tiers.h"

namespace storylog {

struct SegmentMove {
  std::vector<SegmentFileEntry> sources;  // Published segments in the merged tier.
  SegmentFileTable table;                 // The initial table of the new file, without entries.
};

// Repair and compaction are one operation: copy segments into a new merged file, and publish the copies.
//
// Invariant: a copy is durable before it is published, and replaces exactly the range of its verified sources, which
// are deleted only afterwards. So a reader always finds one of the two, and a crash leaves at most an unused file.
class SegmentMover {
 public:
  explicit SegmentMover(Tiers& tiers);

  // Verifies the sources, joins the contiguous ones of each story, and skips unreadable ones. Yields the current
  // records of the stories whose update finished, from which the caller learns which sources are obsolete.
  void move_segments(SegmentMove move, Catalog::RecordsCallback callback);

 private:
  struct Operation;

  void probe_catalog(const std::shared_ptr<Operation>& operation);
  void fetch_sources(const std::shared_ptr<Operation>& operation);
  void fetch_source(const std::shared_ptr<Operation>& operation, size_t index, const Task& on_done);
  void stream_source(const std::shared_ptr<Operation>& operation);
  void store_copies(const std::shared_ptr<Operation>& operation);
  void publish_copies(const SegmentFileTable& table, const Catalog::RecordsCallback& callback);
  // Repeats the update for the stories that it omits.
  void update_catalog(const std::set<StoryId>& stories, const Catalog::Mutation& mutation,
                      const CatalogRecords& earlier_records, const Catalog::RecordsCallback& callback,
                      int remaining_count);

  Tiers& tiers_;
  std::unique_ptr<WorkerPool> copy_pool_;
  bool has_publication_failed_ = false;
};

}  // namespace storylog
