// Rewrites shared archive objects without some of their entries, as releases before 0.5.0 did.
#pragma once

#include "core/format.h"
#include "merger/files/archive_objects.h"

namespace storylog {

// Writes a redirect, and a successor of `object` with only `kept_entries`. `upload_id` names it.
inline Result<ArchiveObject> rewrite_archive_object(ObjectStore& store, const ArchiveObject& object,
                                                    const std::vector<SegmentFileEntry>& kept_entries,
                                                    uint64_t upload_id) {
  const Result<SegmentFileDraft> source = read_verified_object(store, object);
  if (!source) return source.error();
  SegmentFileDraft draft{.table = source->table};
  draft.table.entries = kept_entries;
  uint64_t offset = 0;
  for (const SegmentFileEntry& entry : source->table.entries) {
    if (std::ranges::count(kept_entries, entry.extent, &SegmentFileEntry::extent) > 0)
      draft.content.append(source->content, offset, entry.extent.bytes.size_bytes);
    offset += entry.extent.bytes.size_bytes;
  }
  draft.finish_content();
  draft.content += encode_file_trailer(draft.table);
  const std::string prefix = fmt::format("rewritten/{:02x}/{:016x}/", object.file.value % 256, object.file);
  const std::string key = fmt::format("{}{:016x}-{}", prefix, upload_id, format_segment_file_name(object.file));
  Result<void> stored = store.put_object(make_archive_key(object.file) + ".redirect", prefix);
  if (stored) stored = store.put_object(key, draft.content);
  if (!stored) return stored.error();
  return ArchiveObject{object.file, key, draft.content.size()};
}

// Deletes `object` if `successor` is intact.
inline Result<void> finish_rewrite(ObjectStore& store, const ArchiveObject& object, const ArchiveObject& successor) {
  const Result<SegmentFileDraft> content = read_verified_object(store, successor);
  return content ? store.delete_object(object.key) : content.error();
}

}  // namespace storylog
