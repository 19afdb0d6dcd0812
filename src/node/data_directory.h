#pragma once

#include <memory>
#include <optional>
#include <string>

#include "core/fields.h"
#include "metadata/cluster_record.h"
#include "metadata/guarded_store.h"
#include "runtime/file_system.h"
#include "schema/topology.h"

namespace storylog {

// The owner of a data directory. The file `identity` holds a 64-bit checksum, followed by the versioned record.
struct NodeIdentity {
  static constexpr uint8_t kFormatVersion = kDataVersion;

  ClusterId cluster;
  std::string name;
  NodeRole role = NodeRole::kKeeper;
  DiskId disk;
  std::vector<RecoveryId> recoveries;  // Those of the ClusterRecord, then any that the node has joined since.

  STORYLOG_FIELDS((1, cluster), (2, name), (3, role), (4, disk), (5, recoveries))
};

// Creates `directory` if it is missing, and excludes other processes for as long as the returned file is open.
Result<std::shared_ptr<File>> lock_data_directory(FileSystem& file_system, const std::string& directory);

// Fails if the directory that this process has locked was deleted or replaced, or if its identity is unreadable.
Result<void> verify_data_directory(FileSystem& file_system, const std::string& directory);

// The file that a removed node leaves in its data directory when it is refused. It holds the error message.
inline std::string make_removal_notice_path(const std::string& directory) { return directory + "/removed"; }

// Returns nullopt for an uninitialized directory, and kDataLoss for a damaged file.
Result<std::optional<NodeIdentity>> read_node_identity(FileSystem& file_system, const std::string& directory);

// Returns kInvalidArgument unless `identity`, which is that of `directory`, has this name and role.
Result<void> validate_directory_owner(const std::string& directory, const NodeIdentity& identity,
                                      const std::string& name, NodeRole role);

// The identity is durable, in the current version, on success. Needs no disk space if the file is up to date.
Result<void> write_node_identity(FileSystem& file_system, const std::string& directory, const NodeIdentity& identity);

// Reads the file `etcd_revision`. Returns kNotFound if it is missing, and kDataLoss if it is damaged.
Result<KnownRevisions> read_known_revisions(FileSystem& file_system, const std::string& directory);

// The revisions are durable on success.
Result<void> write_known_revisions(FileSystem& file_system, const std::string& directory,
                                   const KnownRevisions& revisions);

}  // namespace storylog
