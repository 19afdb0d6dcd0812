#include "metadata/mirror/mirror_objects.h"

#include <future>
#include <set>
#include <sstream>

#include "core/hash.h"
#include "core/logging.h"
#include "metadata/mirror/mirror_sealing.h"
#include "storage/object_keys.h"
#include "storage/segment/sealed_record.h"

namespace storylog {
namespace {

constexpr std::string_view kMirrorPrefix = "metadata/";
constexpr std::string_view kKeyPattern = "metadata/########-################-################-################";

struct ListedObject {
  MirrorPosition position;
  Revision base_revision;
  ObjectInfo info;
};

// Also accepts the temporary name of an interrupted put.
std::optional<ListedObject> parse_object_key(const ObjectInfo& info) {
  if (!matches_key_pattern(get_final_key(info.key), kKeyPattern)) return std::nullopt;
  ListedObject object{.info = info};
  char separator = 0;
  std::istringstream fields(info.key.substr(kMirrorPrefix.size()));
  fields >> std::hex >> object.position.generation >> separator >> object.position.revision.value >> separator >>
      object.base_revision.value;
  return fields ? std::optional(object) : std::nullopt;
}

// The result is in the order of positions, like the keys.
Result<std::vector<ListedObject>> list_mirror_objects(ObjectStore& store) {
  const Result<std::vector<ObjectInfo>> listing = list_mirror_keys(store);
  if (!listing) return listing.error();
  std::vector<ListedObject> objects;
  for (const ObjectInfo& info : *listing) {
    if (std::optional<ListedObject> object = parse_object_key(info)) objects.push_back(std::move(*object));
  }
  return objects;
}

// Returns nullopt if the object is damaged or gone.
Result<std::optional<MirrorObject>> read_mirror_object(ObjectStore& store, const ObjectInfo& info) {
  Result<std::string> content = store.read_object(info.key, 0, info.size_bytes);
  if (content) content = unseal_bytes(*content, kMaxMetadataBytes);
  if (content) {
    Result<MirrorObject> object = deserialize_versioned<MirrorObject>(*content);
    if (!object) return make_error(object.error().code, "metadata object {}: {}", info.key, object.error().message);
    if (const auto cluster = object->values.find(kClusterKey); cluster != object->values.end()) {
      if (const auto record = deserialize_versioned<ClusterRecord>(cluster->second)) {
        if (record->version > get_release_versions().newest) {
          return make_error(ErrorCode::kIncompatibleVersion,
                            "metadata object {} has cluster_version={}; it needs a newer release", info.key,
                            record->version);
        }
        object->recovery = record->get_last_recovery();
      }
    }
    return std::move(*object);
  }
  if (content.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (content.error().code != ErrorCode::kDataLoss) return content.error();
  STORYLOG_LOG(kWarning, "ignoring the damaged metadata object {}: {}", info.key, content.error().message);
  return std::nullopt;
}

// An S3 server may answer for a torn object as in an outage. It counts as damaged if listings succeed meanwhile.
Result<std::optional<MirrorObject>> read_unless_unreadable(ObjectStore& store, const ObjectInfo& info) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    Result<std::optional<MirrorObject>> object = read_mirror_object(store, info);
    if (object || object.error().code != ErrorCode::kUnavailable || !list_mirror_objects(store)) return object;
  }
  STORYLOG_LOG(kWarning, "ignoring the unreadable metadata object {}", info.key);
  return std::nullopt;
}

using ObjectReader = decltype(&read_mirror_object);

bool is_continuation(const ListedObject& object, MirrorPosition position) {
  return object.position.generation == position.generation && object.base_revision &&
         object.base_revision <= position.revision && object.position > position;
}

Result<void> apply_continuations(ObjectStore& store, const std::vector<ListedObject>& objects, MirrorObject& state,
                                 ObjectReader read_object) {
  for (const ListedObject& object : objects) {
    if (!is_continuation(object, state.position)) continue;
    const Result<std::optional<MirrorObject>> changes = read_object(store, object.info);
    if (!changes) return changes.error();
    if (*changes && (!(*changes)->recovery || (*changes)->recovery == state.recovery)) state.apply_changes(**changes);
  }
  return {};
}

// Every later object reveals changes that `state` lacks, unless another restore or an interrupted put has left it.
Result<std::optional<MirrorTruncation>> find_truncation(ObjectStore& store, const std::vector<ListedObject>& objects,
                                                        const MirrorObject& state, ObjectReader read_object) {
  for (const ListedObject& object : objects) {
    if (object.position <= state.position) continue;
    const bool is_same_generation = object.position.generation == state.position.generation;
    const bool follows_gap = !is_same_generation || object.base_revision > state.position.revision;
    if (object.info.key.ends_with(kTemporaryKeySuffix) && !(object.base_revision && follows_gap)) continue;
    const Result<std::optional<MirrorObject>> later = read_object(store, object.info);
    if (!later) return later.error();
    if (*later && is_same_generation && (*later)->recovery && (*later)->recovery != state.recovery) continue;
    return MirrorTruncation{object.info.key, !*later};
  }
  return std::nullopt;
}

Result<std::optional<MirrorObject>> load_newest_state(ObjectStore& store, MirrorTruncation* truncation,
                                                      ObjectReader read_object) {
  const Result<std::vector<ListedObject>> objects = list_mirror_objects(store);
  if (!objects) return objects.error();
  std::optional<MirrorObject> state;
  for (auto object = objects->rbegin(); object != objects->rend() && !state; ++object) {
    if (object->base_revision) continue;
    Result<std::optional<MirrorObject>> snapshot = read_object(store, object->info);
    if (!snapshot) return snapshot;
    state = std::move(*snapshot);
  }
  if (!state) return state;
  if (auto applied = apply_continuations(store, *objects, *state, read_object); !applied) return applied.error();
  const Result<std::optional<MirrorTruncation>> found = find_truncation(store, *objects, *state, read_object);
  if (!found) return found.error();
  state->is_truncated = found->has_value();
  if (*found && truncation != nullptr) *truncation = **found;
  return state;
}

}  // namespace

