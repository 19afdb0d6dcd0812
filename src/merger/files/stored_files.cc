#include "merger/files/stored_files.h"

#include <algorithm>
#include <charconv>

#include "core/logging.h"
#include "core/names.h"
#include "core/serialization.h"
#include "merger/files/archive_objects.h"
#include "merger/files/file_summary.h"
#include "merger/files/pack_objects.h"
#include "storage/segment/segment_reader.h"

namespace storylog {

Result<void> visit_archived_events(ObjectStore& store, StoryId story, const Extent& extent,
                                   const std::function<void(const EventView&)>& visit) {
  RewrittenFilePointer rewritten_file;
  const Result<std::string> segment = read_archived_ranges(store, extent, {extent.bytes}, rewritten_file);
  if (!segment) return segment.error();
  const auto read_range = [&](ByteRange range) -> Result<std::string> {
    return segment->substr(std::min<size_t>(range.offset, segment->size()), range.size_bytes);
  };
  const Result<SegmentIndex> index = decode_segment_index(*read_range(get_index_range(extent)), story, extent);
  if (!index) return index.error();
  const SegmentQuery query{{extent.start}, extent.end, {}};
  for (const BlockRead& blocks : split_oversized_reads(plan_block_reads(*index, query))) {
    const Result<std::string> records = decode_block_read(blocks, *read_byte_ranges(blocks.ranges, read_range), query);
    if (!records) return records.error();
    for (const EventView event : EventRecords(*records)) visit(event);
  }
  return {};
}

size_t StoredFiles::get_copy_count(const Extent& extent) const {
  if (const auto count = copy_counts.find(extent.file); count != copy_counts.end()) return count->second;
  if (!extent.file || !extent.is_archived()) return 0;
  return (extent.is_pack() ? extent.is_permanent() : omits_shared_objects) ? 1 : 0;
}

void StoredFiles::add_file(const SegmentFileTable& table) {
  ++copy_counts[table.file];
  if (table.entries.empty() || !indexed_files.insert(table.file).second) return;
  for (const SegmentFileEntry& entry : table.entries) {
    if (entry.extent.level == 0) segments[entry.story].push_back(entry.extent);
  }
  merge_id_expiries(table, id_expiries);
  for (const StoryDescriptor& story : table.stories)
    stories.try_emplace(story.id, story).first->second.is_window_narrow &= story.is_window_narrow;
}

void StoredFiles::add_archived_file(const ArchivedTable& table) {
  add_file(table);
  if (table.read_error) partial_tables.push_back(table);
}

void StoredFiles::add_story_packs(StoryId story, const StoryPacks& packs) {
  for (const ArchivedTable& table : packs.tables) add_archived_file(table);
  if (packs.expanded_record) expanded_records.insert_or_assign(story, *packs.expanded_record);
}

bool StoredFiles::is_every_copy_damaged(SegmentFileId file) const {
  const auto count = damaged_copy_counts.find(file);
  return count != damaged_copy_counts.end() && count->second == copy_counts.at(file);
}

Result<std::vector<size_t>> list_used_directories(ObjectStore& store) {
  std::set<size_t> indexes;
  for (const char* prefix : {"summaries/", "segments/", "rewritten/"}) {
    const Result<std::vector<std::string>> names = store.list_subdirectories(prefix);
    if (!names) return names.error();
    for (const std::string& name : *names) {
      size_t index = kArchiveDirectoryCount;
      std::from_chars(name.data(), name.data() + name.size(), index, 16);
      if (index < kArchiveDirectoryCount) indexes.insert(index);
    }
  }
  return std::vector(indexes.begin(), indexes.end());
}

Result<std::vector<ArchivedTable>> read_archive_tables(ObjectStore& store, size_t directory_index) {
  const Result<std::vector<ArchiveObject>> listing = list_archive_directory(store, directory_index);
  if (!listing) return listing.error();
  std::vector<ArchivedTable> tables;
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
    if (!table && table.error().code != ErrorCode::kDataLoss) {
      // An S3 server may abort every read of a corrupted object, which is indistinguishable from a transient error.
      Result<FileSummary> summary = read_file_summary(store, listed.file);
      if (!summary) return table.error();
      STORYLOG_LOG(kWarning, "cannot read archive object {}, so its summary is used: {}", listed.key,
                   table.error().message);
      tables.push_back({{.file = listed.file, .entries = std::move(summary->entries)}, table.error()});
      continue;
    }
    if (!table) STORYLOG_LOG(kWarning, "archive object {} is damaged: {}", listed.key, table.error().message);
    tables.push_back({table ? std::move(*table) : SegmentFileTable{.file = listed.file}});
  }
  return tables;
}

Result<std::map<StoryId, Timestamp>> read_archived_deletions(ObjectStore& store, const StoredFiles& files,
                                                             Timestamp start) {
  std::map<StoryId, Timestamp> deletions;
  for (const auto& [id, extents] : files.segments) {
    if (!files.stories.contains(id) || !is_registry_path(files.stories.at(id).path)) continue;
    for (const Extent& extent : extents) {
      if (extent.end <= start || !extent.is_archived()) continue;
      const Result<void> added = visit_archived_events(store, id, extent, [&](const EventView& event) {
        const Result<RegistryEntry> entry = deserialize_versioned<RegistryEntry>(event.payload);
        if (entry && entry->is_deletion) deletions[entry->story] = event.timestamp;
      });
      if (!added && added.error().code != ErrorCode::kDataLoss) return added.error();
    }
  }
  return deletions;
}

Result<bool> is_archived_file_intact(ObjectStore& store, const Extent& extent) {
  const SegmentFileId file = extent.file;
  if (extent.is_pack()) {
    const Result<std::vector<ListedPack>> packs = list_packs(store, extent.pack_story, extent.end - 1ns, extent.end);
    if (!packs) return packs.error();
    const auto pack = std::ranges::find(*packs, file, [](const ListedPack& listed) { return listed.name.file; });
    const ObjectInfo* object = pack != packs->end() ? pack->find_object() : nullptr;
    if (object == nullptr) return false;
    const Result<SegmentFileDraft> read = read_verified_object(store, {file, object->key, object->size_bytes});
    if (read || read.error().code == ErrorCode::kDataLoss || read.error().code == ErrorCode::kNotFound)
      return read.has_value();
    return read.error();
  }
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
