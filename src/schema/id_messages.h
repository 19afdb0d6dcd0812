// Id files, and the requests by which keepers deduplicate against published events. Any merger can answer them.
#pragma once

#include <cstdint>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "rpc/message.h"
#include "schema/id_record.h"

namespace storylog {

// A keeper waits this long for the reply to any of these requests.
constexpr Duration kIdRequestTimeout = 3s;

// One object of an id file, with the keys from `first_key` through `last_key`.
struct IdFilePart {
  uint64_t first_key = 0;
  uint64_t last_key = 0;
  uint32_t id_count = 0;

  STORYLOG_FIELDS((1, first_key), (2, last_key), (3, id_count))
};

// The indexed ids of one story's events in [start, end), sorted by key. Its content depends on that range alone.
struct IdFile {
  static constexpr uint8_t kFormatVersion = 1;

  StoryId story;
  Timestamp start;
  Timestamp end;
  std::vector<IdFilePart> parts;

  STORYLOG_FIELDS((1, story), (2, start), (3, end), (4, parts))
};

struct IdFilePartReference {
  StoryId story;
  Timestamp start;
  Timestamp end;
  uint32_t part_index = 0;
  uint32_t id_count = 0;

  auto operator<=>(const IdFilePartReference&) const = default;

  STORYLOG_FIELDS((1, story), (2, start), (3, end), (4, part_index), (5, id_count))
};

// Id files, possibly overlapping, that cover every unexpired event below `end`. The oldest is first.
struct IdFileChain {
  std::vector<IdFile> id_files;
  Timestamp end;
  Timestamp expired_through;  // The id files may lack the ids below it.

  STORYLOG_FIELDS((1, id_files), (2, end), (3, expired_through))
};

// Indexes a bounded amount of the story's published events, if its chain ends below `through`, and returns the chain.
// If that takes too long, the reply is an empty chain and the indexing continues.
struct GetIdFilesRequest {
  static constexpr MethodId kMethod = 150;
  using Reply = IdFileChain;

  StoryId story;
  Timestamp through;

  STORYLOG_FIELDS((1, story), (2, through))
};

// The attachment of the reply is the part's filter. Fails if the id file was compacted in the meantime.
struct GetIdFilterRequest {
  static constexpr MethodId kMethod = 151;
  using Reply = EmptyReply;

  IdFilePartReference part;

  STORYLOG_FIELDS((1, part))
};

struct SearchedId {
  IdFingerprint fingerprint;
  Timestamp id_time;  // The epoch unless the id is generated.

  STORYLOG_FIELDS((1, fingerprint), (2, id_time))
};

struct FindIdsReply {
  std::vector<IdRecord> records;  // Of the ids that were found or may be lost. The last of an id counts.
  Timestamp expired_through;      // Events below it may have been ignored.

  STORYLOG_FIELDS((1, records), (2, expired_through))
};

// Finds the unexpired events below the published watermark `through` that have one of the ids.
struct FindIdsRequest {
  static constexpr MethodId kMethod = 152;
  using Reply = FindIdsReply;

  StoryId story;
  std::vector<SearchedId> ids;
  Timestamp through;
  // The caller's filters exclude an indexed id outside [indexed_start, indexed_end).
  Timestamp indexed_start;
  Timestamp indexed_end;
  Timestamp start;  // The caller knows that the events below it have expired.

  STORYLOG_FIELDS((1, story), (2, ids), (3, through), (4, indexed_start), (5, indexed_end), (6, start))
};

}  // namespace storylog
