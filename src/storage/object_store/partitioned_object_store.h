#pragma once

#include <memory>
#include <set>
#include <string>
#include <vector>

#include "core/identifiers.h"
#include "storage/object_store.h"

namespace storylog {

struct ArchiveMember {
  std::string location;  // A directory or a bucket's URL, for error messages.
  std::unique_ptr<ObjectStore> store;
};

// What a location is used for. Its markers name that, so no location serves two purposes.
struct LocationOwner {
  std::string name;

  static LocationOwner make_archive(ClusterId cluster) { return {fmt::format("cluster-{}", cluster)}; }
  static LocationOwner make_backups() { return {"backups"}; }
  static LocationOwner make_unfinished_restore(uint64_t id) { return {fmt::format("restore-{:016x}", id)}; }

  std::string make_marker_key(size_t member_index, size_t member_count) const;
};

// When a store checks the marker of a bucket. That of a directory is always checked as with kEachRequest.
enum class MarkerChecks {
  kEachRequest,  // Before and after each put, deletion and listing.
  // Around the first and every 32nd of them, and in check_mounted, which the caller needs before it relies on their
  // results. It saves two of three requests of an offline command.
  kSampled,
};

// Assigns each key to one of `members` by its hash, and rejects invalid keys. Requires at least one member.
//
// initialize_store writes a marker object to each member, whose key names the owner, the member's index and the
// member count. A member without its marker is kUnavailable for puts, deletions and listings, and never reports
// kNotFound. That covers a missing mount, a directory that is not shared, another cluster's bucket, and a reordered,
// extended or shortened member list. A member's address may change.
std::unique_ptr<ObjectStore> create_partitioned_object_store(std::vector<ArchiveMember> members, LocationOwner owner,
                                                             MarkerChecks checks = MarkerChecks::kEachRequest);
std::unique_ptr<ObjectStore> create_partitioned_object_store(std::vector<ArchiveMember> members, ClusterId cluster);

// Return whether `key` is a marker of any cluster, or of any unfinished restore.
bool is_cluster_marker(std::string_view key);
bool is_restore_marker(std::string_view key);
// Returns the keys of the markers in `store`, of any version and owner. Blocks.
Result<std::set<std::string>> list_marker_keys(ObjectStore& store);
Result<void> put_marker(ObjectStore& store, const std::string& marker_key);

// Returns the cluster that the marker of `member` names, kNotFound if it has none, and kDataLoss if its markers name
// several clusters. Blocks.
Result<ClusterId> read_member_cluster(const ArchiveMember& member);

}  // namespace storylog
