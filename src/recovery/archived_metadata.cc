#include "recovery/archived_metadata.h"

#include "clock/saved_time.h"
#include "recovery/parallel_calls.h"
#include "recovery/read_cache_store.h"
#include "storage/object_keys.h"

namespace storylog {
namespace {

// A cluster that goes back to copies of its disks keeps its recovery id, and uses its revisions again at later times.
// Within one history, each revision has one saved time, which never falls.
Result<void> check_single_history(ObjectStore& store, const MirrorObject& newest) {
  Revision last_revision;
  Timestamp last_time;
  return visit_mirror_history(store, newest, [&](const MirrorObject& object) -> Result<void> {
    const Timestamp time = get_mirrored_time(object);
    const Revision revision = object.position.revision;
    if (time == Timestamp()) return {};
    if (time < last_time || (revision == last_revision && time != last_time)) {
      return make_error(ErrorCode::kDataLoss,
                        "the archive mixes two histories of a cluster that went back to copies of its disks: its "
                        "metadata has revision={} at {}, and revision={} at {}",
                        last_revision, last_time, revision, time);
    }
    last_revision = revision;
    last_time = time;
    return {};
  });
}

// load_mirror reads the changes after the last snapshot one at a time, and reports their errors.
void prefetch_changes(ReadCacheStore& store) {
  constexpr size_t kThreadCount = 32;
  const Result<std::vector<ObjectInfo>> listing = list_mirror_keys(store);
  if (!listing) return;
  const auto snapshot = std::find_if(listing->rbegin(), listing->rend(), [](const ObjectInfo& object) {
    return matches_key_pattern(object.key, "metadata/########-################-0000000000000000-################");
  });
  const std::span<const ObjectInfo> changes(snapshot.base(), listing->end());
  std::ignore = call_in_parallel(changes.size(), kThreadCount, [&](size_t index) -> Result<void> {
    const Result<std::string> content = store.read_object(changes[index].key, 0, changes[index].size_bytes);
    return content ? Result<void>() : content.error();
  });
}

}  // namespace

Timestamp get_mirrored_time(const MirrorObject& state) {
  const auto entry = state.values.find(kSavedTimeKey);
  if (entry == state.values.end()) return {};
  const Result<SavedTimeRecord> record = deserialize_versioned<SavedTimeRecord>(entry->second);
  return record ? record->time : Timestamp();
}

bool has_unverified_history(const MirrorObject& mirror) {
  constexpr uint8_t kFirstVersionWithManifests = 4;
  // The first node of each release rewrites this record, whose first byte is the data version.
  const auto cluster = mirror.values.find(kClusterKey);
  return cluster == mirror.values.end() || cluster->second.empty() ||
         static_cast<uint8_t>(cluster->second.front()) < kFirstVersionWithManifests;
}

Error make_unverified_history_error() {
  return {ErrorCode::kInvalidArgument,
          "a release before 0.5.0 wrote the archive's metadata, and a copy of such an archive may mix two histories of "
          "its cluster; give --unverified-history if it is the original, or if the cluster was neither restored nor "
          "rolled back between the copies into it"};
}

Result<void> check_unmixed(ObjectStore& store, const MirrorObject& newest) {
  const Result<std::vector<MirrorObject>> others = load_other_mirrors(store, newest);
  if (!others) return others.error();
  for (const MirrorObject& other : *others) {
    if (get_mirrored_time(other) <= get_mirrored_time(newest)) continue;
    return make_error(ErrorCode::kDataLoss,
                      "the archive mixes two clusters: one that was restored (recovery={:016x}) and ran until {}, and "
                      "another (recovery={:016x}) that ran until {}",
                      newest.recovery, get_mirrored_time(newest), other.recovery, get_mirrored_time(other));
  }
  return check_single_history(store, newest);
}

Result<MirrorObject> load_archived_metadata(ObjectStore& archive, MirrorTruncation* truncation) {
  ReadCacheStore store(archive, "metadata/");
  prefetch_changes(store);
  Result<std::optional<MirrorObject>> mirror = load_mirror(store, truncation);
  if (!mirror) return mirror.error();
  if (!*mirror) {
    return Error{ErrorCode::kNotFound,
                 "the archive has no metadata snapshot; a merger writes one within seconds of its start"};
  }
  if (auto checked = check_unmixed(store, **mirror); !checked) return checked.error();
  return std::move(**mirror);
}

}  // namespace storylog
