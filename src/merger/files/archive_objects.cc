#include "merger/files/archive_objects.h"

#include <set>

#include "core/logging.h"
#include "merger/files/pack_key.h"
#include "storage/object_keys.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr int kMaxReadAttemptCount = 3;
constexpr std::string_view kRedirectSuffix = ".redirect";

std::string make_directory_prefix(size_t directory_index) { return fmt::format("segments/{:02x}/", directory_index); }

std::string make_rewritten_prefix(SegmentFileId file) {
  return fmt::format("rewritten/{:02x}/{:016x}/", file.value % kArchiveDirectoryCount, file);
}

std::string make_rewritten_pattern(SegmentFileId file) {
  return make_rewritten_prefix(file) + "################-" + format_segment_file_name(file);
}

// A redirect keeps a rewritten file in its directory's listing. Its content is the file's rewritten prefix.
ArchiveObject make_redirect(SegmentFileId file) {
  return {file, make_archive_key(file).append(kRedirectSuffix), make_rewritten_prefix(file).size()};
}

// Returns the offset of the file's `range` in an object that has `entries`.
Result<uint64_t> find_packed_offset(const std::vector<SegmentFileEntry>& entries, ByteRange range) {
  uint64_t packed_offset = 0;
  for (const SegmentFileEntry& entry : entries) {
    const ByteRange& bytes = entry.extent.bytes;
    if (bytes.offset <= range.offset && range.offset + range.size_bytes <= bytes.offset + bytes.size_bytes) {
      return packed_offset + range.offset - bytes.offset;
    }
    packed_offset += bytes.size_bytes;
  }
  return make_error(ErrorCode::kDataLoss, "the archived entry at offset={} was removed", range.offset);
}

Result<void> check_ranges_present(const std::vector<SegmentFileEntry>& entries, std::span<const ByteRange> ranges) {
  for (const ByteRange range : ranges) {
    if (const Result<uint64_t> offset = find_packed_offset(entries, range); !offset) return offset.error();
  }
  return {};
}

Result<std::vector<ArchiveObject>> select_file_objects(const Result<std::vector<ObjectInfo>>& listing) {
  if (!listing) return listing.error();
  std::vector<ArchiveObject> objects;
  for (const ObjectInfo& object : *listing) {
    std::string_view name = std::string_view(object.key).substr(object.key.rfind('/') + 1);
    if (name.ends_with(kRedirectSuffix)) name.remove_suffix(kRedirectSuffix.size());
    const SegmentFileId file = parse_segment_file_name(name);
    if (!file || !object.key.starts_with(make_archive_key(file))) continue;
    // An original sorts before its redirect.
    if (objects.empty() || objects.back().file != file) objects.push_back({file, object.key, object.size_bytes});
  }
  return objects;
}

// A redirect has a fixed key, so no grace period proves it durable. Adds one for each rewritten file that lacks it.
Result<std::vector<ArchiveObject>> add_missing_redirects(ObjectStore& store, const std::string& rewritten_prefix,
                                                         Result<std::vector<ArchiveObject>> objects) {
  if (!objects) return objects;
  const Result<std::vector<ObjectInfo>> listing = store.list_tree(rewritten_prefix);
  if (!listing) return listing.error();
  std::set<SegmentFileId> files;
  for (const ArchiveObject& object : *objects) files.insert(object.file);
  for (const ObjectInfo& object : *listing) {
    const SegmentFileId file = parse_segment_file_name(std::string_view(object.key).substr(object.key.rfind('-') + 1));
    if (file && matches_key_pattern(object.key, make_rewritten_pattern(file)) && files.insert(file).second)
      objects->push_back(make_redirect(file));
  }
  return objects;
}