void MirrorObject::set_value(const std::string& key, const std::optional<std::string>& value) {
  if (value) {
    values[key] = *value;
    return;
  }
  values.erase(key);
  if (base_revision) deleted_keys.push_back(key);
}

void MirrorObject::apply_changes(const MirrorObject& later) {
  STORYLOG_CHECK(later.base_revision && later.base_revision <= position.revision, "base_revision={} revision={}",
                 later.base_revision, position.revision);
  position = later.position;
  deferred_delay = later.deferred_delay;
  for (const std::string& key : later.deleted_keys) set_value(key, std::nullopt);
  for (const auto& [key, value] : later.values) set_value(key, value);
}

Result<ObjectInfo> write_mirror_object(ObjectStore& store, const MirrorObject& object) {
  const std::string content = seal_mirror_object(object);
  const std::string key = fmt::format("{}{:08x}-{:016x}-{:016x}-{:016x}", kMirrorPrefix, object.position.generation,
                                      object.position.revision, object.base_revision, compute_hash64(content));
  if (auto stored = store.put_object(key, content); !stored) return stored.error();
  return ObjectInfo{key, content.size()};
}

Result<void> delete_superseded_objects(ObjectStore& store, const ObjectInfo& snapshot) {
  const Result<std::optional<MirrorObject>> intact = read_mirror_object(store, snapshot);
  if (!intact) return intact.error();
  if (!*intact) return {};
  const Result<std::vector<ListedObject>> objects = list_mirror_objects(store);
  if (!objects) return objects.error();
  for (const ListedObject& object : *objects) {
    if (object.position >= (*intact)->position) break;
    if (auto deleted = store.delete_object(object.info.key); !deleted) return deleted;
  }
  return {};
}

Result<std::optional<MirrorObject>> load_mirror(ObjectStore& store, MirrorTruncation* truncation) {
  return load_newest_state(store, truncation, read_mirror_object);
}

Result<std::optional<MirrorObject>> load_readable_mirror(ObjectStore& store) {
  return load_newest_state(store, nullptr, read_unless_unreadable);
}

Result<std::optional<MirrorPosition>> find_last_mirror_position(ObjectStore& store) {
  const Result<std::vector<ListedObject>> objects = list_mirror_objects(store);
  if (!objects) return objects.error();
  return objects->empty() ? std::nullopt : std::optional(objects->back().position);
}

