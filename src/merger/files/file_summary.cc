#include "merger/files/file_summary.h"

#include <charconv>

#include "core/bytes.h"
#include "core/units.h"
#include "merger/files/pack_key.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_reader.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

constexpr uint64_t kMaxSummaryBytes = 256 * kMiB;  // Protects against a damaged size field.
// A shared object has up to 64 manifests, each with a run table and a joined copy of at most 1 MiB.
constexpr uint64_t kMaxManifestOffset = 256 * kMiB;
constexpr int kMaxReadAttemptCount = 3;

std::string make_summary_prefix(size_t directory_index) { return fmt::format("summaries/{:02x}/", directory_index); }

Result<ArchiveObject> locate_summary(ObjectStore& store, const Extent& extent) {
  const std::string key = make_summary_key(extent);
  const Result<std::string> size_field = store.read_object(key, 0, sizeof(uint64_t));
  if (!size_field && size_field.error().code != ErrorCode::kNotFound) return size_field.error();
  const uint64_t record_bytes = size_field ? load_value<uint64_t>(size_field->data()) : 0;
  if (record_bytes == 0 || record_bytes > kMaxSummaryBytes) {
    return make_error(ErrorCode::kDataLoss, "archive object {} is missing or damaged", key);
  }
  return ArchiveObject{extent.file, key, sizeof(uint64_t) + record_bytes};
}

Result<FileSummary> read_summary_record(ObjectStore& store, const ArchiveObject& object) {
  const auto sealed = store.read_object(object.key, sizeof(uint64_t), object.size_bytes - sizeof(uint64_t));
  Result<FileSummary> summary = sealed ? unseal_record<FileSummary>(*sealed) : sealed.error();
  if (summary && summary->id_sections.size() != summary->entries.size()) {
    return make_error(ErrorCode::kDataLoss, "archive object {} lacks id sections", object.key);
  }
  return summary;
}

Result<std::string> rebuild_joined_copy(ObjectStore& store, std::string_view sealed_manifest) {
  const Result<Manifest> manifest = unseal_record<Manifest>(sealed_manifest);
  if (!manifest) return manifest.error();
  std::vector<EncodedSegment> segments;
  for (const Extent& extent : manifest->extents) {
    RewrittenFilePointer rewritten;
    Result<std::string> bytes = read_archived_ranges(store, extent.file, {extent.bytes}, rewritten);
    Result<EncodedSegment> segment = bytes ? verify_segment(std::move(*bytes), manifest->story, extent) : bytes.error();
    if (!segment) return segment.error();
    segments.push_back(std::move(*segment));
  }
  return concatenate_segments(segments).bytes;
}

}  // namespace

std::string make_summary_key(SegmentFileId file) {
  return fmt::format("{}{:016x}{}", make_summary_prefix(file.value % kArchiveDirectoryCount), file, kSummarySuffix);
}

std::string make_summary_key(const Extent& extent) {
  return extent.is_pack() ? make_pack_key(extent, kSummarySuffix) : make_summary_key(extent.file);
}

Result<std::string> encode_file_summary(const SegmentFileTable& table, std::string_view content,
                                        uint64_t omitted_bytes) {
  FileSummary summary{.entries = table.entries};
  for (const SegmentFileEntry& entry : table.entries) {
    const uint64_t offset = std::exchange(omitted_bytes, 0);
    const std::string_view segment = content.substr(0, entry.extent.bytes.size_bytes - offset);
    const auto read_section = [&](ByteRange range) {
      return get_section(segment, {range.offset - offset, range.size_bytes});
    };
    content.remove_prefix(segment.size());
    std::string& id_sections = summary.id_sections.emplace_back();
    if (entry.extent.level > 0) {
      summary.manifests.append(segment);
      continue;
    }
    const Result<SegmentIndex> index =
        decode_segment_index(read_section(get_index_range(entry.extent)), entry.story, entry.extent);
    if (!index) return index.error();
    for (const IdSection& section : index->id_sections) id_sections.append(read_section(section.bytes));
  }
  const std::string sealed = seal_record(summary);
  return std::string(view_bytes(uint64_t{sealed.size()})) + sealed;
}

Result<void> write_file_summary(ObjectStore& store, const SegmentFileTable& table, std::string_view content) {
  const Result<std::string> summary = encode_file_summary(table, content);
  if (!summary) return summary.error();
  const bool is_pack = !table.entries.empty() && table.entries.front().extent.is_pack();
  return store.put_object(is_pack ? make_summary_key(table.entries.front().extent) : make_summary_key(table.file),
                          *summary);
}

