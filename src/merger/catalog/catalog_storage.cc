#include "merger/catalog/catalog_storage.h"

#include <charconv>

#include <algorithm>
#include <map>

#include "core/coverage.h"
#include "core/hash.h"
#include "merger/catalog/catalog_edits.h"
#include "metadata/retired_stories.h"
#include "runtime/concurrent_loop.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

// A read that lacks more chunks lists all of the story's keys.
constexpr size_t kMaxFetchedChunkCount = 32;
constexpr size_t kFetchConcurrency = 8;

using Extents = std::span<const Extent>;
using Entries = std::map<std::string, KeyValue>;

std::string make_chunk_key(StoryId story, const CatalogChunkReference& chunk) {
  return fmt::format("{}/{:016x}", make_catalog_key(story), chunk.hash);
}

Extents take_prefix(Extents& extents, size_t count) {
  return std::exchange(extents, extents.subspan(count)).first(count);
}

std::map<uint64_t, Extents> index_chunks(const CatalogVersion& version) {
  std::map<uint64_t, Extents> chunks;
  Extents extents = version.record->extents;
  for (const CatalogChunkReference& chunk : version.chunks)
    chunks[chunk.hash] = take_prefix(extents, chunk.extent_count);
  return chunks;
}

// Returns kDataLoss if chunks are in neither `entries` nor `known`, and appends their keys to `missing_keys`.
Result<CatalogVersion> assemble_version(StoryId story, const Entries& entries, const CatalogVersion& known,
                                        std::vector<std::string>& missing_keys) {
  const auto head_entry = entries.find(make_catalog_key(story));
  if (head_entry == entries.end()) return CatalogVersion{};
  const Result<CatalogHead> head = unseal_record<CatalogHead>(head_entry->second.value);
  if (!head) return head.error();
  const auto record = std::make_shared<CatalogRecord>(CatalogRecord{head->expired_through, head->merged_through});
  record->lost_through = head->lost_through;
  record->last_loss_at = head->last_loss_at;
  record->ids_expired_through = head->ids_expired_through;
  record->max_id_lead = head->max_id_lead;
  record->abandonment_count = head->abandonment_count;
  record->loss_bounds = head->loss_bounds;
  record->abandoned_ranges = head->abandoned_ranges;
  record->id_slice_bits = head->id_slice_bits;
  const auto add_extents = [&](Extents extents) { std::ranges::copy(extents, std::back_inserter(record->extents)); };
  const std::map<uint64_t, Extents> known_chunks = index_chunks(known);
  for (const CatalogChunkReference& reference : head->chunks) {
    if (known_chunks.contains(reference.hash)) {
      add_extents(known_chunks.at(reference.hash));
      continue;
    }
    const std::string key = make_chunk_key(story, reference);
    if (!entries.contains(key)) {
      missing_keys.push_back(key);
      continue;
    }
    const Result<Manifest> chunk = unseal_record<Manifest>(entries.at(key).value);
    if (!chunk) return chunk.error();
    add_extents(chunk->extents);
  }
  if (!missing_keys.empty()) return make_error(ErrorCode::kDataLoss, "metadata key {:?} is missing", missing_keys[0]);
  add_extents(head->extents);
  return CatalogVersion{record, head->chunks, head_entry->second.revision};
}

void list_version(MetadataStore& metadata, StoryId story, const Callback<CatalogVersion>& callback) {
  STORYLOG_COVER("merger.catalog_chunks_listed");
  metadata.list_keys(make_catalog_key(story), [story, callback](const Result<KeyListing>& listing) {
    if (listing && listing->entries.empty())
      return callback(make_error(ErrorCode::kUnavailable, "story {} was retired during the read", story));
    callback(listing ? decode_catalog_listing(story, *listing) : listing.error());
  });
}

void fetch_chunks(Runtime& runtime, MetadataStore& metadata, StoryId story, const KeyValue& head_entry,
                  const CatalogVersion& known, const Callback<CatalogVersion>& callback) {
  const auto entries = std::make_shared<Entries>(Entries{{head_entry.key, head_entry}});
  std::vector<std::string> keys;
  if (auto version = assemble_version(story, *entries, known, keys); keys.empty()) return callback(std::move(version));
  if (keys.size() > kMaxFetchedChunkCount) return list_version(metadata, story, callback);
  const auto fetch_chunk = [=, &metadata](size_t index, const Task& on_done) {
    metadata.get_key(keys[index], [entries, on_done](const Result<std::optional<KeyValue>>& entry) {
      if (entry && *entry) entries->emplace((*entry)->key, **entry);
      on_done();
    });
  };
  run_concurrent_loop(runtime, keys.size(), kFetchConcurrency, fetch_chunk, [=, &metadata] {
    // A later transaction may have deleted a chunk. A listing is a snapshot, so it needs no further attempt.
    std::vector<std::string> missing_keys;
    const Result<CatalogVersion> version = assemble_version(story, *entries, known, missing_keys);
    version ? callback(version) : list_version(metadata, story, callback);
  });
}

