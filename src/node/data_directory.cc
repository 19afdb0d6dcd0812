#include "node/data_directory.h"

#include <sstream>

#include "core/hash.h"
#include "core/serialization.h"
#include "runtime/files.h"

namespace storylog {
namespace {

std::string make_identity_path(const std::string& directory) { return directory + "/identity"; }

std::string prepend_checksum(std::string_view record) {
  return std::string(view_bytes(compute_hash64(record))).append(record);
}

std::string make_revision_path(const std::string& directory) { return directory + "/etcd_revision"; }

// The file is text, because operators compare it with the revision of a backup.
std::string format_revisions(const KnownRevisions& revisions) {
  const std::string fields = fmt::format("v1 {} {}", revisions.observed, revisions.written);
  return fmt::format("{} {:016x}\n", fields, compute_hash64(fields));
}

}  // namespace

Result<std::shared_ptr<File>> lock_data_directory(FileSystem& file_system, const std::string& directory) {
  if (Result<void> created = file_system.create_directories(directory); !created) return created.error();
  Result<std::shared_ptr<File>> file = file_system.open_file(directory + "/lock", OpenMode::kReadWrite);
  if (!file) return file;
  if (Result<void> locked = (*file)->try_lock(); !locked) {
    return make_error(locked.error().code, "data directory {:?} is in use: {}", directory, locked.error().message);
  }
  return file;
}

Result<void> verify_data_directory(FileSystem& file_system, const std::string& directory) {
  const Result<std::shared_ptr<File>> lock = file_system.open_file(directory + "/lock", OpenMode::kRead);
  if (!lock) return lock.error();
  if ((*lock)->try_lock()) return make_error(ErrorCode::kDataLoss, "{:?} was replaced", directory);
  const Result<std::optional<NodeIdentity>> identity = read_node_identity(file_system, directory);
  if (!identity) return identity.error();
  if (!*identity) return make_error(ErrorCode::kDataLoss, "{:?} is missing", make_identity_path(directory));
  return {};
}

Result<std::optional<NodeIdentity>> read_node_identity(FileSystem& file_system, const std::string& directory) {
  const std::string path = make_identity_path(directory);
  const Result<std::string> content = read_file(file_system, path);
  if (!content && content.error().code == ErrorCode::kNotFound) return std::nullopt;
  if (!content) return content.error();
  const std::string record = content->substr(std::min(content->size(), sizeof(uint64_t)));
  if (prepend_checksum(record) != *content) {
    return make_error(ErrorCode::kDataLoss,
                      "identity file {:?} fails its checksum; start the node with an empty data directory", path);
  }
  Result<NodeIdentity> identity = deserialize_versioned<NodeIdentity>(record);
  if (!identity) return make_error(identity.error().code, "identity file {:?}: {}", path, identity.error().message);
  return std::move(*identity);
}

Result<void> validate_directory_owner(const std::string& directory, const NodeIdentity& identity,
                                      const std::string& name, NodeRole role) {
  if (identity.name == name && identity.role == role) return {};
  return make_error(ErrorCode::kInvalidArgument, "data directory {:?} belongs to {} {:?}, not to {} {:?}", directory,
                    get_role_name(identity.role), identity.name, get_role_name(role), name);
}

Result<void> write_node_identity(FileSystem& file_system, const std::string& directory, const NodeIdentity& identity) {
  const std::string content = prepend_checksum(serialize_versioned(identity));
  const Result<std::string> stored = read_file(file_system, make_identity_path(directory));
  // The process that wrote the file may have been killed before it synced the directory.
  if (stored && *stored == content) return file_system.sync_directory(directory);
  return write_file_atomically(file_system, make_identity_path(directory), content);
}

Result<KnownRevisions> read_known_revisions(FileSystem& file_system, const std::string& directory) {
  const std::string path = make_revision_path(directory);
  const Result<std::string> content = read_file(file_system, path);
  if (!content) return content.error();
  std::string version;
  KnownRevisions revisions;
  std::istringstream(*content) >> version >> revisions.observed.value >> revisions.written.value;
  if (format_revisions(revisions) != *content) return make_error(ErrorCode::kDataLoss, "{:?} fails its checksum", path);
  return revisions;
}

Result<void> write_known_revisions(FileSystem& file_system, const std::string& directory,
                                   const KnownRevisions& revisions) {
  return write_file_atomically(file_system, make_revision_path(directory), format_revisions(revisions));
}

}  // namespace storylog
