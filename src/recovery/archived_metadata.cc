#include "recovery/archived_metadata.h"

#include "clock/saved_time.h"

namespace storylog {
namespace {

Timestamp get_saved_time(const MirrorObject& state) {
  const auto entry = state.values.find(kSavedTimeKey);
  if (entry == state.values.end()) return {};
  const Result<SavedTimeRecord> record = deserialize_versioned<SavedTimeRecord>(entry->second);
  return record ? record->time : Timestamp();
}

}  // namespace

Result<MirrorObject> load_archived_metadata(ObjectStore& store, MirrorTruncation* truncation) {
  Result<std::optional<MirrorObject>> mirror = load_mirror(store, truncation);
  if (!mirror) return mirror.error();
  if (!*mirror) {
    return Error{ErrorCode::kNotFound,
                 "the archive has no metadata snapshot; a merger writes one within seconds of its start"};
  }
  const Result<std::vector<MirrorObject>> others = load_other_mirrors(store, **mirror);
  if (!others) return others.error();
  for (const MirrorObject& other : *others) {
    if (get_saved_time(other) <= get_saved_time(**mirror)) continue;
    return make_error(ErrorCode::kDataLoss,
                      "the archive mixes two clusters: one that was restored (recovery={:016x}) and ran until {}, and "
                      "another (recovery={:016x}) that ran until {}; back up into an empty location, and restore only "
                      "from a copy of the backup",
                      (*mirror)->recovery, get_saved_time(**mirror), other.recovery, get_saved_time(other));
  }
  return std::move(**mirror);
}

}  // namespace storylog
