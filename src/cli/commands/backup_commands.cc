#include "cli/archive_command.h"
#include "cli/read_options.h"
#include "client/read/plan/read_planner.h"
#include "recovery/backup/backup_creation.h"
#include "recovery/backup/backup_deletion.h"
#include "recovery/backup/backup_restore.h"
#include "recovery/backup/backup_verification.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog::cli {
namespace {

struct BackupArguments {
  ArchiveArguments archive;
  std::string name;
  bool copies_all = false;
  RestoreOptions restore;
  std::optional<std::string> resume_after;
  DeletionRequest deletion;
};

struct BackupContext {
  const BackupArguments& arguments;
  const ServerOptions& options;
  Runtime& runtime;
  ObjectStore& location;
  Output& output;
};

Result<ExitStatus> run_create(const BackupContext& context);

// Opens the location for `kAction`, and reports its error.
template <Result<ExitStatus> (*kAction)(const BackupContext&)>
ExitStatus run_backup_command(const BackupArguments& arguments, Output& output) {
  LinuxRuntime runtime;
  const Result<ServerOptions> options = load_archive_options(arguments.archive);
  const MarkerChecks checks = kAction == run_create ? MarkerChecks::kSampled : MarkerChecks::kEachRequest;
  const Result<std::unique_ptr<ObjectStore>> location =
      options ? open_backup_location(*options, runtime, checks) : options.error();
  const Result<ExitStatus> status =
      location ? kAction({arguments, *options, runtime, **location, output}) : location.error();
  return status ? *status : report_archive_error(status.error(), output);
}

// Zero, which stands for the original cluster, is a restore id too. It is unknown only in a damaged backup.
std::string format_restore_id(ObjectStore& location, const BackupManifest& manifest) {
  const Result<Lineage> lineage = read_lineage(location, manifest);
  return lineage ? fmt::format("{:016x}", lineage->last_restore) : "unknown";
}

json::object encode_backup(ObjectStore& location, const std::string& name, const BackupManifest& manifest) {
  return {{"name", name},
          {"cluster_id", fmt::format("{:016x}", manifest.cluster)},
          {"restore_id", format_restore_id(location, manifest)},
          {"created_at", format_timestamp(manifest.created_at)},
          {"metadata_time", format_timestamp(manifest.metadata_time)},
          {"verified_through", format_timestamp(manifest.verified_through)},
          {"object_count", manifest.object_count},
          {"size_bytes", manifest.size_bytes},
          {"lost_object_count", manifest.lost_object_count},
          {"unverified_history", manifest.has_unverified_history}};
}

void write_damaged_keys(const std::vector<std::string>& keys, Output& output) {
  for (const std::string& key : keys) {
    output.write_result({{"stored_object", key}, {"cause", "it is missing or damaged"}},
                        key + ": it is missing or damaged");
  }
}

Result<ExitStatus> run_create(const BackupContext& context) {
  const auto& [arguments, options, runtime, location, output] = context;
  const Result<std::unique_ptr<ObjectStore>> archive = open_archive(options, runtime);
  const Result<ClusterId> cluster = archive ? find_archive_cluster(options.archive, runtime) : archive.error();
  if (!cluster) return cluster.error();
  const Result<CreatedBackup> created = create_backup(**archive, location,
                                                      {*cluster, [&context] { return context.runtime.get_wall_time(); },
                                                       runtime.generate_random(), arguments.copies_all});
  if (!created) return created.error();
  const Backup& backup = created->backup;
  write_losses(created->losses, output);
  json::object summary = encode_backup(location, backup.name, backup.manifest);
  summary.insert({{"copied_object_count", created->copied_object_count}, {"copied_bytes", created->copied_bytes}});
  if (!created->losses.empty()) {
    return output.report_error(
        make_error(ErrorCode::kDataLoss, "backup {} was created, but lacks {} objects that the archive has lost",
                   backup.name, created->losses.size()),
        summary);
  }
  output.write_result(
      summary, fmt::format("Backup {} has all events before {}. {} of its {} objects were new ({} bytes).", backup.name,
                           backup.manifest.verified_through, created->copied_object_count, backup.manifest.object_count,
                           created->copied_bytes));
  return ExitStatus::kSuccess;
}

Result<ExitStatus> run_list(const BackupContext& context) {
  const Result<std::vector<std::string>> names = list_backup_names(context.location);
  if (!names) return names.error();
  Output& output = context.output;
  Table table = {{"NAME", "CLUSTER", "RESTORE", "VERIFIED THROUGH", "OBJECTS", "BYTES", "LOST OBJECTS"}};
  std::optional<Error> first_error;
  std::vector<ListedBackup> backups;
  for (const std::string& name : *names) {
    Result<BackupManifest> manifest = read_backup_manifest(context.location, name);
    if (manifest) backups.push_back({name, std::move(*manifest)});
    if (manifest || manifest.error().code == ErrorCode::kNotFound) continue;  // The latter was deleted meanwhile.
    if (!first_error) first_error = manifest.error();
    if (output.is_json()) output.write_json({{"name", name}, {"cause", manifest.error().message}});
    table.push_back({name, "unreadable", "", "", "", "", ""});
  }
  sort_by_age(backups);
  for (const auto& [name, manifest] : backups) {
    if (output.is_json()) {
      output.write_json(encode_backup(context.location, name, manifest));
      continue;
    }
    table.push_back({name, fmt::format("{:016x}", manifest.cluster), format_restore_id(context.location, manifest),
                     format_timestamp(manifest.verified_through), std::to_string(manifest.object_count),
                     std::to_string(manifest.size_bytes), std::to_string(manifest.lost_object_count)});
  }
  if (!output.is_json()) output.write_table(std::move(table));
  return first_error ? output.report_error(*first_error) : ExitStatus::kSuccess;
}

Result<ExitStatus> run_verify(const BackupContext& context) {
  const auto& [arguments, options, runtime, location, output] = context;
  const Result<Backup> backup = load_named_backup(location, arguments.name, BackupUse::kMaintenance, options, runtime);
  const Result<BackupVerification> result = backup ? verify_backup(location, *backup) : backup.error();
  if (!result) return result.error();
  const ArchiveVerification& report = result->archive;
  write_damaged_keys(result->damaged_keys, output);
  write_losses(report.losses, output);
  json::object summary = encode_backup(location, backup->name, backup->manifest);
  summary["lost_object_count"] = report.losses.size();
  summary["verified_through"] = format_timestamp(report.verified_through);
  summary.insert({{"intact_object_count", report.object_count}, {"damaged_object_count", result->damaged_keys.size()}});
  if (!result->damaged_keys.empty() || !report.losses.empty()) {
    return output.report_error(
        make_error(
            ErrorCode::kDataLoss,
            "backup {} has {} missing or damaged stored objects, and a restore would lack {} objects that it needs",
            backup->name, result->damaged_keys.size(), report.losses.size()),
        summary);
  }
  output.write_result(summary,
                      fmt::format("All {} objects ({} bytes) of backup {} are intact, and have all events before {}.",
                                  report.object_count, report.verified_bytes, backup->name, report.verified_through));
  return ExitStatus::kSuccess;
}

Result<ExitStatus> run_restore(const BackupContext& context) {
  const auto& [arguments, options, runtime, location, output] = context;
  // It precedes the first request to the location, any of which may stall.
  Result<ArchiveVersion> version = read_archive_version(options.archive, runtime);
  if (!version) return version.error();
  const Result<Backup> backup = load_named_backup(location, arguments.name, BackupUse::kRecovery, options, runtime);
  RestoreOptions restore_options = arguments.restore;
  restore_options.initial_version = std::move(*version);
  restore_options.is_latest = arguments.name == kLatestBackupName;
  std::optional<TimeBound> resume_after;
  if (auto parsed = parse_time_option("--resume-after", arguments.resume_after, resume_after); !parsed)
    return parsed.error();
  if (resume_after) restore_options.resume_after = resolve_bound(*resume_after, runtime.get_wall_time());
  const Result<std::vector<std::string>> paths = backup ? list_backup_stories(location, *backup) : backup.error();
  const Result<RestoredBackup> result =
      paths ? restore_backup(location, *backup, options.archive, runtime, restore_options) : paths.error();
  if (!result) return result.error();
  write_damaged_keys(result->damaged_keys, output);
  const BackupManifest& manifest = backup->manifest;
  json::object summary = encode_backup(location, backup->name, manifest);
  summary.insert({{"story_count", paths->size()},
                  {"copied_object_count", result->copied_object_count},
                  {"copied_bytes", result->copied_bytes},
                  {"damaged_object_count", result->damaged_keys.size()},
                  {"finished", result->is_finished}});
  if (!result->replaced_losses.empty()) {
    write_losses(result->replaced_losses, output);
    return output.report_error(
        make_error(ErrorCode::kDataLoss,
                   "the archive was left unchanged, because it may have the events of {} objects that backup {} lacks; "
                   "repeat the command with another backup, or with --allow-damage",
                   result->replaced_losses.size(), backup->name),
        summary);
  }
  if (!result->is_finished) {
    return output.report_error(
        make_error(ErrorCode::kDataLoss,
                   "{}, because {} stored objects are missing or damaged; repeat the command with "
                   "another backup, or with --allow-damage",
                   result->is_unchanged ? "the archive was left unchanged" : "the restore is unfinished",
                   result->damaged_keys.size()),
        summary);
  }
  for (const std::string& path : *paths) output.write_result({{"story", path}}, path);
  output.write_result(summary,
                      fmt::format("The archive now holds backup {}, with these {} stories as of {}. Repeat later "
                                  "deletions and changes of retention. Next, run `storylog recover --archive-only{}`.",
                                  backup->name, paths->size(), manifest.metadata_time,
                                  manifest.has_unverified_history ? " --unverified-history" : ""));
  return ExitStatus::kSuccess;
}

Result<ExitStatus> run_delete(const BackupContext& context) {
  DeletionRequest request = context.arguments.deletion;
  if (request.kept_count == 0U) return Error{ErrorCode::kInvalidArgument, "--keep-last must be at least 1"};
  if (std::ranges::count(request.names, kLatestBackupName) > 0)
    request.archive = identify_archive(context.options, context.runtime);
  request.random_bits = context.runtime.generate_random();
  const Result<DeletedBackups> deleted = delete_backups(context.location, request);
  if (!deleted) return deleted.error();
  context.output.write_result({{"deleted_backups", json::array(deleted->names.begin(), deleted->names.end())},
                               {"deleted_object_count", deleted->object_count},
                               {"deleted_bytes", deleted->size_bytes}},
                              fmt::format("Deleted {} backups, and {} objects ({} bytes) that no other backup has.",
                                          deleted->names.size(), deleted->object_count, deleted->size_bytes));
  return ExitStatus::kSuccess;
}

template <Result<ExitStatus> (*kAction)(const BackupContext&)>
BackupArguments& set_backup_action(Command& command) {
  BackupArguments& arguments = command.set_action(run_backup_command<kAction>);
  add_archive_options(command, arguments.archive);
  return arguments;
}

void declare_backup_commands(Command& root) {
  constexpr const char* kNameDescription = "A name that `backup list` prints, or `latest`";
  Command& group = root.add_subcommand("backup", "Back up and restore an archive; no cluster is needed");
  Command& create = group.add_subcommand("create", "Copy the archive's new objects to backup.*, and record a backup");
  create.add_flag("--full", set_backup_action<run_create>(create).copies_all,
                  "Copy every object again, which also repairs the earlier backups that share it");
  set_backup_action<run_list>(group.add_subcommand("list", "Print the backups, the oldest first"));

  Command& verify =
      group.add_subcommand("verify", "Read every object of a backup, and name those that are missing or damaged");
  verify.add_required_option("name", set_backup_action<run_verify>(verify).name, kNameDescription);

  Command& restore =
      group.add_subcommand("restore", "Fill an empty archive from a backup; `recover --archive-only` follows");
  BackupArguments& restore_arguments = set_backup_action<run_restore>(restore);
  restore.add_required_option("name", restore_arguments.name, kNameDescription);
  restore.add_flag("--replace", restore_arguments.restore.replaces_archive,
                   "Accept this cluster's archive, and delete all in it that the backup lacks. Stop every node first");
  restore.add_flag("--allow-damage", restore_arguments.restore.allows_damage,
                   "Finish although objects of the backup are missing or damaged; their ranges are lost");
  restore.add_option("--resume-after", restore_arguments.resume_after,
                     "The latest time that the lost cluster can have reached, if its clock was ahead, such as now+5m");

  Command& deletion = group.add_subcommand("delete", "Delete backups, and the objects that no remaining backup has");
  DeletionRequest& request = set_backup_action<run_delete>(deletion).deletion;
  deletion.add_option("names", request.names, "Names that `backup list` prints");
  deletion.add_option("--keep-last", request.kept_count,
                      "Delete all but this many of the newest backups of each cluster and restore");
}

const CommandRegistration kRegistration(declare_backup_commands);

}  // namespace
}  // namespace storylog::cli
