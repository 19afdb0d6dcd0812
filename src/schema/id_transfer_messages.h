// The requests by which mergers learn which id slices they lack, and copy each other's id files.
#pragma once

#include <cstdint>
#include <vector>

#include "schema/id_messages.h"

namespace storylog {

struct AnnouncedIdSlice {
  IdSlice slice;
  Timestamp indexed_through;
  Timestamp lost_through;

  STORYLOG_FIELDS((1, slice), (2, indexed_through), (3, lost_through))
};

// Tells the holders of some slices what the sender has. It is only a hint: a holder that is behind reads the catalog.
struct AnnounceIdSlicesRequest {
  static constexpr MethodId kMethod = 200;
  using Reply = EmptyReply;

  std::vector<AnnouncedIdSlice> slices;

  STORYLOG_FIELDS((1, slices))
};

struct ListedIdFile {
  IdSlice slice;  // Contains the requested slice.
  TimeRange range;
  uint64_t nonce = 0;
  uint64_t id_count = 0;
  uint64_t block_count = 0;

  STORYLOG_FIELDS((1, slice), (2, range), (3, nonce), (4, id_count), (5, block_count))
};

struct ListIdFilesReply {
  std::vector<ListedIdFile> id_files;  // Ascending and without a gap. The first contains the request's `start`.

  STORYLOG_FIELDS((1, id_files))
};

// The listed files stay readable for 30 s after this request or their last read, even if they are compacted.
struct ListIdFilesRequest {
  static constexpr MethodId kMethod = 201;
  using Reply = ListIdFilesReply;

  IdSlice slice;
  Timestamp start;

  STORYLOG_FIELDS((1, slice), (2, start))
};

struct ReadIdFileReply {
  uint64_t next_block_index = 0;

  STORYLOG_FIELDS((1, next_block_index))
};

// The attachment of the reply is the ascending array of the IdLocations of `slice` in the blocks
// [block_index, next_block_index). Errors: kNotFound if the file is gone, and kDataLoss if it is damaged.
struct ReadIdFileRequest {
  static constexpr MethodId kMethod = 202;
  using Reply = ReadIdFileReply;

  IdSlice slice;
  ListedIdFile id_file;
  uint64_t block_index = 0;

  STORYLOG_FIELDS((1, slice), (2, id_file), (3, block_index))
};

}  // namespace storylog
