// An idle story archives no segment, so the archive records separately how long it has stayed idle. Without that, a
// reader of the archive could never prove a chronicle complete. See docs/internals/formats/catalog.md. The functions
// block.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/fields.h"
#include "core/identifiers.h"
#include "storage/object_store.h"
#include "storylog/timestamp.h"

namespace storylog {

// The story's range [start, end) is final and has no events. That never changes, so an outdated tail is still true.
struct EmptyTail {
  StoryId story;
  Timestamp start;
  Timestamp end;

  STORYLOG_FIELDS((1, story), (2, start), (3, end))
};

struct EmptyTailList {
  static constexpr uint8_t kFormatVersion = 1;

  std::vector<EmptyTail> tails;

  STORYLOG_FIELDS((1, tails))
};

using EmptyTails = std::map<StoryId, EmptyTail>;

struct StoredEmptyTails {
  EmptyTails tails;
  std::vector<std::string> keys;          // Of the objects that may exist.
  std::vector<std::string> damaged_keys;  // Without those of interrupted puts.
};

// Returns each story's latest tail. Skips damaged objects.
Result<StoredEmptyTails> load_empty_tails(ObjectStore& store);

// Writes `stored.tails` to a new object, and then deletes the others. Returns the keys that may exist afterwards.
std::vector<std::string> replace_empty_tails(ObjectStore& store, StoredEmptyTails stored);

}  // namespace storylog
