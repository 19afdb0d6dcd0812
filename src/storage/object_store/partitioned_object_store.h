#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/identifiers.h"
#include "storage/object_store.h"

namespace storylog {

struct ArchiveMember {
  std::string location;  // A directory or a bucket's URL, for error messages.
  std::unique_ptr<ObjectStore> store;
};

// Assigns each key to one of `members` by its hash, and rejects invalid keys. Requires at least one member.
//
// initialize_store writes a marker object to each member, whose key names the cluster, the member's index and the
// member count. A member without its marker is kUnavailable for puts, deletions and listings, and never reports
// kNotFound. That covers a missing mount, a directory that is not shared, another cluster's bucket, and a reordered,
// extended or shortened member list. A member's address may change.
std::unique_ptr<ObjectStore> create_partitioned_object_store(std::vector<ArchiveMember> members, ClusterId cluster);

// Returns the cluster that the marker of `member` names, kNotFound if it has none, and kDataLoss if its markers name
// several clusters. Blocks.
Result<ClusterId> read_member_cluster(const ArchiveMember& member);

}  // namespace storylog
