// The copies of id files in the archive. docs/internals/formats/id-file.md is the specification.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "storage/id_file/id_file.h"
#include "storage/object_store.h"

namespace storylog {

constexpr const char* kIdObjectPrefix = "ids/";
constexpr uint64_t kBlocksPerIdObject = 8192;

std::string make_id_object_prefix(StoryId story);
std::string make_id_object_key(const IdFile& id_file, uint64_t part_index);
// A file without blocks has one empty object.
uint64_t count_id_objects(const IdFile& id_file);

struct ArchivedIdFile {
  IdFilePointer id_file;          // It is_evicted.
  std::vector<std::string> keys;  // Of all its listed objects, also those of interrupted puts.
  bool is_complete = false;       // Each part is listed with its size.
};

// Requires sorted `objects`. Ignores keys that make_id_object_key does not produce.
std::vector<ArchivedIdFile> group_id_objects(const std::vector<ObjectInfo>& objects);

// Returns the fewest complete files of `slice` that cover the longest range from `start` on, in ascending order.
// The choice does not depend on the order of `files`.
std::vector<IdFilePointer> select_covering_files(std::span<const ArchivedIdFile> files, IdSlice slice, Timestamp start);

// Some consecutive blocks within one object.
struct IdBlockRange {
  uint64_t first_index = 0;
  uint64_t block_count = 0;
};

// Returns the first `max_block_count` blocks from `first_index` on, or fewer at the end of an object.
IdBlockRange make_id_block_range(const IdFile& id_file, uint64_t first_index, uint64_t max_block_count);
// Returns ascending ranges that contain the home blocks of the sorted `keys`. Nearby blocks share a range.
std::vector<IdBlockRange> plan_id_block_reads(const IdFile& id_file, std::span<const IdKey> keys);

}  // namespace storylog
