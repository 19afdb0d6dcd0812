// The keys of packs: packs/STORY/DATE/END-START-RANK-FILE.SUFFIX. See docs/internals/formats/pack.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "schema/catalog.h"

namespace storylog {

constexpr const char* kPackPrefix = "packs/";
constexpr std::string_view kPackSuffix = ".pack";
constexpr std::string_view kSummarySuffix = ".summary";
constexpr std::string_view kRollupSuffix = ".rollup";
constexpr std::string_view kStatisticsSuffix = ".statistics";

// The extent of a rollup's segment is that of its manifest, with the `bytes` and the index of the segment.
inline bool is_rollup(const Extent& extent) { return extent.level > 0 && extent.index_size_bytes > 0; }

std::string make_pack_prefix(StoryId story);

// Returns the key of the pack's object that has `suffix`. Requires pack.is_pack().
std::string make_pack_key(const Extent& pack, std::string_view suffix = kPackSuffix);

// Returns a text that follows the keys of the story's packs that end at or before `end`, and precedes all later keys.
std::string make_pack_key_bound(StoryId story, Timestamp end);

// Returns `start`, `end`, `file`, `level`, `pack_story` and `pack_generation` of the pack to which `key` belongs, with
// any suffix. Returns nothing for another key.
std::optional<Extent> parse_pack_key(std::string_view key);

// Returns zero unless `key` is that of a pack, of a shared file's original object, or of a successor.
SegmentFileId parse_object_file(std::string_view key);

}  // namespace storylog
