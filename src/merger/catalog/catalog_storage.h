// Stores a catalog record in the metadata store. A long record consists of a head and immutable chunks, so that its
// length is unlimited, and a change transfers only the head and the chunks that differ.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "metadata/keys.h"
#include "metadata/metadata_store.h"
#include "schema/catalog.h"

namespace storylog {

using CatalogRecordPointer = std::shared_ptr<const CatalogRecord>;

// One state of a stored record.
struct CatalogVersion {
  CatalogRecordPointer record = std::make_shared<CatalogRecord>();
  std::vector<CatalogChunkReference> chunks;
  Revision revision;  // Of the head; zero if it is absent.
  // If the head is absent, that of the story's id key. The first write requires it, so a retired story gets no head.
  std::optional<Revision> path_revision;
};

struct CatalogWrite {
  Transaction transaction;
  CatalogVersion version;  // Its revision is that of the commit.
};

// `listing` has the keys that start with make_catalog_key(story).
Result<CatalogVersion> decode_catalog_listing(StoryId story, const KeyListing& listing);

// A linearizable read. It does not fetch the chunks that `known`, any earlier version, already has. A retired story has
// a deleted record.
void read_catalog_version(Runtime& runtime, MetadataStore& metadata, StoryId story, const CatalogVersion& known,
                          const Callback<CatalogVersion>& callback);

// Returns the compare-and-swap from `previous` to `record`. It fits one transaction if the extents that differ lie
// within kMaxEditedExtentCount consecutive ones.
CatalogWrite make_catalog_write(StoryId story, const CatalogVersion& previous, CatalogRecord record);

// Returns the story id that follows the last '/' of a metadata or object key, in hexadecimal.
StoryId parse_story_id_suffix(std::string_view key);

}  // namespace storylog
