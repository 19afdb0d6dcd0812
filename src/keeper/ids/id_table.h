#pragma once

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
// Every operation takes constant time: the buckets grow and shrink a few at a time (linear hashing), so a table of
// millions of ids never stalls the event loop with a rehash. Each bucket chains its entries from newest to oldest,
// and a chain ends at the first sequence number that has left the queue, so removal needs no search.
class IdTable {
 public:
  static constexpr size_t kBytesPerEntry = 48;  // Including one bucket.

  // Ignores the entries from `end_sequence` on.
  IdMatch find_entries(IdFingerprint fingerprint, uint64_t end_sequence = UINT64_MAX) const;
  const IdRecord* find_id(IdFingerprint fingerprint) const { return find_entries(fingerprint).event; }
  // Starts loading the memory that find_id reads first.
  void prefetch_bucket(IdFingerprint fingerprint) const;

  // Adds entries to their buckets in batches, whose cache misses overlap. Until then, find_id compares them one by one.
  void push_back(const IdEntry& entry);
  void link_pending_entries();
  // Both require that the table is not empty.
  void pop_front();
  void pop_back();

  uint64_t get_first_sequence() const { return first_sequence_; }
  uint64_t get_end_sequence() const { return first_sequence_ + slots_.size(); }
  IdEntry get_entry(uint64_t sequence) const;

 private:
  struct Slot {
    IdRecord record;
    uint64_t previous_sequence : 62;
    uint64_t needs_id_record : 1;
    uint64_t is_registration : 1;
  };

  struct Bucket {
    uint64_t newest_sequence : 48;
    uint64_t tags : 16;  // Has the bit of each entry in the chain, so most lookups of a new id read no entry.
  };

  const Slot& get_slot(uint64_t sequence) const { return slots_[sequence - first_sequence_]; }
  size_t get_bucket_index(IdFingerprint fingerprint) const;
  void link_slot(uint64_t sequence);
  void detach_chain(size_t bucket_index);
  void link_detached_slots();
  void add_buckets();
  void remove_excess_buckets();

  BlockDeque<Slot> slots_;
  BlockDeque<Bucket> buckets_ = {Bucket{}};
  std::vector<uint64_t> detached_sequences_;
  uint64_t first_sequence_ = 1;
  uint64_t first_unlinked_sequence_ = 1;
};

}  // namespace storylog::keeper