Result<Revision> find_mirrored_revision(ObjectStore& store, const ClusterRecord& cluster) {
  Result<std::vector<ListedObject>> objects = list_mirror_objects(store);
  if (!objects) return objects.error();
  std::ranges::reverse(*objects);
  for (const ListedObject& listed : *objects) {
    if (listed.position.generation != cluster.recoveries.size()) continue;
    const Result<std::optional<MirrorObject>> object = read_mirror_object(store, listed.info);
    if (!object) return object.error();
    if (*object) return (*object)->recovery == cluster.get_last_recovery() ? listed.position.revision : Revision();
  }
  return Revision();
}

Result<MirrorPosition> find_gapless_position(ObjectStore& store) {
  const Result<std::vector<ObjectInfo>> listing = list_mirror_keys(store);
  if (!listing) return listing.error();
  return compute_gapless_position(*listing);
}

Result<std::vector<ObjectInfo>> list_mirror_keys(ObjectStore& store) {
  return store.list_objects(std::string(kMirrorPrefix));
}

MirrorPosition compute_gapless_position(const std::vector<ObjectInfo>& listing) {
  MirrorPosition position;
  for (const ObjectInfo& info : listing) {
    const std::optional<ListedObject> object = parse_object_key(info);
    if (!object || info.key.ends_with(kTemporaryKeySuffix) || info.size_bytes == 0) continue;
    if (!object->base_revision || is_continuation(*object, position)) position = object->position;
  }
  return position;
}

Result<std::vector<MirrorObject>> load_other_mirrors(ObjectStore& store, const MirrorObject& newest) {
  std::vector<MirrorObject> states;
  if (newest.position.generation == 0) return states;
  const Result<std::vector<ListedObject>> objects = list_mirror_objects(store);
  if (!objects) return objects.error();
  std::set<RecoveryId> recoveries = {newest.recovery};
  for (auto object = objects->rbegin(); object != objects->rend(); ++object) {
    if (object->base_revision || (object->position.generation == 0 && recoveries.contains({}))) continue;
    Result<std::optional<MirrorObject>> snapshot = read_unless_unreadable(store, object->info);
    if (!snapshot) return snapshot.error();
    if (!*snapshot || !recoveries.insert((*snapshot)->recovery).second) continue;
    if (auto applied = apply_continuations(store, *objects, **snapshot, read_unless_unreadable); !applied)
      return applied.error();
    states.push_back(std::move(**snapshot));
  }
  return states;
}

Result<void> visit_mirror_history(ObjectStore& store, const MirrorObject& newest,
                                  const std::function<Result<void>(const MirrorObject&)>& visitor) {
  constexpr size_t kReadConcurrency = 16;
  Result<std::vector<ListedObject>> objects = list_mirror_objects(store);
  if (!objects) return objects.error();
  std::erase_if(*objects,
                [&](const ListedObject& object) { return object.position.generation != newest.position.generation; });
  // A writer of verified mirrors starts with a snapshot, so the superseded changes show no other history than those do.
  const auto snapshot = std::find_if(objects->rbegin(), objects->rend(), [](const ListedObject& object) {
    return !object.base_revision && !object.info.key.ends_with(kTemporaryKeySuffix);
  });
  if (newest.is_verified && !newest.is_truncated && snapshot != objects->rend()) {
    std::erase_if(*objects, [position = snapshot->position](const ListedObject& object) {
      return object.base_revision && object.position < position;
    });
  }
  std::vector<std::future<Result<std::optional<MirrorObject>>>> reads;
  for (size_t index = 0; index < objects->size(); ++index) {
    while (reads.size() < std::min(index + kReadConcurrency, objects->size())) {
      const ListedObject& next = (*objects)[reads.size()];
      // Snapshots can be large, so only one is in memory at a time.
      reads.push_back(std::async(next.base_revision ? std::launch::async : std::launch::deferred,
                                 read_unless_unreadable, std::ref(store), next.info));
    }
    const Result<std::optional<MirrorObject>> object = reads[index].get();
    if (!object) return object.error();
    if (!*object || (*object)->recovery != newest.recovery) continue;
    if (auto visited = visitor(**object); !visited) return visited;
  }
  return {};
}

}  // namespace storylog
