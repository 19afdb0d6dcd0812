#include "storage/id_file/id_objects.h"

#include <algorithm>
#include <charconv>

#include "core/format.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

constexpr uint64_t kMaxGapBlockCount = 64;
constexpr uint64_t kMaxReadBlockCount = 512;

}  // namespace

std::string make_id_object_prefix(StoryId story) { return fmt::format("{}{:016x}/", kIdObjectPrefix, story.value); }

std::string make_id_object_key(const IdFile& id_file, uint64_t part_index) {
  return fmt::format("{}{}.{:06x}", make_id_object_prefix(id_file.slice.story), make_id_file_stem(id_file), part_index);
}

uint64_t count_id_objects(const IdFile& id_file) {
  return id_file.block_count == 0 ? 1 : (id_file.block_count - 1) / kBlocksPerIdObject + 1;
}

std::vector<ArchivedIdFile> group_id_objects(const std::vector<ObjectInfo>& objects) {
  std::vector<ArchivedIdFile> files;
  uint64_t intact_count = 0;
  for (const ObjectInfo& object : objects) {
    const std::string_view key = get_final_key(object.key);
    const std::string_view name = key.substr(key.rfind('/') + 1);
    const size_t stem_size = name.rfind('.');
    if (stem_size == std::string_view::npos) continue;
    const IdFilePointer id_file = parse_id_file_stem(name.substr(0, stem_size), /*is_evicted=*/true);
    uint64_t part_index = 0;
    std::from_chars(name.begin() + stem_size + 1, name.end(), part_index, 16);
    if (!id_file || part_index >= count_id_objects(*id_file) || key != make_id_object_key(*id_file, part_index))
      continue;
    if (files.empty() || make_id_object_key(*files.back().id_file, part_index) != key) {
      files.push_back({id_file});
      intact_count = 0;
    }
    const IdBlockRange part = make_id_block_range(*id_file, part_index * kBlocksPerIdObject, kBlocksPerIdObject);
    if (key == object.key && object.size_bytes == part.block_count * kIdBlockBytes) ++intact_count;
    files.back().keys.push_back(object.key);
    files.back().is_complete = intact_count == count_id_objects(*id_file);
  }
  return files;
}

std::vector<IdFilePointer> select_covering_files(std::span<const ArchivedIdFile> files, IdSlice slice,
                                                 Timestamp start) {
  const auto get_rank = [](const IdFile& id_file) {
    return std::tuple(id_file.range.end, id_file.range.end - id_file.range.start, id_file.nonce);
  };
  std::vector<IdFilePointer> selected;
  while (true) {
    IdFilePointer best;
    for (const ArchivedIdFile& file : files) {
      if (!file.is_complete || file.id_file->slice != slice || !file.id_file->range.contains(start)) continue;
      if (!best || get_rank(*file.id_file) > get_rank(*best)) best = file.id_file;
    }
    if (!best) return selected;
    start = best->range.end;
    selected.push_back(std::move(best));
  }
}

IdBlockRange make_id_block_range(const IdFile& id_file, uint64_t first_index, uint64_t max_block_count) {
  return {first_index, std::min({max_block_count, id_file.block_count - first_index,
                                 kBlocksPerIdObject - first_index % kBlocksPerIdObject})};
}

std::vector<IdBlockRange> plan_id_block_reads(const IdFile& id_file, std::span<const IdKey> keys) {
  std::vector<IdBlockRange> ranges;
  for (const IdKey key : keys) {
    const uint64_t home_index = get_home_block_index(id_file, key);
    if (home_index >= id_file.block_count) break;
    // One block in ten overflows into the next.
    const IdBlockRange range = make_id_block_range(id_file, home_index, 2);
    IdBlockRange* last = ranges.empty() ? nullptr : &ranges.back();
    if (last != nullptr && home_index <= last->first_index + last->block_count + kMaxGapBlockCount &&
        home_index < last->first_index + kMaxReadBlockCount &&
        home_index / kBlocksPerIdObject == last->first_index / kBlocksPerIdObject) {
      last->block_count = home_index + range.block_count - last->first_index;
    } else {
      ranges.push_back(range);
    }
  }
  return ranges;
}

}  // namespace storylog
