#pragma once

#include <memory>

#include "merger/files/pack_objects.h"
#include "merger/summary/statistics_reader.h"

namespace storylog {

using SegmentListPointer = std::shared_ptr<const std::vector<EncodedSegment>>;

// Writes the statistics of permanent packs from their events, and those of manifests from their children's. It gives up
// after any failure, because the next listing shows what is missing.
class StatisticsWriter {
 public:
  StatisticsWriter(Tiers& tiers, StatisticsReader& reader);

  // For a pack that was just uploaded, whose events are still in `segments`. That saves reading it back.
  void add_pack(const Extent& pack, SegmentListPointer segments);
  // Requires that `record` names the listed pack. Deletes statistics that may count expired events. Returns false if
  // the pack still needs statistics.
  bool review_pack(const ListedPack& pack, const CatalogRecordPointer& record);

 private:
  void write_statistics(const Extent& pack, const Callback<void>& callback);
  // Yields the statistics of a segment from its events, and omitted ones for anything else.
  void derive_statistics(const Extent& pack, const Callback<std::string>& callback);
  void load_child(const Extent& child, const Callback<std::string>& callback);
  // Also deletes the large statistics of packs, once the manifest has its own.
  void join_children(const Extent& manifest, const std::vector<Extent>& children,
                     const std::shared_ptr<std::vector<std::string>>& objects, const Callback<void>& callback);
  void upload_statistics(const Extent& pack, const Callback<void>& callback, Result<std::string> object);

  Tiers& tiers_;
  StatisticsReader& reader_;
  RequestCoalescer<SegmentFileId, void> builds_;
  uint64_t added_bytes_ = 0;  // Of the packs of add_pack that wait for a thread or have one.
  const std::unique_ptr<WorkerPool> pool_;
};

}  // namespace storylog
