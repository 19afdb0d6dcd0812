#pragma once

#include <memory>
#include <string>
#include <vector>

#include "core/identifiers.h"
#include "core/settings.h"
#include "runtime/runtime.h"
#include "storage/object_store/partitioned_object_store.h"

namespace storylog {

constexpr std::string_view kArchiveSection = "archive";
constexpr std::string_view kBackupSection = "backup";

struct S3Options {
  std::vector<std::string> endpoints;
  std::vector<std::string> buckets;
  std::string region = "us-east-1";
  std::string access_key_id;
  std::string secret_access_key;
  std::string ca_file;
  Duration timeout = 10s;
  std::string credentials_file;  // Replaces access_key_id and secret_access_key.
  std::string profile = "default";
  bool is_virtual_hosted = false;
  std::string_view section = kArchiveSection;  // The first part of the settings' keys, for error messages.
};

// The location of an archive or, if `s3.section` is kBackupSection, of backups.
struct ArchiveOptions {
  std::string directory;
  S3Options s3;
  std::string secret_access_key_file;  // Supplies s3.secret_access_key, so that no setting is a secret.

  std::vector<Setting> list_settings();
};

// Returns the configured directory or buckets; none if there are none. Contacts no server.
Result<std::vector<ArchiveMember>> create_members(const ArchiveOptions& options, Runtime& runtime);

// Returns the cluster whose archive is configured, or kNotFound if there is none. Blocks.
Result<ClusterId> find_archive_cluster(const ArchiveOptions& options, Runtime& runtime);

// Returns the configured store, null if there is none, or kInvalidArgument. Contacts no server. The store is
// kUnavailable until some process of `cluster` has called initialize_store.
// With a zero `cluster`, it first calls find_archive_cluster.
Result<std::unique_ptr<ObjectStore>> create_archive_store(const ArchiveOptions& options, Runtime& runtime,
                                                          ClusterId cluster,
                                                          MarkerChecks checks = MarkerChecks::kEachRequest);

}  // namespace storylog