// Defines when an archived file is lost, for readers and all verifiers. The file's object is the original, or if that
// is missing, the oldest successor with an intact table that has `ranges`. The file is lost (kDataLoss) if it has no
// such object, or if `read_object` finds that object damaged. Any other error proves nothing, and kNotFound is never
// returned.
//
// `read_object` reads the object that `rewritten` names, or the original if that is null.
template <typename Read>
std::invoke_result_t<Read> read_archived_file(ObjectStore& store, SegmentFileId file, RewrittenFilePointer& rewritten,
                                              std::span<const ByteRange> ranges, const Read& read_object) {
  for (int attempt = 0; attempt < kMaxReadAttemptCount; ++attempt) {
    auto result = read_object();
    if (result || result.error().code != ErrorCode::kNotFound) return result;
    const Result<std::vector<ArchiveObject>> objects = list_rewritten_objects(store, file);
    if (!objects) return objects.error();
    if (objects->empty())
      return make_error(ErrorCode::kDataLoss, "archive object {} is missing", make_archive_key(file));
    Result<SegmentFileTable> table = Error{};
    // A truncated object can remain beside an intact one.
    for (const ArchiveObject& object : *objects) {
      table = read_object_table(store, object);
      if (table) {
        if (auto present = check_ranges_present(table->entries, ranges); !present) table = present.error();
      }
      if (table) rewritten = std::make_shared<RewrittenFile>(RewrittenFile{object, std::move(table->entries)});
      if (table || table.error().code != ErrorCode::kDataLoss) break;
    }
    if (!table && table.error().code != ErrorCode::kNotFound) return table.error();
  }
  return make_error(ErrorCode::kUnavailable, "archive object {} is being rewritten", make_archive_key(file));
}

}  // namespace

std::string make_archive_key(SegmentFileId file) {
  return make_directory_prefix(file.value % kArchiveDirectoryCount) + format_segment_file_name(file);
}

std::string make_archive_key(const Extent& extent) {
  return extent.is_pack() ? make_pack_key(extent) : make_archive_key(extent.file);
}

Result<std::vector<ArchiveObject>> list_rewritten_objects(ObjectStore& store, SegmentFileId file) {
  std::vector<ArchiveObject> objects;
  const std::string pattern = make_rewritten_pattern(file);
  // A listing is no snapshot: during a rewrite, it can miss both the new object and the old one.
  for (int attempt = 0; attempt < kMaxReadAttemptCount && objects.empty(); ++attempt) {
    const Result<std::vector<ObjectInfo>> listing = store.list_objects(make_rewritten_prefix(file));
    if (!listing) return listing.error();
    for (const ObjectInfo& object : *listing) {
      if (matches_key_pattern(object.key, pattern)) objects.push_back({file, object.key, object.size_bytes});
    }
  }
  std::ranges::stable_sort(objects, std::greater(), &ArchiveObject::size_bytes);
  return objects;
}

Result<std::string> read_archived_ranges(ObjectStore& store, SegmentFileId file, const std::vector<ByteRange>& ranges,
                                         RewrittenFilePointer& rewritten) {
  return read_archived_file(store, file, rewritten, ranges, [&]() -> Result<std::string> {
    const std::string key = rewritten ? rewritten->object.key : make_archive_key(file);
    std::vector<ByteRange> stored_ranges = ranges;
    for (ByteRange& range : stored_ranges) {
      const Result<uint64_t> offset = rewritten ? find_packed_offset(rewritten->entries, range) : range.offset;
      if (!offset) return Error{ErrorCode::kNotFound, offset.error().message};  // Another successor may have the entry.
      range.offset = *offset;
    }
    return read_byte_ranges(stored_ranges,
                            [&](ByteRange range) { return store.read_object(key, range.offset, range.size_bytes); });
  });
}

