#include "recovery/stored_files.h"

#include <algorithm>

#include "core/logging.h"
#include "merger/files/archive_objects.h"

namespace storylog {

void StoredFiles::add_file(const SegmentFileTable& table) {
  ++copy_counts[table.file];
  if (table.entries.empty() || !indexed_files.insert(table.file).second) return;
  for (const SegmentFileEntry& entry : table.entries) {
    if (entry.extent.level == 0) segments[entry.story].push_back(entry.extent);
  }
  for (const StoryDescriptor& story : table.stories) stories.try_emplace(story.id, story);
}

Result<std::vector<SegmentFileTable>> read_archive_tables(ObjectStore& store, size_t directory_index) {
  const Result<std::vector<ArchiveObject>> listing = list_archive_directory(store, directory_index);
  if (!listing) return listing.error();
  std::vector<SegmentFileTable> tables;
  for (const ArchiveObject& listed : *listing) {
    const bool is_original = listed.key == make_archive_key(listed.file);
    Result<SegmentFileTable> table =
        is_original ? read_object_table(store, listed) : Error{ErrorCode::kNotFound, "the file was rewritten"};
    if (!table && table.error().code == ErrorCode::kNotFound) {
      const Result<std::vector<ArchiveObject>> rewritten = list_rewritten_objects(store, listed.file);
      if (!rewritten) return rewritten.error();
      if (rewritten->empty()) continue;
      table = read_object_table(store, rewritten->front());
    }
    if (!table && table.error().code != ErrorCode::kDataLoss) return table.error();
    if (!table) STORYLOG_LOG(kWarning, "archive object {} is damaged: {}", listed.key, table.error().message);
    tables.push_back(table ? std::move(*table) : SegmentFileTable{.file = listed.file});
  }
  return tables;
}

Result<bool> is_archived_file_intact(ObjectStore& store, SegmentFileId file) {
  const Result<std::vector<ArchiveObject>> objects = list_archive_directory(store, file.value % kArchiveDirectoryCount);
  if (!objects) return objects.error();
  const auto original = std::ranges::find(*objects, make_archive_key(file), &ArchiveObject::key);
  const Result<VerifiedFile> verified = verify_archived_file(
      store, file, original != objects->end() ? std::optional(original->size_bytes) : std::nullopt);
  if (verified) return true;
  if (verified.error().code == ErrorCode::kDataLoss) return false;
  return verified.error();
}

}  // namespace storylog
