#pragma once

#include <functional>
#include <memory>

#include "merger/catalog/segment_locator.h"
#include "merger/files/archive.h"
#include "merger/merger_directory.h"

namespace storylog {

// Walks this merger's share of the archive at a limited rate, and deletes each object whose entries are all obsolete:
// expired, of a deleted story, or left behind by a merger that crashed or lost a race. It rewrites an object
// that holds a deleted story or is mostly expired.
class ArchiveCollector {
 public:
  ArchiveCollector(const MergerContext& context, const MergerDirectory& directory, Catalog& catalog,
                   SegmentLocator& locator, Archive& archive);

 private:
  using ObsoleteCallback = std::function<void(bool is_obsolete)>;

  void schedule_pass();
  void collect_directory(size_t directory_index, const Task& on_done);
  void collect_file(const ArchiveObject& listed, const Task& on_done);
  void collect_object(const ArchiveObject& object, const Task& on_done);
  void keep_object(const Task& on_done);
  void remove_expired_entries(const ArchiveObject& object, const SegmentFileTable& table, const Task& on_done);
  void check_entries(const std::vector<SegmentFileEntry>& entries, const ObsoleteCallback& callback);
  void check_entry(const SegmentFileEntry& entry, Freshness freshness, const ObsoleteCallback& callback);

  const MergerContext& context_;
  const MergerDirectory& directory_;
  Catalog& catalog_;
  SegmentLocator& locator_;
  Archive& archive_;
  MonotonicTime next_rewrite_time_;
  std::unique_ptr<Timer> timer_;
};

}  // namespace storylog
