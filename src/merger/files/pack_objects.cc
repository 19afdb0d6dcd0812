#include "merger/files/pack_objects.h"

#include "core/hash.h"
#include "core/logging.h"
#include "core/units.h"
#include "merger/files/file_summary.h"
#include "merger/files/segment_repair.h"
#include "merger/files/stored_files.h"
#include "storage/segment/sealed_record.h"
#include "storage/segment/segment_writer.h"

namespace storylog {
namespace {

constexpr size_t kListingPageSize = 1000;

EncodedUpload finish_pack(SegmentFileDraft draft, uint8_t generation, SegmentFileId file) {
  SegmentFileEntry& entry = draft.table.entries.front();
  entry.extent.pack_story = entry.story;
  entry.extent.pack_generation = generation;
  draft.finish_content();
  assign_location(draft.table, file, {});
  return encode_upload(std::move(draft));
}

}  // namespace

EncodedUpload encode_pack(const StoryDescriptor& story, std::span<const Extent> sources,
                          std::vector<EncodedSegment> segments, uint8_t generation, SegmentFileId file,
                          std::vector<TimeRange> abandoned_ranges, const StoredPrefixPointer& prefix) {
  STORYLOG_CHECK(!sources.empty() && sources.size() == segments.size() && generation > 0);
  STORYLOG_CHECK(!prefix || segments.size() == 1);
  SegmentFileDraft draft{.table = {.stories = {story}, .abandoned_ranges = std::move(abandoned_ranges)}};
  {
    const EncodedSegment joined =
        segments.size() == 1 ? std::move(segments.front()) : concatenate_segments(std::exchange(segments, {}));
    draft.content.reserve(joined.bytes.size() + 4 * kKiB);  // The trailer must not cause another copy.
    prefix ? draft.add_streamed_segment({prefix, joined}) : draft.add_segment(joined);
  }
  inherit_source_state(draft.table.entries.front().extent, sources);
  return finish_pack(std::move(draft), generation, file);
}

EncodedUpload encode_manifest_pack(const Manifest& manifest, SegmentFileId file) {
  SegmentFileDraft draft;
  draft.add_manifest(manifest);
  return finish_pack(std::move(draft), kPermanentGeneration, file);
}

EncodedUpload encode_upload(SegmentFileDraft draft) {
  Result<std::string> summary = encode_file_summary(draft.table, draft.content, draft.get_prefix_bytes());
  STORYLOG_CHECK(summary.has_value(), "cannot summarize file={:016x}: {}", draft.table.file, summary.error());
  draft.content += encode_file_trailer(draft.table);
  return {std::move(draft.table), std::move(draft.content), std::move(*summary), std::move(draft.prefix)};
}

Result<void> write_upload(ObjectStore& store, const EncodedUpload& upload) {
  const std::string key = make_archive_key(upload.get_first_extent());
  const Result<void> stored = upload.prefix ? store.put_streamed_object(key, upload.prefix->make_content(upload.bytes))
                                            : store.put_object(key, upload.bytes);
  return stored ? store.put_object(make_summary_key(upload.get_first_extent()), upload.summary_bytes) : stored;
}

UploadDigest compute_upload_digest(const EncodedUpload& upload) {
  const Extent& extent = upload.get_first_extent();
  const uint64_t size_bytes = (upload.prefix ? upload.prefix->get_size_bytes() : 0) + upload.bytes.size();
  const uint64_t hash = upload.prefix ? upload.prefix->compute_hash(upload.bytes) : compute_hash64(upload.bytes);
  return {upload.table,
          {{{make_archive_key(extent), size_bytes}, hash},
           {{make_summary_key(extent), upload.summary_bytes.size()}, compute_hash64(upload.summary_bytes)}}};
}

Result<void> verify_upload(ObjectStore& store, std::span<const UploadDigest::Object> objects) {
  for (const auto& [object, hash] : objects) {
    if (auto evicted = store.evict_cached_object(object.key); !evicted) return evicted;
    const StreamedContent content{object.size_bytes, std::bind_front(&ObjectStore::read_object, &store, object.key)};
    Result<void> valid = verify_streamed_checksum(object.key, content, hash);
    if (!valid && valid.error().code == ErrorCode::kNotFound) return Error{ErrorCode::kDataLoss, valid.error().message};
    if (!valid) return valid;
  }
  return {};
}

Result<void> repair_pack_object(ObjectStore& store, const StoryDescriptor& story, const Extent& pack) {
  const Result<bool> is_intact = is_archived_file_intact(store, pack);
  if (!is_intact) return is_intact.error();
  if (*is_intact) return {};
  if (pack.level > 0) return restore_manifest_object(store, pack);
  const std::string key = make_archive_key(pack);
  Result<std::string> bytes = store.read_object(key, 0, pack.bytes.size_bytes);
  Result<EncodedSegment> segment = bytes ? verify_or_repair_segment(std::move(*bytes), story.id, pack) : bytes.error();
  if (!segment) return segment.error();
  SegmentFileDraft draft{std::move(segment->bytes), {.file = pack.file, .stories = {story}}};
  draft.table.entries.push_back({story.id, pack});
  draft.finish_content();
  STORYLOG_LOG(kWarning, "repairing archive object {}, whose events are intact", key);
  return store.put_object(key, draft.content + encode_file_trailer(draft.table));
}

const ObjectInfo* ListedPack::find_object(std::string_view suffix) const {
  const auto object = std::ranges::find(objects, make_pack_key(name, suffix), &ObjectInfo::key);
  return object == objects.end() ? nullptr : &*object;
}

std::vector<ListedPack> group_pack_objects(std::vector<ObjectInfo> objects) {
  std::vector<ListedPack> packs;
  std::string stem;  // Of the last pack's keys.
  for (ObjectInfo& object : objects) {
    if (packs.empty() || !object.key.starts_with(stem)) {
      const std::optional<Extent> name = parse_pack_key(object.key);
      if (!name) continue;
      stem = make_pack_key(*name, ".");
      packs.push_back({*name});
    }
    packs.back().objects.push_back(std::move(object));
  }
  return packs;
}

Result<std::vector<ListedPack>> list_packs(ObjectStore& store, StoryId story, Timestamp after, Timestamp through) {
  const std::string bound = make_pack_key_bound(story, through);
  std::vector<ObjectInfo> objects;
  for (std::string start = make_pack_key_bound(story, after); start < bound; start = objects.back().key) {
    Result<std::vector<ObjectInfo>> page = store.list_range(make_pack_prefix(story), start, kListingPageSize);
    if (!page) return page.error();
    std::ranges::move(*page, std::back_inserter(objects));
    if (page->size() < kListingPageSize) break;
  }
  std::erase_if(objects, [&](const ObjectInfo& object) { return object.key > bound; });
  return group_pack_objects(std::move(objects));
}

Result<SegmentFileTable> read_pack_table(ObjectStore& store, const ListedPack& pack) {
  const std::string key = make_pack_key(pack.name);
  const ObjectInfo* object = pack.find_object();
  if (object == nullptr) return make_error(ErrorCode::kNotFound, "archive object {} is missing", key);
  Result<SegmentFileTable> table = read_object_table(store, {pack.name.file, key, object->size_bytes});
  if (!table) return table;
  const bool matches_key = table->entries.size() == 1 && table->entries.front().story == pack.name.pack_story &&
                           make_archive_key(table->entries.front().extent) == key;
  if (!matches_key) return make_error(ErrorCode::kDataLoss, "archive object {} has the table of another pack", key);
  return table;
}

}  // namespace storylog