Result<FileSummary> read_file_summary(ObjectStore& store, SegmentFileId file) {
  return read_file_summary(store, Extent{.file = file});
}

Result<FileSummary> read_file_summary(ObjectStore& store, const Extent& extent) {
  Result<ArchiveObject> object = locate_summary(store, extent);
  for (int attempt = 0; object && attempt < kMaxReadAttemptCount; ++attempt) {
    Result<FileSummary> summary = read_summary_record(store, *object);
    if (summary) return summary;
    // The summary may have been replaced by one of another size since its size field was read.
    const uint64_t size_bytes = object->size_bytes;
    object = locate_summary(store, extent);
    if (object && object->size_bytes == size_bytes) return summary;
  }
  if (!object) return object.error();
  return make_error(ErrorCode::kUnavailable, "archive object {} is being replaced", object->key);
}

Result<void> restore_file_summary(ObjectStore& store, const ArchiveObject& object) {
  const Result<ArchiveObject> summary =
      locate_summary(store, parse_pack_key(object.key).value_or(Extent{.file = object.file}));
  Result<void> present = summary ? probe_object(store, *summary) : summary.error();
  if (present || present.error().code != ErrorCode::kDataLoss) return present;
  const Result<SegmentFileDraft> file = read_verified_object(store, object);
  return file ? write_file_summary(store, file->table, file->content) : file.error();
}

Result<std::string> read_summarized_manifest(ObjectStore& store, const Extent& extent) {
  const Result<FileSummary> summary = read_file_summary(store, extent);
  if (!summary) return summary.error();
  uint64_t offset = 0;
  for (const SegmentFileEntry& entry : summary->entries) {
    if (entry.extent == extent && offset < summary->manifests.size())
      return summary->manifests.substr(offset, extent.bytes.size_bytes);
    if (entry.extent.level > 0) offset += entry.extent.bytes.size_bytes;
  }
  return make_error(ErrorCode::kDataLoss, "archive object {} lacks the manifest", make_summary_key(extent));
}

Result<void> restore_manifest_object(ObjectStore& store, const Extent& extent) {
  const Result<FileSummary> summary = read_file_summary(store, extent);
  if (!summary) return summary.error();
  if (summary->manifests.empty())
    return make_error(ErrorCode::kDataLoss, "archive object {} has no manifest", make_summary_key(extent));
  for (const SegmentFileEntry& entry : summary->entries) {
    if (entry.extent.bytes.offset <= kMaxManifestOffset) continue;
    return make_error(ErrorCode::kDataLoss, "archive object {} has an entry at offset={}; the limit is {}",
                      make_summary_key(extent), entry.extent.bytes.offset, kMaxManifestOffset);
  }
  SegmentFileDraft draft{.table = {.file = extent.file}};
  const auto add_entry = [&](const SegmentFileEntry& entry, std::string_view bytes) {
    draft.table.entries.push_back(entry);
    draft.content.resize(entry.extent.bytes.offset);
    draft.content.append(bytes);
  };
  // The summary of a rewritten object lacks the expired manifests, whose bytes nothing reads.
  std::string_view manifests = summary->manifests;
  for (auto entry = summary->entries.begin(); entry != summary->entries.end(); ++entry) {
    if (entry->extent.level == 0) continue;
    if (entry->extent.bytes.size_bytes > manifests.size())
      return make_error(ErrorCode::kDataLoss, "archive object {} lacks a manifest", make_summary_key(extent));
    const std::string_view manifest = manifests.substr(0, entry->extent.bytes.size_bytes);
    manifests.remove_prefix(manifest.size());
    if (entry != summary->entries.begin() && entry[-1].extent.level == 0) {
      // Without the copy, readers use its originals.
      const Result<std::string> copy = rebuild_joined_copy(store, manifest);
      if (copy && copy->size() == entry[-1].extent.bytes.size_bytes) add_entry(entry[-1], *copy);
    }
    add_entry(*entry, manifest);
  }
  draft.finish_content();
  return store.put_object(make_archive_key(extent), draft.content + encode_file_trailer(draft.table));
}

Result<std::vector<SegmentFileId>> list_summarized_files(ObjectStore& store, size_t directory_index) {
  const std::string prefix = make_summary_prefix(directory_index);
  const Result<std::vector<ObjectInfo>> listing = store.list_objects(prefix);
  if (!listing) return listing.error();
  std::vector<SegmentFileId> files;
  for (const ObjectInfo& object : *listing) {
    SegmentFileId file;
    std::from_chars(object.key.data() + prefix.size(), object.key.data() + object.key.size(), file.value, 16);
    if (object.key == make_summary_key(file)) files.push_back(file);
  }
  return files;
}

}  // namespace storylog