Result<std::string> read_archived_ranges(ObjectStore& store, const Extent& extent, const std::vector<ByteRange>& ranges,
                                         RewrittenFilePointer& rewritten) {
  if (!extent.is_pack()) return read_archived_ranges(store, extent.file, ranges, rewritten);
  const std::string key = make_pack_key(extent, is_rollup(extent) ? kRollupSuffix : kPackSuffix);
  Result<std::string> bytes =
      read_byte_ranges(ranges, [&](ByteRange range) { return store.read_object(key, range.offset, range.size_bytes); });
  if (bytes || bytes.error().code != ErrorCode::kNotFound) return bytes;
  return make_error(ErrorCode::kDataLoss, "archive object {} is missing", key);
}

Result<VerifiedFile> verify_archived_file(ObjectStore& store, SegmentFileId file,
                                          std::optional<uint64_t> original_size_bytes) {
  RewrittenFilePointer rewritten;
  Result<SegmentFileDraft> draft = read_archived_file(store, file, rewritten, {}, [&]() -> Result<SegmentFileDraft> {
    if (rewritten) return read_verified_object(store, rewritten->object);
    if (!original_size_bytes) return Error{ErrorCode::kNotFound, "the original object is not listed"};
    return read_verified_object(store, {file, make_archive_key(file), *original_size_bytes});
  });
  if (!draft) return draft.error();
  return VerifiedFile{rewritten ? rewritten->object.key : "", std::move(*draft)};
}

Result<std::vector<ArchiveObject>> list_archive_directory(ObjectStore& store, size_t directory_index) {
  return add_missing_redirects(store, fmt::format("rewritten/{:02x}/", directory_index),
                               select_file_objects(store.list_objects(make_directory_prefix(directory_index))));
}

Result<std::vector<ArchiveObject>> list_archive_tree(ObjectStore& store, bool finds_lost_redirects) {
  Result<std::vector<ArchiveObject>> objects = select_file_objects(store.list_tree("segments/"));
  return finds_lost_redirects ? add_missing_redirects(store, "rewritten/", std::move(objects)) : std::move(objects);
}

Result<std::vector<ArchiveObject>> resolve_archive_object(ObjectStore& store, const ArchiveObject& listed) {
  if (!listed.key.ends_with(kRedirectSuffix)) return std::vector{listed};
  Result<std::vector<ArchiveObject>> objects = list_rewritten_objects(store, listed.file);
  if (objects && objects->empty()) std::ignore = store.delete_object(listed.key);
  return objects;
}

Result<SegmentFileTable> read_object_table(ObjectStore& store, const ArchiveObject& object) {
  return read_file_table(object.file, object.size_bytes, [&](ByteRange range) {
    return store.read_object(object.key, range.offset, range.size_bytes);
  });
}

Result<SegmentFileDraft> read_verified_object(ObjectStore& store, const ArchiveObject& object) {
  if (auto evicted = store.evict_cached_object(object.key); !evicted) return evicted.error();
  Result<SegmentFileTable> table = read_object_table(store, object);
  if (!table) return table.error();
  Result<std::string> content = store.read_object(object.key, 0, table->content_size_bytes);
  if (!content) return content.error();
  if (auto verified = verify_checksum(object.key, *content, table->content_checksum); !verified)
    return verified.error();
  SegmentFileDraft file{std::move(*content), std::move(*table)};
  uint64_t entry_bytes = 0;
  for (const SegmentFileEntry& entry : file.table.entries) entry_bytes += entry.extent.bytes.size_bytes;
  if (entry_bytes == file.content.size()) return file;
  // An original that was restored from the summary of a rewritten object has gaps where entries had expired.
  const std::string sparse_content = std::exchange(file.content, {});
  for (const SegmentFileEntry& entry : file.table.entries)
    file.content.append(sparse_content, entry.extent.bytes.offset, entry.extent.bytes.size_bytes);
  file.finish_content();
  return file;
}

Result<void> probe_object(ObjectStore& store, const ArchiveObject& object) {
  const Result<std::string> last_byte = store.read_object(object.key, std::max<uint64_t>(object.size_bytes, 1) - 1, 1);
  return last_byte ? Result<void>() : last_byte.error();
}

}  // namespace storylog
