#include "keeper/ids/id_table.h"

#include <algorithm>
#include <bit>
#include <span>

#include "core/logging.h"

namespace storylog::keeper {
namespace {

constexpr size_t kLinkBatchSize = 64;
constexpr size_t kEntriesPerSegment = 1024;
constexpr size_t kMaxCellsPerBucket = 5;  // On average over a segment.

// The low bits of the fingerprints of generated ids are consecutive, which would cluster their cells.
uint32_t get_cell_hash(IdFingerprint fingerprint) { return fingerprint.low >> 32; }

}  // namespace

IdMatch IdTable::find_entries(IdFingerprint fingerprint, uint64_t end_sequence) const {
  IdMatch match;
  size_t event_offset = 0;
  size_t registration_offset = 0;
  const auto compare_entry = [&](size_t offset) {
    if (first_sequence_ + offset >= std::min(end_sequence, end_sequence_)) return;
    const IdRecord& record = records_[offset];
    if (record.fingerprint != fingerprint) return;
    const bool is_registration = flags_[offset].is_registration;
    size_t& newest_offset = is_registration ? registration_offset : event_offset;
    if (offset < newest_offset) return;
    newest_offset = offset;
    (is_registration ? match.registration : match.event) = &record;
  };
  for (uint64_t sequence = first_unlinked_sequence_; sequence < end_sequence_; ++sequence)
    compare_entry(sequence - first_sequence_);
  if (segments_.empty()) return match;
  const uint32_t hash = get_cell_hash(fingerprint);
  const Segment& segment = segments_[get_segment_index(hash)];
  for (size_t index = segment.get_first_index(hash);; index = segment.get_next_index(index)) {
    const Bucket& bucket = segment.buckets[index];
    for (const Cell cell : bucket.cells) {
      if (cell.hash == hash) compare_entry(get_offset(cell));
    }
    if (!bucket.is_full()) return match;
  }
}

void IdTable::prefetch_bucket(IdFingerprint fingerprint) const {
  if (segments_.empty()) return;
  const uint32_t hash = get_cell_hash(fingerprint);
  const Segment& segment = segments_[get_segment_index(hash)];
  __builtin_prefetch(&segment.buckets[segment.get_first_index(hash)]);
}

void IdTable::push_back(const IdEntry& entry) {
  prefetch_bucket(entry.record.fingerprint);
  records_.push_back(entry.record);
  flags_.push_back({entry.needs_id_record, entry.is_registration});
  if (++end_sequence_ - first_unlinked_sequence_ >= kLinkBatchSize) link_pending_entries();
}

template <typename Predicate>
IdTable::Cell* IdTable::find_cell(uint32_t hash, Predicate predicate) {
  Segment& segment = segments_[get_segment_index(hash)];
  for (size_t index = segment.get_first_index(hash);; index = segment.get_next_index(index)) {
    Bucket& bucket = segment.buckets[index];
    for (Cell& cell : std::span(bucket.cells).first(bucket.cell_count)) {
      if (cell.hash == hash && predicate(cell)) return &cell;
    }
    if (!bucket.is_full()) return nullptr;
  }
}

bool IdTable::try_replace_registration(uint64_t sequence) {
  const size_t new_offset = sequence - first_sequence_;
  const IdFingerprint fingerprint = records_[new_offset].fingerprint;
  Cell* const cell = find_cell(get_cell_hash(fingerprint), [&](Cell other) {
    const size_t offset = get_offset(other);
    return offset < new_offset && flags_[offset].is_registration && records_[offset].fingerprint == fingerprint;
  });
  if (cell == nullptr) return false;
  replacements_.push_back({sequence, first_sequence_ + get_offset(*cell)});
  cell->sequence = static_cast<uint32_t>(sequence);
  return true;
}

void IdTable::link_pending_entries() {
  if (segments_.empty()) segments_.push_back(rebuild_segment({}));
  for (auto record = records_.nth(first_unlinked_sequence_ - first_sequence_); record != records_.end(); ++record) {
    const uint64_t sequence = first_unlinked_sequence_++;
    if (flags_[sequence - first_sequence_].is_registration && try_replace_registration(sequence)) continue;
    const Cell cell{get_cell_hash(record->fingerprint), static_cast<uint32_t>(sequence)};
    Segment& segment = segments_[get_segment_index(cell.hash)];
    segment.insert_cell(cell);
    if (segment.cell_count > kMaxCellsPerBucket * segment.buckets.size()) segment = rebuild_segment(segment);
  }
  while (end_sequence_ - first_sequence_ > kEntriesPerSegment * segments_.size()) {
    const uint32_t child_bit = std::bit_floor(segments_.size());
    const size_t parent_index = segments_.size() - child_bit;
    segments_.push_back(rebuild_segment(segments_[parent_index], child_bit, child_bit));
    segments_[parent_index] = rebuild_segment(segments_[parent_index], child_bit, 0);
  }
}

void IdTable::pop_front() {
  // Periodic trimming leaves only a few percent of the entries, which should not shrink the index.
  constexpr size_t kMinEntriesPerSegment = 2;
  records_.pop_front();
  flags_.pop_front();
  if (!replacements_.empty() && replacements_.front().sequence == first_sequence_) replacements_.pop_front();
  first_unlinked_sequence_ = std::max(first_unlinked_sequence_, ++first_sequence_);
  if (segments_.empty() || end_sequence_ - first_sequence_ > kMinEntriesPerSegment * (segments_.size() - 1)) return;
  segments_ = std::vector<Segment>();
  replacements_.clear();
  first_unlinked_sequence_ = first_sequence_;
  if (!records_.empty()) link_pending_entries();
}

void IdTable::pop_back() {
  if (!replacements_.empty() && replacements_.back().sequence == end_sequence_ - 1) {
    Cell* const cell = find_cell(get_cell_hash(records_.back().fingerprint), [this](Cell other) {
      return other.sequence == static_cast<uint32_t>(end_sequence_ - 1);
    });
    STORYLOG_CHECK(cell != nullptr, "the registration with sequence={} has no cell", end_sequence_ - 1);
    cell->sequence = static_cast<uint32_t>(replacements_.back().previous_sequence);
    replacements_.pop_back();
  }
  records_.pop_back();
  flags_.pop_back();
  first_unlinked_sequence_ = std::min(first_unlinked_sequence_, --end_sequence_);
}

IdEntry IdTable::get_entry(uint64_t sequence) const {
  const Flags flags = flags_[sequence - first_sequence_];
  return {records_[sequence - first_sequence_], flags.needs_id_record, flags.is_registration};
}

size_t IdTable::get_segment_index(uint32_t hash) const {
  const size_t child_bit = std::bit_floor(segments_.size());
  const size_t index = hash & (2 * child_bit - 1);
  return index - child_bit * static_cast<size_t>(index >= segments_.size());
}

void IdTable::Segment::insert_cell(Cell cell) {
  size_t index = get_first_index(cell.hash);
  while (buckets[index].is_full()) index = get_next_index(index);
  Bucket& bucket = buckets[index];
  bucket.cells[bucket.cell_count++] = cell;
  ++cell_count;
}

IdTable::Segment IdTable::rebuild_segment(const Segment& source, uint32_t mask, uint32_t value) const {
  std::vector<Cell> kept_cells(source.cell_count + 1);
  size_t kept_count = 0;
  const size_t entry_count = end_sequence_ - first_sequence_;
  for (const Bucket& bucket : source.buckets) {
    // Any branch here would be mispredicted for half of the cells.
    for (size_t index = 0; index < bucket.cells.size(); ++index) {
      const Cell cell = kept_cells[kept_count] = bucket.cells[index];
      kept_count += static_cast<size_t>(index < bucket.cell_count) & static_cast<size_t>((cell.hash & mask) == value) &
                    static_cast<size_t>(get_offset(cell) < entry_count);
    }
  }
  Segment segment{std::vector<Bucket>(2 * kept_count / kMaxCellsPerBucket + 2)};
  for (const Cell cell : std::span(kept_cells).first(kept_count)) segment.insert_cell(cell);
  return segment;
}

}  // namespace storylog::keeper
