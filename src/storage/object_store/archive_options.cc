#include "storage/object_store/archive_options.h"

#include <algorithm>

#include "core/secret_file.h"
#include "storage/object_store/directory_object_store.h"
#include "storage/object_store/s3_credentials.h"
#include "storage/object_store/s3_object_store.h"

namespace storylog {
namespace {

bool is_visible_ascii(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](char character) { return character > ' ' && character <= '~'; });
}

Result<void> validate_s3_options(const S3Options& options) {
  if (options.endpoints.empty() || options.buckets.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "an S3 {0} needs both {0}.s3.endpoints and {0}.s3.buckets",
                      options.section);
  }
  if (!is_visible_ascii(options.region)) {
    return make_error(ErrorCode::kInvalidArgument, "{}.s3.region must be non-empty ASCII without whitespace",
                      options.section);
  }
  const Result<s3::Credentials> credentials = s3::load_credentials(options);
  return credentials ? Result<void>() : credentials.error();
}

Result<std::vector<ArchiveMember>> create_s3_members(S3Options options, const std::string& secret_file) {
  if (!options.credentials_file.empty() && !(options.access_key_id.empty() && secret_file.empty())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{0}.s3.credentials_file excludes {0}.s3.access_key_id and {0}.s3.secret_access_key_file",
                      options.section);
  }
  if (options.credentials_file.empty() && options.secret_access_key.empty()) {
    Result<std::string> secret =
        read_secret_file(fmt::format("{}.s3.secret_access_key_file", options.section), secret_file);
    if (!secret) return secret.error();
    options.secret_access_key = std::move(*secret);
  }
  if (const Result<void> result = validate_s3_options(options); !result) return result.error();
  std::vector<ArchiveMember> members;
  for (const std::string& endpoint : options.endpoints) {
    for (const std::string& bucket : options.buckets) {
      Result<std::unique_ptr<ObjectStore>> store = create_s3_object_store(options, endpoint, bucket);
      if (!store) return store.error();
      members.push_back({fmt::format("{}/{}", endpoint, bucket), std::move(*store)});
    }
  }
  return members;
}

// Any other failure of a later member is reported by the calls that use that member.
Result<ClusterId> read_archive_cluster(const std::vector<ArchiveMember>& members) {
  Result<ClusterId> cluster = read_member_cluster(members.front());
  for (size_t index = 1; cluster && index < members.size(); ++index) {
    Result<ClusterId> other = read_member_cluster(members[index]);
    if (!other && other.error().code == ErrorCode::kDataLoss) return other;
  }
  return cluster;
}

}  // namespace

std::vector<Setting> ArchiveOptions::list_settings() {
  const bool is_backup = s3.section == kBackupSection;
// A Setting does not own its key, so each key must be a literal.
#define STORYLOG_LOCATION_KEY(name) (is_backup ? "backup." name : "archive." name)
  return {
      {STORYLOG_LOCATION_KEY("directory"), &directory,
       is_backup ? "`storylog backup` keeps the backups in this directory"
                 : "Archive in this directory, which all mergers must share"},
      {STORYLOG_LOCATION_KEY("s3.endpoints"), &s3.endpoints,
       "Store on these independent S3 services (http[s]://HOST[:PORT]). Their count and order cannot change"},
      {STORYLOG_LOCATION_KEY("s3.buckets"), &s3.buckets,
       "Buckets that exist on every endpoint. Their count and order cannot change"},
      {STORYLOG_LOCATION_KEY("s3.region"), &s3.region, "Region for request signatures"},
      {STORYLOG_LOCATION_KEY("s3.access_key_id"), &s3.access_key_id,
       "Access key that may get, put, delete and list objects"},
      {STORYLOG_LOCATION_KEY("s3.secret_access_key_file"), &secret_access_key_file,
       "File that holds the secret of the access key"},
      {STORYLOG_LOCATION_KEY("s3.credentials_file"), &s3.credentials_file,
       "AWS credentials file, instead of the access key settings. It may change while the node runs"},
      {STORYLOG_LOCATION_KEY("s3.profile"), &s3.profile, "Section of the credentials file"},
      {STORYLOG_LOCATION_KEY("s3.virtual_hosted"), &s3.is_virtual_hosted,
       "Address a bucket as BUCKET.HOST instead of HOST/BUCKET"},
      {STORYLOG_LOCATION_KEY("s3.ca_file"), &s3.ca_file,
       "PEM certificates to trust for https, instead of the system's"},
      {STORYLOG_LOCATION_KEY("s3.timeout"), &s3.timeout,
       "Time without progress that ends one attempt of a request; each MiB of its size adds a second", "10ms..10m"},
  };
#undef STORYLOG_LOCATION_KEY
}

Result<std::vector<ArchiveMember>> create_members(const ArchiveOptions& options, Runtime& runtime) {
  if (!options.s3.endpoints.empty() || !options.s3.buckets.empty()) {
    if (!options.directory.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{0}.directory and {0}.s3.* are mutually exclusive",
                        options.s3.section);
    }
    return create_s3_members(options.s3, options.secret_access_key_file);
  }
  std::vector<ArchiveMember> members;
  if (options.directory.empty()) return members;
  members.push_back({options.directory, create_directory_object_store(runtime.get_file_system(), options.directory,
                                                                      runtime.generate_random())});
  return members;
}

Result<ClusterId> find_archive_cluster(const ArchiveOptions& options, Runtime& runtime) {
  const Result<std::vector<ArchiveMember>> members = create_members(options, runtime);
  if (!members) return members.error();
  if (members->empty()) return Error{ErrorCode::kNotFound, "neither archive.directory nor archive.s3.* is set"};
  return read_archive_cluster(*members);
}

Result<std::unique_ptr<ObjectStore>> create_archive_store(const ArchiveOptions& options, Runtime& runtime,
                                                          ClusterId cluster, MarkerChecks checks) {
  Result<std::vector<ArchiveMember>> members = create_members(options, runtime);
  if (!members) return members.error();
  if (members->empty()) return nullptr;
  const Result<ClusterId> owner = cluster ? cluster : read_archive_cluster(*members);
  if (!owner) return owner.error();
  return create_partitioned_object_store(std::move(*members), LocationOwner::make_archive(*owner), checks);
}

}  // namespace storylog
