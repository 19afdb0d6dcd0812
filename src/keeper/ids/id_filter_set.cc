#include "keeper/ids/id_filter_set.h"

#include <algorithm>

namespace storylog::keeper {
namespace {

constexpr size_t kMaxPendingKeyCount = 16;
constexpr size_t kMinBlockCount = 16;
// Each filter adds its false positives to those of the others. Filters up to this size therefore grow faster and are
// filled only by half, which makes theirs negligible.
constexpr size_t kSmallFilterBlockCount = 16384;
constexpr size_t kKeysPerBlock = 21;
// The first write to a part can take over 1 ms in a virtual machine, and all replicas allocate at the same log entry.
constexpr size_t kKeysPerAllocatedPart = 16384;

}  // namespace

void IdFilterSet::add_key(IdKey key, Timestamp start, Timestamp end) {
  if (end <= skipped_through_) return;
  if (free_key_count_ % kKeysPerAllocatedPart == 0) allocate_next_filter();
  --free_key_count_;
  filters_.back().filter.prefetch_block(key);
  pending_keys_.emplace_back(key);
  filters_.back().times.add_interval(start, end);
  if (pending_keys_.size() == kMaxPendingKeyCount) add_pending_keys();
}

size_t IdFilterSet::compute_next_block_count() const {
  if (next_filter_) return next_filter_->get_block_count();
  size_t block_count = 0;
  for (const auto& [filter, times] : filters_)
    block_count += times.end > loaded_through_ ? filter.get_block_count() : 0;
  block_count = std::max({kMinBlockCount, std::min(8 * block_count, kSmallFilterBlockCount), 2 * block_count});
  return std::min(block_count, max_block_count_);
}

// Allocates one part per kKeysPerAllocatedPart keys, so that the filter is complete when its predecessor is full.
void IdFilterSet::allocate_next_filter() {
  const size_t block_count = compute_next_block_count();
  const size_t part_count = (block_count + kBlocksPerFilterPart - 1) / kBlocksPerFilterPart;
  const size_t deferred_part_count = free_key_count_ / kKeysPerAllocatedPart;
  if (part_count <= deferred_part_count) return;
  if (!next_filter_) size_bytes_ += next_filter_.emplace(block_count).get_size_bytes();
  while (next_filter_->get_part_count() < part_count - deferred_part_count)
    next_filter_->append_part(IdFilterPart(next_filter_->count_next_part_blocks()));
  if (free_key_count_ > 0) return;
  add_pending_keys();
  free_key_count_ = block_count * kKeysPerBlock / (block_count <= kSmallFilterBlockCount ? 2 : 1);
  filters_.push_back({std::move(*next_filter_)});
  next_filter_.reset();
}

void IdFilterSet::add_pending_keys() {
  for (const IdFilterProbe& probe : pending_keys_) filters_.back().filter.add_key(probe);
  pending_keys_.clear();
}

void IdFilterSet::skip_through(Timestamp timestamp) {
  if (timestamp <= skipped_through_) return;
  skipped_through_ = timestamp;
  drop_filters();
}

void IdFilterSet::drop_filters() {
  for (const auto& [filter, times] : std::exchange(filters_, {}))
    skipped_through_ = std::max(skipped_through_, times.end);
  pending_keys_ = std::vector<IdFilterProbe>();
  loading_filter_.reset();
  next_filter_.reset();
  free_key_count_ = 0;
  size_bytes_ = 0;
  loaded_through_ = Timestamp();
}

void IdFilterSet::drop_expired_filters(Timestamp expired_through) {
  while (filters_.size() > 1 && filters_.front().times.end <= expired_through) {
    size_bytes_ -= filters_.front().filter.get_size_bytes();
    filters_.erase(filters_.begin());
  }
}

void IdFilterSet::add_loaded_part(size_t block_count, IdFilterPart part) {
  if (!loading_filter_) size_bytes_ += loading_filter_.emplace(block_count).get_size_bytes();
  loading_filter_->append_part(std::move(part));
  if (!loading_filter_->is_complete()) return;
  loaded_through_ = skipped_through_;
  filters_.insert(filters_.begin(), {std::move(*loading_filter_), {Timestamp(), loaded_through_}});
  loading_filter_.reset();
}

void IdFilterSet::prefetch_key(IdKey key) const {
  for (const auto& [filter, times] : filters_) filter.prefetch_block(key);
}

BoundingInterval IdFilterSet::probe_key(IdKey key) {
  add_pending_keys();
  BoundingInterval matching_times;
  if (has_gap()) matching_times.add_interval(Timestamp(), skipped_through_);
  if (filters_.empty()) return matching_times;

  const IdFilterProbe probe(key);
  for (const auto& [filter, times] : filters_) {
    if (filter.may_contain(probe)) matching_times.add_interval(times.start, times.end);
  }
  return matching_times;
}

}  // namespace storylog::keeper
