#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "merger/catalog/obsolete_entries.h"
#include "merger/maintenance/temporary_object_collector.h"
#include "merger/packs/pack_requester.h"

namespace storylog {

// Walks this merger's share of the shared objects in segments/ at a limited rate. It asks the owners to pack their live
// entries, and deletes each object whose entries are all obsolete: packed, expired, of a deleted story, or left behind
// by a merger that crashed or lost a race. The summary lists the entries of an object that is damaged or missing.
//
// Invariant: it removes an entry only on evidence that is final: expiry, or a catalog record that was read after the
// object was listed and has another file for the range. A segment that may still be published is kept.
// An object without a readable table or summary can never be published, so it is obsolete once no record refers to it.
// The archive's mirror has that evidence before the entry is gone.
class ArchiveCollector {
 public:
  ArchiveCollector(Tiers& tiers, PackRequester& requester);

  // Deletes what remains of a file whose table is unreadable, if its summary shows that it is obsolete.
  void collect_lost_file(SegmentFileId file);

 private:
  using Objects = std::vector<ArchiveObject>;

  void schedule_pass();
  void collect_tree();
  void collect_directory(size_t directory_index, const Task& on_done);
  void collect_file(const ArchiveObject& listed, const Task& on_done);
  void collect_object(const ArchiveObject& object, const Task& on_done);
  void collect_damaged_object(const ArchiveObject& object, const Task& on_done);
  void record_unidentified_object(const ArchiveObject& object);
  void collect_unidentified_objects();
  void schedule_deletion(const ArchiveObject& object, const std::vector<SegmentFileEntry>& entries);
  void keep_object(const ArchiveObject& object, const Task& on_done);
  void pause_pass(const Task& on_done);

  Tiers& tiers_;
  PackRequester& requester_;
  TemporaryObjectCollector temporary_objects_{tiers_};
  std::optional<size_t> estimated_file_count_;  // Of the whole archive.
  uint64_t tree_pass_count_ = 0;
  std::set<std::string> obsolete_keys_;  // Of the objects whose deletion waits for the mirror.
  // When a pass first found each object without a readable table or summary.
  std::map<SegmentFileId, MonotonicTime> unidentified_times_;
  Objects unidentified_objects_;  // The catalog is searched for them after this pass.
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
