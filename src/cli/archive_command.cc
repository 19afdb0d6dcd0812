#include "cli/archive_command.h"

#include "recovery/backup/backup_restore.h"
#include "recovery/backup/manifest_store.h"

namespace storylog::cli {
namespace {

struct OpenBackup {
  std::unique_ptr<ObjectStore> location;
  BackupObjects objects;
};

// A ManifestStore that owns what it refers to.
class BackupStore final : private OpenBackup, public ManifestStore {
 public:
  explicit BackupStore(OpenBackup backup) : OpenBackup(std::move(backup)), ManifestStore(*location, objects) {}
};

}  // namespace

Command& add_archive_command(Command& root, const std::string& name, const std::string& description) {
  return root.add_subcommand("archive", "Read an archive; no cluster is needed").add_subcommand(name, description);
}

void add_archive_options(Command& command, ArchiveArguments& arguments) {
  command.add_option("--config", arguments.config_path,
                     "A merger's TOML file, of which archive.*, backup.*, etcd.* and tls.* are used");
  command.add_option("--set", arguments.assignments, "KEY=VALUE, such as archive.directory=DIR; overrides the file");
  command.add_flag("--insecure", arguments.is_insecure,
                   "Allow plain http to a remote archive or backup of a cluster with TLS");
}

void add_unverified_history_flag(Command& command, bool& is_set) {
  command.add_flag(
      "--unverified-history", is_set,
      "Accept an archive that a release before 0.5.0 wrote last, although a copy of one may mix two histories");
}

Result<ServerOptions> load_archive_options(const ArchiveArguments& arguments) {
  Result<ServerOptions> options =
      load_server_options(arguments.config_path, arguments.assignments, {.etcd = {.endpoints = {}}});
  if (!options) return options;
  options->is_insecure = arguments.is_insecure;
  if (const Result<void> secure = check_outgoing_security(*options); !secure) return secure.error();
  return options;
}

Result<std::unique_ptr<ObjectStore>> open_archive(const ArchiveArguments& arguments, Runtime& runtime) {
  const Result<ServerOptions> options = load_archive_options(arguments);
  if (!options) return options.error();
  if (!arguments.backup_name) return open_archive(*options, runtime);
  Result<std::unique_ptr<ObjectStore>> location = open_backup_location(*options, runtime);
  Result<Backup> backup =
      location ? load_named_backup(**location, *arguments.backup_name, BackupUse::kRecovery, *options, runtime)
               : location.error();
  if (!backup) return backup.error();
  return std::make_unique<BackupStore>(OpenBackup{std::move(*location), std::move(backup->objects)});
}

Result<std::unique_ptr<ObjectStore>> open_archive(const ServerOptions& options, Runtime& runtime) {
  Result<std::unique_ptr<ObjectStore>> store =
      create_archive_store(options.archive, runtime, ClusterId{}, MarkerChecks::kSampled);
  if (store && !*store) {
    return Error{ErrorCode::kInvalidArgument, "set archive.directory or archive.s3.*, with --config or --set"};
  }
  return store;
}

Result<std::unique_ptr<ObjectStore>> open_backup_location(const ServerOptions& options, Runtime& runtime,
                                                          MarkerChecks checks) {
  if (const Result<void> secure = check_s3_security(options, options.backup.s3); !secure) return secure.error();
  Result<std::vector<ArchiveMember>> members = create_members(options.backup, runtime);
  if (!members) return members.error();
  if (members->empty())
    return Error{ErrorCode::kInvalidArgument, "set backup.directory or backup.s3.*, with --config or --set"};
  return create_partitioned_object_store(std::move(*members), LocationOwner::make_backups(), checks);
}

ArchiveIdentity identify_archive(const ServerOptions& options, Runtime& runtime) {
  if (const std::optional<Lineage> lineage = find_restored_lineage(options.archive, runtime))
    return {.cluster = lineage->cluster, .restored_lineage = lineage};
  const Result<ClusterId> cluster = find_archive_cluster(options.archive, runtime);
  if (!cluster) return {};
  const Result<std::unique_ptr<ObjectStore>> archive = open_archive(options, runtime);
  ArchiveIdentity identity = archive ? read_archive_identity(**archive) : ArchiveIdentity();
  identity.cluster = *cluster;
  return identity;
}

Result<Backup> load_named_backup(ObjectStore& location, const std::string& name, BackupUse use,
                                 const ServerOptions& options, Runtime& runtime) {
  return load_backup(location, name, name == kLatestBackupName ? identify_archive(options, runtime) : ArchiveIdentity(),
                     use);
}

ExitStatus report_archive_error(const Error& error, Output& output) {
  return error.code == ErrorCode::kInvalidArgument ? output.report_usage_error(error.message)
                                                   : output.report_error(error);
}

void write_losses(const std::vector<ArchiveLoss>& losses, Output& output) {
  for (const ArchiveLoss& loss : losses) {
    json::array ranges;
    std::string text = fmt::format("{}: {}", loss.object_key.value_or("An unknown object"), loss.cause);
    for (const auto& [story_path, start, end] : loss.ranges) {
      ranges.push_back({{"story", story_path}, {"start", fmt::format("{}", start)}, {"end", fmt::format("{}", end)}});
      text += fmt::format("{} {} [{}, {})", ranges.size() == 1 ? "; lost:" : ",", story_path, start, end);
    }
    const json::value key = loss.object_key ? json::value(*loss.object_key) : json::value();
    output.write_result({{"object", key}, {"cause", loss.cause}, {"ranges", ranges}}, text);
  }
}

}  // namespace storylog::cli
