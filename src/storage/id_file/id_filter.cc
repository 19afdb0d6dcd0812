#include "storage/id_file/id_filter.h"

#include <algorithm>

#include "core/logging.h"

namespace storylog {

size_t count_filter_blocks(size_t key_capacity) {
  constexpr size_t kBytesPerKey = 3;
  return key_capacity * kBytesPerKey / sizeof(IdFilterBlock) + 1;
}

size_t count_filter_part_blocks(size_t block_count, size_t part_index) {
  return std::min(kBlocksPerFilterPart, block_count - std::min(block_count, part_index * kBlocksPerFilterPart));
}

IdFilterProbe::IdFilterProbe(IdKey key) : key_(key) {
  const Hash128 hash = compute_hash128(view_bytes(key));
  // Sets one bit in each word: twelve from the low half of the hash, and four from the high half.
  constexpr size_t kLowWordCount = 12;
  for (size_t index = 0; index < mask_.words.size(); ++index) {
    const uint64_t bits = index < kLowWordCount ? hash.low >> 5 * index : hash.high >> 5 * (index - kLowWordCount);
    mask_.words[index] = uint32_t{1} << (bits & 31);
  }
}

bool IdFilterProbe::matches_block(const IdFilterBlock& block) const {
  uint32_t missing_bits = 0;
  for (size_t index = 0; index < mask_.words.size(); ++index) missing_bits |= mask_.words[index] & ~block.words[index];
  return missing_bits == 0;
}

void IdFilterProbe::add_to_block(IdFilterBlock& block) const {
  for (size_t index = 0; index < mask_.words.size(); ++index) block.words[index] |= mask_.words[index];
}

void IdFilter::append_part(IdFilterPart part) {
  STORYLOG_CHECK(!part.empty() && part.size() == count_next_part_blocks(), "part has {} blocks", part.size());
  parts_.push_back(std::move(part));
}

}  // namespace storylog