// Requires that the story had neither a head nor an id key.
void read_retired_version(MetadataStore& metadata, StoryId story, const Callback<CatalogVersion>& callback) {
  read_record<RetiredIds>(metadata, make_retired_id_key(story), [=](const Result<StoredRecord<RetiredIds>>& table) {
    if (!table) return callback(table.error());
    if (!table->record || !table->record->contains(story)) return callback(CatalogVersion{});
    // The table's revision exceeds those of the story's live records.
    callback(CatalogVersion{
        std::make_shared<CatalogRecord>(CatalogRecord{Timestamp::max(), Timestamp::max()}), {}, table->revision});
  });
}

void read_possibly_absent_version(Runtime& runtime, MetadataStore& metadata, StoryId story,
                                  const Callback<CatalogVersion>& callback) {
  metadata.get_keys({make_catalog_key(story), make_story_path_key(story)},
                    [=, &runtime, &metadata](const Result<KeyLookups>& entries) {
                      if (!entries) return callback(entries.error());
                      if (const auto& head = entries->front())
                        return fetch_chunks(runtime, metadata, story, *head, {}, callback);
                      if (const auto& path = entries->back())
                        return callback(CatalogVersion{.path_revision = path->revision});
                      read_retired_version(metadata, story, callback);
                    });
}

// Requires either no extents, or at least kMinChunkExtentCount.
void write_chunks(StoryId story, Extents extents, CatalogWrite& write) {
  while (!extents.empty()) {
    STORYLOG_COVER("merger.catalog_chunk_written");
    const bool is_last = extents.size() < 2 * kMinChunkExtentCount;
    const Extents chunk = take_prefix(extents, is_last ? extents.size() : kMinChunkExtentCount);
    std::string value = seal_record(Manifest{story, {chunk.begin(), chunk.end()}});
    write.version.chunks.push_back({compute_hash64(value), chunk.size()});
    write.transaction.writes.push_back({make_chunk_key(story, write.version.chunks.back()), std::move(value)});
  }
}

}  // namespace

Result<CatalogVersion> decode_catalog_listing(StoryId story, const KeyListing& listing) {
  Entries entries;
  for (const KeyValue& entry : listing.entries) entries.emplace(entry.key, entry);
  std::vector<std::string> missing_keys;
  return assemble_version(story, entries, {}, missing_keys);
}

void read_catalog_version(Runtime& runtime, MetadataStore& metadata, StoryId story, const CatalogVersion& known,
                          const Callback<CatalogVersion>& callback) {
  if (!known.revision) return read_possibly_absent_version(runtime, metadata, story, callback);
  metadata.get_key(make_catalog_key(story), [=, &runtime, &metadata](const Result<std::optional<KeyValue>>& result) {
    if (!result) return callback(result.error());
    const std::optional<KeyValue>& entry = *result;
    if (!entry) return read_possibly_absent_version(runtime, metadata, story, callback);
    if (entry->revision == known.revision) return callback(known);
    fetch_chunks(runtime, metadata, story, *entry, known, callback);
  });
}

CatalogWrite make_catalog_write(StoryId story, const CatalogVersion& previous, CatalogRecord record) {
  CatalogHead head{record.expired_through, record.merged_through};
  head.lost_through = record.lost_through;
  head.last_loss_at = record.last_loss_at;
  head.ids_expired_through = record.ids_expired_through;
  head.max_id_lead = record.max_id_lead;
  head.abandonment_count = record.abandonment_count;
  head.loss_bounds = record.loss_bounds;
  head.abandoned_ranges = record.abandoned_ranges;
  head.id_slice_bits = record.id_slice_bits;
  head.totals = count_retained_events(record);
  CatalogWrite write{.transaction = {.conditions = {{make_catalog_key(story), previous.revision}}},
                     .version = {std::make_shared<CatalogRecord>(std::move(record))}};
  if (previous.path_revision)
    write.transaction.conditions.push_back({make_story_path_key(story), *previous.path_revision});
  Extents previous_extents = previous.record->extents;
  Extents unwritten = write.version.record->extents;
  for (const CatalogChunkReference& reference : previous.chunks) {
    const Extents chunk = take_prefix(previous_extents, reference.extent_count);
    const Extents suffix = find_extents_from(unwritten, chunk.front().start);
    const size_t preceding_count = unwritten.size() - suffix.size();
    const bool is_changed = std::ranges::mismatch(chunk, suffix).in1 != chunk.end();
    // Extents that are too few for a chunk of their own are joined with the next one.
    if (is_changed || (preceding_count > 0 && preceding_count < kMinChunkExtentCount)) {
      write.transaction.writes.push_back({make_chunk_key(story, reference), std::nullopt});
      continue;
    }
    write_chunks(story, unwritten.first(preceding_count), write);
    write.version.chunks.push_back(reference);
    unwritten = suffix.subspan(chunk.size());
  }
  write_chunks(story, take_prefix(unwritten, unwritten.size() - unwritten.size() % kMinChunkExtentCount), write);
  head.extents.assign(unwritten.begin(), unwritten.end());
  head.chunks = write.version.chunks;
  write.transaction.writes.push_back({make_catalog_key(story), seal_record(head)});
  return write;
}

StoryId parse_story_id_suffix(std::string_view key) {
  StoryId story;
  std::from_chars(key.begin() + (key.rfind('/') + 1), key.end(), story.value, 16);
  return story;
}

}  // namespace storylog
