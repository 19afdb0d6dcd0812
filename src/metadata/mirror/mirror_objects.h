// The objects of a mirror: snapshots of all metadata keys, and the changes after them. See
// docs/internals/formats/metadata.md. The functions that take a store block.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/serialization.h"
#include "core/units.h"
#include "metadata/cluster_record.h"
#include "storage/object_store.h"

namespace storylog {

constexpr size_t kMaxMetadataBytes = 16 * kGiB;  // Twice the largest etcd.

struct MirrorPosition {
  uint64_t generation = 0;  // See ClusterRecord::recoveries.
  Revision revision;

  auto operator<=>(const MirrorPosition&) const = default;

  STORYLOG_FIELDS((1, generation), (2, revision))
};

// Has the state at `position` of every key that changed after `base_revision`. Zero makes it a snapshot.
struct MirrorObject {
  static constexpr uint8_t kFormatVersion = kDataVersion;

  MirrorPosition position;
  Revision base_revision;
  std::map<std::string, std::string> values;
  std::vector<std::string> deleted_keys;  // A key that is also in `values` was created again.
  bool is_truncated = false;              // Set by load_mirror if an object with later changes is missing or damaged.
  // The last one of the ClusterRecord. Two restores of one backup share a generation, but not this. 0.3.0 left it zero.
  RecoveryId recovery;
  Duration deferred_delay{};  // Of the writer; see MirrorTiming. 0.3.0 left it zero.
  // Of a snapshot: it derives from a listing, and from changes that a WatchVerifier has released. False before 0.5.0.
  bool is_verified = false;

  void set_value(const std::string& key, const std::optional<std::string>& value);
  void apply_changes(const MirrorObject& later);

  STORYLOG_FIELDS((1, position), (2, base_revision), (3, values), (4, deleted_keys), (5, is_truncated), (6, recovery),
                  (7, deferred_delay), (90, is_verified))
};

// The first object that a truncated mirror cannot apply.
struct MirrorTruncation {
  std::string key;
  bool is_damaged = false;  // Otherwise an object before it is missing.
};

Result<ObjectInfo> write_mirror_object(ObjectStore& store, const MirrorObject& object);

// Deletes the objects that `snapshot` supersedes, provided that it is intact.
Result<void> delete_superseded_objects(ObjectStore& store, const ObjectInfo& snapshot);

// Returns the newest state that the intact objects prove, as a snapshot; nullopt if there is none. It is a state that
// etcd had, so no transaction is split. If it is truncated, `truncation` receives the reason.
Result<std::optional<MirrorObject>> load_mirror(ObjectStore& store, MirrorTruncation* truncation = nullptr);
// Likewise, but an object counts as damaged if its reads keep failing while listings succeed, as with a bad sector.
Result<std::optional<MirrorObject>> load_readable_mirror(ObjectStore& store);

// Returns the position of the newest listed object, readable or not; nullopt if there is none.
Result<std::optional<MirrorPosition>> find_last_mirror_position(ObjectStore& store);

// Returns the revision of the newest intact object, if that mirrors the current recovery of `cluster`; otherwise zero.
Result<Revision> find_mirrored_revision(ObjectStore& store, const ClusterRecord& cluster);

// Returns the position that the newest listed snapshot and its continuations reach without a gap; zero if there is no
// snapshot. It needs one listing, and reads no object.
Result<MirrorPosition> find_gapless_position(ObjectStore& store);
// The two steps of that function. `listing` is sorted by key.
Result<std::vector<ObjectInfo>> list_mirror_keys(ObjectStore& store);
MirrorPosition compute_gapless_position(const std::vector<ObjectInfo>& listing);

// Returns the newest state of each recovery other than that of `newest`, which is the result of load_mirror.
Result<std::vector<MirrorObject>> load_other_mirrors(ObjectStore& store, const MirrorObject& newest);

// Calls `visitor` with each intact object that has the generation and the recovery of `newest`, in the order of
// positions. Returns its first error.
Result<void> visit_mirror_history(ObjectStore& store, const MirrorObject& newest,
                                  const std::function<Result<void>(const MirrorObject&)>& visitor);

}  // namespace storylog
