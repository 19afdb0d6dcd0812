// A deleted story is retired once its objects are gone: its keys leave the metadata store, and two tables keep the
// evidence of its deletion. See docs/internals/formats/metadata.md.
//
// Invariant: the id table has the story, and its registry's record has the deletion time, before any key is removed.
// The path table gets its entry in the transaction that removes the story's record. So whoever finds a key absent, and
// reads the table afterwards, learns of the deletion.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "core/hash.h"
#include "metadata/records.h"
#include "schema/retirement_bounds.h"

namespace storylog {

constexpr uint64_t kRetiredTableKeyCount = 4096;
constexpr std::string_view kRetiredIdPrefix = "deleted_ids/";
constexpr std::string_view kRetiredPathPrefix = "deleted_paths/";

// One key of the id table.
struct RetiredIds {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<StoryId> stories;  // Sorted.

  bool contains(StoryId story) const { return std::ranges::binary_search(stories, story); }
  // Returns false if it has `story` already.
  bool add_story(StoryId story);

  STORYLOG_FIELDS((1, stories))
};

// The last retired story of a path. A record of the path, if one exists, is newer.
struct RetiredPath {
  Hash128 path_hash;
  Timestamp deleted_at;
  uint64_t change_count = 0;

  STORYLOG_FIELDS((1, path_hash), (2, deleted_at), (3, change_count))
};

// One key of the path table.
struct RetiredPaths {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<RetiredPath> paths;  // Sorted by hash.

  // Returns a deleted record without an id, in place of the one that was removed.
  std::optional<StoryRecord> find_record(const std::string& path) const;
  void put_record(const StoryRecord& deleted);

  STORYLOG_FIELDS((1, paths))
};

std::string make_retired_id_key(StoryId story);
std::string make_retired_path_key(std::string_view path);

// Linearizable reads, for a caller that has found the story's own key absent.
void check_story_retired(MetadataStore& store, StoryId story, Callback<bool> callback);
void read_retired_record(MetadataStore& store, const std::string& path, Callback<std::optional<StoryRecord>> callback);

}  // namespace storylog
