#pragma once

#include <span>
#include <vector>

#include "core/zstd_dictionary.h"
#include "keeper/state/event_index.h"

namespace storylog::keeper {

// The events of one page, as a keeper sends them.
struct StoredPage {
  SharedBytes attachment;
  std::vector<RecordLocation> locations;  // Empty if `attachment` consists of the exact records.
  StoryPosition next_position;
};

// Returns kInvalidArgument if a field of `request` exceeds its limit.
Result<void> validate_read(const ReadShardRequest& request);

// `stored_bytes` are the payload ranges of `selection`.
StoredPage assemble_stored_page(const ReadShardRequest& request, PageSelection selection, std::string stored_bytes);

// If the frames of a small page mostly hold other records, replaces them with one frame of only its own records.
void repack_page(StoredPage& page, const DictionaryList& dictionaries);

// Returns those of `dictionaries` that `page` needs and `known_hashes` lacks. Shortens the page if they are too many.
DictionaryList select_missing_dictionaries(StoredPage& page, DictionaryList dictionaries,
                                           std::span<const uint64_t> known_hashes);

}  // namespace storylog::keeper
