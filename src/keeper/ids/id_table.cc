#include "keeper/ids/id_table.h"

#include <algorithm>
#include <array>
#include <bit>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "runtime/prefetch.h"

namespace storylog::keeper {
namespace {

constexpr size_t kLinkBatchSize = 64;

uint16_t get_tag(IdFingerprint fingerprint) { return 1U << (fingerprint.high & 15); }

// Returns the bucket that holds the entries of `bucket_index` while that bucket does not exist.
size_t get_parent_index(size_t bucket_index) { return bucket_index - std::bit_floor(bucket_index); }

}  // namespace

IdMatch IdTable::find_entries(IdFingerprint fingerprint, uint64_t end_sequence) const {
  IdMatch match;
  const auto compare_slot = [&](uint64_t sequence) -> const Slot& {
    const Slot& slot = get_slot(sequence);
    if (slot.record.fingerprint == fingerprint && sequence < end_sequence) {
      const IdRecord*& newest = slot.is_registration != 0 ? match.registration : match.event;
      if (newest == nullptr) newest = &slot.record;
    }
    return slot;
  };
  for (uint64_t sequence = get_end_sequence(); sequence > first_unlinked_sequence_; --sequence)
    compare_slot(sequence - 1);
  const Bucket bucket = buckets_[get_bucket_index(fingerprint)];
  if ((bucket.tags & get_tag(fingerprint)) == 0) return match;
  for (uint64_t sequence = bucket.newest_sequence; sequence >= first_sequence_;) {
    sequence = compare_slot(sequence).previous_sequence;
  }
  return match;
}

void IdTable::prefetch_bucket(IdFingerprint fingerprint) const {
  __builtin_prefetch(&buckets_[get_bucket_index(fingerprint)]);
}

void IdTable::push_back(const IdEntry& entry) {
  slots_.push_back({entry.record, 0, entry.needs_id_record ? 1U : 0U, entry.is_registration ? 1U : 0U});
  if (get_end_sequence() - first_unlinked_sequence_ >= kLinkBatchSize) link_pending_entries();
}

void IdTable::link_pending_entries() {
  const uint64_t end_sequence = get_end_sequence();
  for (uint64_t sequence = first_unlinked_sequence_ + 1; sequence < end_sequence; ++sequence) {
    prefetch_bucket(get_slot(sequence).record.fingerprint);
  }
  for (; first_unlinked_sequence_ < end_sequence; ++first_unlinked_sequence_) link_slot(first_unlinked_sequence_);
  while (slots_.size() > buckets_.size()) add_buckets();
}

void IdTable::pop_front() {
  slots_.pop_front();
  first_unlinked_sequence_ = std::max(first_unlinked_sequence_, ++first_sequence_);
  remove_excess_buckets();
}

void IdTable::pop_back() {
  link_pending_entries();
  --first_unlinked_sequence_;
  buckets_[get_bucket_index(slots_.back().record.fingerprint)].newest_sequence = slots_.back().previous_sequence;
  slots_.pop_back();
  remove_excess_buckets();
}

IdEntry IdTable::get_entry(uint64_t sequence) const {
  const Slot& slot = get_slot(sequence);
  return {slot.record, slot.needs_id_record != 0, slot.is_registration != 0};
}

size_t IdTable::get_bucket_index(IdFingerprint fingerprint) const {
  const size_t bucket_count = buckets_.size();
  const size_t index = fingerprint.low & (std::bit_ceil(bucket_count) - 1);
  return index < bucket_count ? index : get_parent_index(index);
}

void IdTable::link_slot(uint64_t sequence) {
  Slot& slot = slots_[sequence - first_sequence_];
  Bucket& bucket = buckets_[get_bucket_index(slot.record.fingerprint)];
  if (bucket.newest_sequence < first_sequence_) bucket.tags = 0;
  bucket.tags |= get_tag(slot.record.fingerprint);
  slot.previous_sequence = bucket.newest_sequence;
  bucket.newest_sequence = sequence;
}

void IdTable::detach_chain(size_t bucket_index) {
  uint64_t sequence = std::exchange(buckets_[bucket_index], {}).newest_sequence;
  for (; sequence >= first_sequence_; sequence = get_slot(sequence).previous_sequence) {
    detached_sequences_.push_back(sequence);
  }
}

void IdTable::link_detached_slots() {
  std::ranges::sort(detached_sequences_);
  for (const uint64_t sequence : detached_sequences_) link_slot(sequence);
  detached_sequences_.clear();
}

void IdTable::add_buckets() {
  // A chain that is being divided between a bucket and its new child.
  struct Split {
    uint64_t next_sequence;
    uint64_t child_bit;  // Of a fingerprint.
    std::array<Bucket*, 2> buckets;
    std::array<Slot*, 2> oldest_slots;
  };
  constexpr size_t kMaxCount = 64;
  boost::container::static_vector<Split, kMaxCount> splits;
  // With this count, no bucket is a parent twice, or both a child and a parent.
  for (size_t count = std::min(kMaxCount, buckets_.size() / 4 + 1); count > 0; --count) {
    const uint64_t child_bit = std::bit_floor(buckets_.size());
    Bucket& parent = buckets_[get_parent_index(buckets_.size())];
    Bucket& child = buckets_.emplace_back();
    const uint64_t sequence = std::exchange(parent, {}).newest_sequence;
    if (sequence < first_sequence_) continue;
    prefetch_object(get_slot(sequence));
    splits.push_back({sequence, child_bit, {&parent, &child}, {}});
  }
  // Reading a chain costs one cache miss per entry, so each round moves one entry of every chain.
  while (!splits.empty()) {
    size_t remaining_count = 0;
    for (Split split : splits) {
      Slot& slot = slots_[split.next_sequence - first_sequence_];
      const size_t side = (slot.record.fingerprint.low & split.child_bit) != 0 ? 1 : 0;
      split.buckets[side]->tags |= get_tag(slot.record.fingerprint);
      if (Slot* newer_slot = std::exchange(split.oldest_slots[side], &slot)) {
        newer_slot->previous_sequence = split.next_sequence;
      } else {
        split.buckets[side]->newest_sequence = split.next_sequence;
      }
      split.next_sequence = slot.previous_sequence;
      slot.previous_sequence = 0;
      if (split.next_sequence < first_sequence_) continue;
      prefetch_object(get_slot(split.next_sequence));
      splits[remaining_count++] = split;
    }
    splits.resize(remaining_count);
  }
}

void IdTable::remove_excess_buckets() {
  // Periodic trimming leaves only a few percent of the entries, which should not move any bucket.
  constexpr size_t kMaxBucketsPerEntry = 128;
  while (buckets_.size() > kMaxBucketsPerEntry * slots_.size() + 1) {
    detach_chain(buckets_.size() - 1);
    buckets_.pop_back();
    if (detached_sequences_.empty()) continue;
    detach_chain(get_parent_index(buckets_.size()));
    link_detached_slots();
  }
}

}  // namespace storylog::keeper
