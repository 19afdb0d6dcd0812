#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "keeper/state/block_deque.h"
#include "schema/id_record.h"

namespace storylog::keeper {

struct IdEntry {
  IdRecord record;
  bool needs_id_record = false;
  // Instead of an event's, `record` has the registration's bound and its number in StoryIds.
  bool is_registration = false;

  bool operator==(const IdEntry&) const = default;
};

// An id's newest entry of each kind, or null. Valid until that entry is removed.
struct IdMatch {
  const IdRecord* event = nullptr;
  const IdRecord* registration = nullptr;
};

// A queue of operation ids with lookup by fingerprint. Entries have consecutive sequence numbers.
//
// Its hash index consists of small open-addressing tables, the segments, whose number grows one at a time (linear
// hashing). A lookup of a new id therefore costs one cache miss, and a table of millions of ids never stalls the event
// loop with a rehash. Removing an entry leaves a stale cell, which the next rebuild of its segment drops.
//
// A registration takes over the cell of the id's previous one. However often an id is registered, it therefore
// lengthens no probe sequence.
class IdTable {
 public:
  static constexpr size_t kBytesPerEntry = 48;  // Including its share of the index.

  // Ignores the entries from `end_sequence` on, and may omit a registration that one of them has replaced.
  IdMatch find_entries(IdFingerprint fingerprint, uint64_t end_sequence = UINT64_MAX) const;
  const IdRecord* find_id(IdFingerprint fingerprint) const { return find_entries(fingerprint).event; }
  // Starts loading the memory that find_id reads first.
  void prefetch_bucket(IdFingerprint fingerprint) const;

  // Adds entries to the index in batches, whose cache misses overlap. Until then, find_id compares them one by one.
  void push_back(const IdEntry& entry);
  void link_pending_entries();
  // Both require that the table is not empty.
  void pop_front();
  void pop_back();

  uint64_t get_first_sequence() const { return first_sequence_; }
  uint64_t get_end_sequence() const { return end_sequence_; }
  IdEntry get_entry(uint64_t sequence) const;

 private:
  struct Flags {
    bool needs_id_record : 1;
    bool is_registration : 1;
  };

  // Only a hint: it may be unused, or its entry may have been removed, and the sequence number reused.
  struct Cell {
    uint32_t hash;
    uint32_t sequence;  // The low bits.
  };

  // One cache line. A full bucket overflows into the next one.
  struct alignas(64) Bucket {
    std::array<Cell, 7> cells;
    uint32_t cell_count;

    bool is_full() const { return cell_count == cells.size(); }
  };

  struct Segment {
    std::vector<Bucket> buckets;  // Not all are full.
    size_t cell_count = 0;

    size_t get_first_index(uint32_t hash) const { return hash * buckets.size() >> 32; }
    size_t get_next_index(size_t index) const { return index + 1 < buckets.size() ? index + 1 : 0; }
    void insert_cell(Cell cell);
  };

  // The cell of the registration `sequence` belonged to `previous_sequence`, to which pop_back returns it.
  struct Replacement {
    uint64_t sequence = 0;
    uint64_t previous_sequence = 0;
  };

  // Returns the first used cell with `hash` that satisfies `predicate`, or null.
  template <typename Predicate>
  Cell* find_cell(uint32_t hash, Predicate predicate);
  // Returns false if the index has no earlier registration of the same id.
  bool try_replace_registration(uint64_t sequence);
  uint32_t get_offset(Cell cell) const { return cell.sequence - static_cast<uint32_t>(first_sequence_); }
  size_t get_segment_index(uint32_t hash) const;
  // Returns a segment with the current cells of `source` for which (hash & mask) == value.
  Segment rebuild_segment(const Segment& source, uint32_t mask = 0, uint32_t value = 0) const;

  BlockDeque<IdRecord> records_;
  BlockDeque<Flags> flags_;  // Separate, because padding would add 7 bytes to each record.
  std::vector<Segment> segments_;
  BlockDeque<Replacement> replacements_;  // Ascending.
  uint64_t first_sequence_ = 1;
  uint64_t first_unlinked_sequence_ = 1;
  uint64_t end_sequence_ = 1;
};

}  // namespace storylog::keeper
