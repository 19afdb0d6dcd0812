// What the subcommands of `storylog archive` and `storylog backup` share.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "cli/command.h"
#include "recovery/archive_verification.h"
#include "recovery/backup/backup_selection.h"
#include "runtime/runtime.h"
#include "server/server_options.h"

namespace storylog::cli {

struct ArchiveArguments {
  std::optional<std::string> config_path;
  std::vector<std::string> assignments;
  bool is_insecure = false;
  std::optional<std::string> backup_name;  // Of the backup that replaces the archive.
  bool accepts_unverified_history = false;
};

Command& add_archive_command(Command& root, const std::string& name, const std::string& description);

// Adds --config, --set and --insecure.
void add_archive_options(Command& command, ArchiveArguments& arguments);
void add_unverified_history_flag(Command& command, bool& is_set);

// In these functions, kInvalidArgument is a usage error. Unlike in a server, `etcd.endpoints` is empty unless it is
// set.
Result<ServerOptions> load_archive_options(const ArchiveArguments& arguments);
// Opens the configured archive, whichever cluster it belongs to, or the backup that `arguments` name.
Result<std::unique_ptr<ObjectStore>> open_archive(const ArchiveArguments& arguments, Runtime& runtime);
Result<std::unique_ptr<ObjectStore>> open_archive(const ServerOptions& options, Runtime& runtime);
// Contacts no server.
Result<std::unique_ptr<ObjectStore>> open_backup_location(const ServerOptions& options, Runtime& runtime,
                                                          MarkerChecks checks = MarkerChecks::kEachRequest);
// Returns as much as can be read of the configured archive.
ArchiveIdentity identify_archive(const ServerOptions& options, Runtime& runtime);
// `name` may be kLatestBackupName, which depends on the configured archive.
Result<Backup> load_named_backup(ObjectStore& location, const std::string& name, BackupUse use,
                                 const ServerOptions& options, Runtime& runtime);

// Reports kInvalidArgument as a usage error.
ExitStatus report_archive_error(const Error& error, Output& output);
void write_losses(const std::vector<ArchiveLoss>& losses, Output& output);

}  // namespace storylog::cli
