#pragma once

#include <set>

#include "metadata/metadata_store.h"
#include "schema/catalog.h"

namespace storylog {

// Returns those of the shared objects `files` to which no story refers in `catalog`, a listing of all catalog keys.
// Fails if a record is unreadable, or has a manifest of an earlier release, which may list any of them.
Result<std::set<SegmentFileId>> select_unreferenced_files(const KeyListing& catalog, std::set<SegmentFileId> files);

}  // namespace storylog
