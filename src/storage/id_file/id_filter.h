// A Bloom filter of id keys in which a probe reads one 64-byte block. At its capacity it takes 3 bytes per key and
// reports about 1 in 10,000 absent keys as present.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "storage/id_file/id_location.h"

namespace storylog {

// A filter is built, sent and allocated in parts, so that a large one never stalls an event loop.
constexpr size_t kBlocksPerFilterPart = 4096;

struct alignas(64) IdFilterBlock {
  std::array<uint32_t, 16> words{};
};

using IdFilterPart = std::vector<IdFilterBlock>;

size_t count_filter_blocks(size_t key_capacity);
// Returns zero if a filter of `block_count` blocks has no such part.
size_t count_filter_part_blocks(size_t block_count, size_t part_index);
// Never decreases as `key` increases, so a part has a range of keys. Requires block_count < 2^32.
inline size_t get_filter_block_index(IdKey key, size_t block_count) { return (key >> 32) * block_count >> 32; }

// The bits of one key, computed once for probes of several filters.
class IdFilterProbe {
 public:
  explicit IdFilterProbe(IdKey key);

  IdKey get_key() const { return key_; }
  bool matches_block(const IdFilterBlock& block) const;
  void add_to_block(IdFilterBlock& block) const;

 private:
  IdKey key_;
  IdFilterBlock mask_;
};

class IdFilter {
 public:
  // The filter has no parts yet.
  explicit IdFilter(size_t block_count) : block_count_(block_count) {}

  size_t get_block_count() const { return block_count_; }
  size_t get_size_bytes() const { return block_count_ * sizeof(IdFilterBlock); }
  size_t get_part_count() const { return parts_.size(); }
  size_t count_next_part_blocks() const { return count_filter_part_blocks(block_count_, parts_.size()); }
  bool is_complete() const { return count_next_part_blocks() == 0; }
  // Requires that `part` has count_next_part_blocks() blocks.
  void append_part(IdFilterPart part);

  // These require a complete filter.
  void add_key(const IdFilterProbe& probe) { probe.add_to_block(get_block(*this, probe.get_key())); }
  bool may_contain(const IdFilterProbe& probe) const { return probe.matches_block(get_block(*this, probe.get_key())); }
  // Starts to load the key's block, so that the cache misses of several filters or keys overlap.
  void prefetch_block(IdKey key) const { __builtin_prefetch(&get_block(*this, key)); }

 private:
  template <typename Filter>
  static auto get_block(Filter& filter, IdKey key) -> decltype(filter.parts_[0][0]) {
    const size_t index = get_filter_block_index(key, filter.block_count_);
    return filter.parts_[index / kBlocksPerFilterPart][index % kBlocksPerFilterPart];
  }

  size_t block_count_;
  std::vector<IdFilterPart> parts_;
};

}  // namespace storylog
