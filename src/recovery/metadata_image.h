// Typed access to the keys of a snapshot of the metadata.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "clock/saved_time.h"
#include "merger/catalog/catalog_storage.h"
#include "merger/files/stored_files.h"
#include "metadata/records.h"

namespace storylog {

class MetadataImage {
 public:
  using Values = std::map<std::string, std::string>;

  explicit MetadataImage(Values values) : values_(std::move(values)) {}

  // Returns the first decoding error. The record that caused it was reported as absent.
  const Result<void>& get_status() const { return status_; }
  Values& get_values() { return values_; }

  template <typename Record>
  std::optional<Record> find_record(const std::string& key) {
    const auto entry = values_.find(key);
    if (entry == values_.end()) return std::nullopt;
    return take_value(decode_record<Record>(key, entry->second));
  }

  template <typename Record>
  std::vector<Record> list_records(std::string_view prefix) {
    std::vector<Record> records;
    for (const KeyValue& entry : list_keys(std::string(prefix)).entries) {
      if (auto record = take_value(decode_record<Record>(entry.key, entry.value)))
        records.push_back(std::move(*record));
    }
    return records;
  }

  template <typename Record>
  void put_record(const std::string& key, const Record& record) {
    values_[key] = serialize_versioned(record);
  }

  // Returns a time before which no story was created or deleted without the image having its record.
  Timestamp get_known_through();
  SavedTimeRecord get_saved_time() { return find_record<SavedTimeRecord>(kSavedTimeKey).value_or(SavedTimeRecord{}); }
  // Converts the saved time's fields if a release up to 0.4.0 wrote the image.
  RunningTime get_running_time();
  // Raises the saved time to `time`. The difference does not count as running time.
  void advance_saved_time(Timestamp time);
  // Returns the story's cutoff when the image was taken.
  Timestamp compute_expired_through(const StoryRecord& record);

  bool is_retired(StoryId story);
  // Falls back to the substitute of RetiredPaths::find_record.
  std::optional<StoryRecord> find_story_record(const std::string& path);

  CatalogVersion get_catalog_version(StoryId story);
  void put_catalog_record(StoryId story, const CatalogVersion& previous, CatalogRecord record);

  // Stores the records of StoryPacks::expanded_record. A pack within a shared manifest proves that the cluster has
  // expanded it since, and may have deleted its segments, while the manifest's object stays for other stories.
  void expand_packed_manifests(const StoredFiles& files);

  // Returns UnknownTimeRecord::restored_range_count, with the last recovery included.
  uint64_t count_restored_ranges();
  // Removes the segments and empty tails in the range that the last restore has lost, as far as the image's catalog has
  // not archived that loss yet. The replaced cluster wrote them, so their events, creations and deletions do not apply.
  void remove_abandoned_ranges(StoredFiles& files);

  // For a copy of an archive that may mix two histories. Beyond a story's archived range, it keeps only the segments
  // that belong to the image's history: those that were closed after the image was taken, and those that end where
  // an extent of the catalog ends, or where such a segment or empty tail starts.
  void remove_unvouched_segments(StoredFiles& files);

  // Returns the read error of a partial table whose segments are newer than the image's catalog, because its story
  // descriptors and id expiries are then needed. An image that `may_be_outdated` must have their ranges as archived, or
  // else the unreadable object could be selected in place of an intact copy.
  Result<void> check_partial_tables(const StoredFiles& files, bool may_be_outdated);

  // Returns the records of the stories that `files` describe and the image lacks, or has as still being created: they
  // were created after the image was taken. A record that is new has no shards. A story that was deleted, or
  // abandoned by a recovery, is not among them, but a registry is for each chronicle that has none.
  std::vector<StoryRecord> list_newer_stories(const StoredFiles& files);

 private:
  template <typename T>
  std::optional<T> take_value(Result<T> result) {
    if (result) return std::move(*result);
    if (status_) status_ = result.error();
    return std::nullopt;
  }

  KeyListing list_keys(const std::string& prefix) const;

  Values values_;
  Result<void> status_;
};

// Thread-safe, unlike the methods of a MetadataImage.
Result<CatalogVersion> read_catalog_version(const MetadataImage::Values& values, StoryId story);

}  // namespace storylog
