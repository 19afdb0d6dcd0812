// The requests by which keepers deduplicate against published events, and by which mergers keep the id index current.
#pragma once

#include <cstdint>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "rpc/message.h"
#include "schema/catalog.h"
#include "schema/id_record.h"
#include "schema/protocol/story.h"

namespace storylog {

// The caller's timeout of each request that may wait for indexing.
constexpr Duration kIdRequestTimeout = 3s;
constexpr uint8_t kMaxIdSliceBits = 8;

// The ids of a story whose fingerprints have `index` in their lowest `bit_count` bits. By default, all of its ids.
struct IdSlice {
  StoryId story;
  uint8_t bit_count = 0;
  uint8_t index = 0;

  bool is_valid() const { return bit_count <= kMaxIdSliceBits && index >> bit_count == 0; }
  // Returns the slice with `parent_bit_count` <= bit_count bits that contains this one.
  IdSlice get_parent(uint8_t parent_bit_count) const {
    return {story, parent_bit_count, static_cast<uint8_t>(index & ((1U << parent_bit_count) - 1))};
  }
  auto operator<=>(const IdSlice&) const = default;

  STORYLOG_FIELDS((1, story), (2, bit_count), (3, index))
};

inline IdSlice select_id_slice(StoryId story, uint8_t bit_count, IdFingerprint fingerprint) {
  return {story, bit_count, static_cast<uint8_t>(fingerprint.low & ((1U << bit_count) - 1))};
}

struct SearchedId {
  IdFingerprint fingerprint;
  Timestamp id_time;  // Unless it is the epoch, the events around it are read too.

  STORYLOG_FIELDS((1, fingerprint), (2, id_time))
};

// Asks for the newest unexpired event in the published `range` that has each of the ids.
struct IdSearch {
  IdSlice slice;
  std::vector<SearchedId> ids;
  TimeRange range;
  TimeRange indexed_range;        // The caller's filters exclude an indexed id outside it. May be empty.
  bool finds_all_events = false;  // Also the earlier ones of an id that was stored again.

  STORYLOG_FIELDS((1, slice), (2, ids), (3, range), (4, indexed_range), (15, finds_all_events))
};

enum class IdSearchStatus : uint8_t {
  kComplete,
  kNeedsRead,    // This merger can answer a ReadIdsRequest soon.
  kNotIndexed,   // This merger lacks much of the range.
  kOtherSlices,  // The story has more slices, as `slice_bits` says.
};

struct IdSearchResult {
  IdSearchStatus status = IdSearchStatus::kComplete;
  std::vector<IdRecord> records;  // Of the ids that were found or may be lost. The last of an id counts.
  Timestamp expired_through;      // Events below it may have been ignored.
  uint8_t slice_bits = 0;
  // For a ReadIdsRequest: `records` may lack the events that a catalog record with this count marks as lost.
  uint64_t abandonment_count = 0;

  STORYLOG_FIELDS((1, status), (2, records), (3, expired_through), (4, slice_bits), (5, abandonment_count))
};

struct FindIdsReply {
  std::vector<IdSearchResult> results;

  STORYLOG_FIELDS((3, results))
};

// Reads only the merger's own id files, so no search delays another.
struct FindIdsRequest {
  static constexpr MethodId kMethod = 100;
  using Reply = FindIdsReply;

  std::vector<IdSearch> searches;

  STORYLOG_FIELDS((7, searches))
};

// Indexes whatever the search needs, and reads events. Any merger answers it, with kComplete or kOtherSlices.
struct ReadIdsRequest {
  static constexpr MethodId kMethod = 101;
  using Reply = IdSearchResult;

  IdSearch search;

  STORYLOG_FIELDS((1, search))
};

struct GetIdFilterReply {
  uint32_t block_count = 0;   // Zero if the filter is too large, or the story has several slices.
  Timestamp expired_through;  // The part may lack the ids below it.

  STORYLOG_FIELDS((1, block_count), (2, expired_through))
};

// The attachment of the reply is one part of an IdFilter of the story's indexed ids below the published `end`.
// The parts of a filter may come from different mergers.
struct GetIdFilterRequest {
  static constexpr MethodId kMethod = 102;
  using Reply = GetIdFilterReply;

  StoryId story;
  Timestamp end;
  uint32_t block_count = 0;  // For part 0 this is only a limit, and the reply has the value for the other parts.
  uint32_t part_index = 0;

  STORYLOG_FIELDS((2, story), (3, end), (4, block_count), (5, part_index))
};

struct PublishedSlice {
  IdSlice slice;
  CatalogRecord record;  // With only its newest extents.

  STORYLOG_FIELDS((1, slice), (2, record))
};

struct IndexIdsReply {
  bool is_complete = false;                  // For all of the slices.
  std::optional<Timestamp> incomplete_from;  // The lowest time through which an incomplete slice is indexed.

  void add_incomplete_slice(Timestamp indexed_through) {
    is_complete = false;
    incomplete_from = std::min(incomplete_from.value_or(indexed_through), indexed_through);
  }

  STORYLOG_FIELDS((1, is_complete), (2, incomplete_from))
};

// Makes a holder index each slice through its record's merged_through. The reply waits for the slices that need no
// other extents than the record's.
struct IndexIdsRequest {
  static constexpr MethodId kMethod = 103;
  using Reply = IndexIdsReply;

  std::vector<PublishedSlice> slices;

  STORYLOG_FIELDS((1, slices))
};

}  // namespace storylog
