#include "cli/archive_command.h"
#include "core/names.h"
#include "server/recovery_command.h"

namespace storylog::cli {
namespace {

// Running nodes notice the recovery at their next request to etcd, which an idle one sends every 5 s.
constexpr Duration kIdleTimeout = 6s;
// With etcd.user, running nodes first have to find that the new etcd blocks on their tokens.
constexpr Duration kAuthenticatedIdleTimeout = 20s;

struct RecoverArguments {
  std::optional<std::string> config_path;
  std::vector<std::string> assignments;
  LostNodes lost_nodes;
  bool is_insecure = false;
};

std::string describe_adjustments(const RecoveryAdjustments& adjustments) {
  std::string text;
  if (adjustments.revoked_token_count > 0) {
    text += fmt::format("\n{} tokens were revoked, because the metadata may lack a revocation. Create new ones.",
                        adjustments.revoked_token_count);
  }
  if (adjustments.removed_retention_count > 0) {
    text += fmt::format(
        "\nThe retention of {} stories was removed, because a lost metadata object may have changed it. Set it again.",
        adjustments.removed_retention_count);
  }
  if (adjustments.suspended_retention_count > 0) {
    text +=
        fmt::format("\nThe retention of {} stories is suspended until `story accept-loss` or `story set-retention`.",
                    adjustments.suspended_retention_count);
  }
  return text;
}

std::string describe_outcome(const RecoveryOutcome& outcome) {
  if (outcome.was_finished_before) return "etcd is already recovered; nothing was changed.";
  if (!outcome.progress) return "etcd is recovered. Start the nodes that are not running.";
  const RecoveryProgress& progress = *outcome.progress;
  std::string text = "The recovery has begun. Start every node, with an empty data directory if its disk is lost.\n";
  if (!progress.missing_nodes.empty()) {
    text += fmt::format("Waiting for: {}. If one will not return, repeat this command with --lost NAME.\n",
                        fmt::join(progress.missing_nodes, ", "));
  }
  if (!progress.obstacle.empty()) text += fmt::format("Not finished because {}.\n", progress.obstacle);
  return text +
         "A merger, or this command, finishes it once all have started. Then repeat this command to see "
         "whether tokens were revoked or retentions suspended, and check `storylog status`.";
}

ExitStatus run_recover_command(const RecoverArguments& arguments, Output& output) {
  if (!arguments.config_path && arguments.assignments.empty()) return output.report_usage_error("--config is required");
  Result<ServerOptions> options = load_server_options(arguments.config_path, arguments.assignments);
  if (!options) return output.report_usage_error(options.error().message);
  options->is_insecure = arguments.is_insecure;
  for (const std::string& name : arguments.lost_nodes.names) {
    if (auto valid = validate_name("--lost", name); !valid) return output.report_usage_error(valid.error().message);
  }
  const Duration idle_timeout = options->etcd.user.empty() ? kIdleTimeout : kAuthenticatedIdleTimeout;
  const Result<RecoveryOutcome> outcome =
      run_recovery(*options, {.lost_nodes = arguments.lost_nodes, .idle_timeout = idle_timeout});
  if (!outcome) return output.report_error(outcome.error());
  const std::vector<std::string> missing_nodes = outcome->progress.value_or(RecoveryProgress{}).missing_nodes;
  json::object result = {{"finished", !outcome->progress},
                         {"missing_nodes", json::array(missing_nodes.begin(), missing_nodes.end())}};
  if (outcome->progress && !outcome->progress->obstacle.empty()) result["obstacle"] = outcome->progress->obstacle;
  const auto& [revoked_count, removed_count, suspended_count, kept_count] = outcome->adjustments;
  if (revoked_count > 0) result["revoked_token_count"] = revoked_count;
  if (removed_count > 0) result["removed_retention_count"] = removed_count;
  if (suspended_count > 0) result["suspended_retention_count"] = suspended_count;
  output.write_result(result, describe_outcome(*outcome) + describe_adjustments(outcome->adjustments));
  return ExitStatus::kSuccess;
}

void declare_recover_command(Command& root) {
  Command& command = root.add_subcommand("recover", "Rebuild an empty etcd from the archive and the nodes' disks");
  auto& arguments = command.set_action(run_recover_command);
  command.add_option("--config", arguments.config_path, "A merger's TOML file; etcd.*, archive.* and tls.* are used");
  command.add_option("--set", arguments.assignments, "KEY=VALUE; overrides the file");
  command.add_option("--lost", arguments.lost_nodes.names, "A node that will never return; it is removed");
  command.add_flag("--archive-only", arguments.lost_nodes.includes_all,
                   "No disk will return; nodes may join with empty ones");
  add_unverified_history_flag(command, arguments.lost_nodes.accepts_unverified_history);
  command.add_flag("--keep-tokens", arguments.lost_nodes.keeps_tokens,
                   "No token was revoked after the backup, so a restore need not revoke all of them");
  command.add_flag("--insecure", arguments.is_insecure, "Allow plaintext beyond loopback, as for a server");
}

const CommandRegistration kRegistration(declare_recover_command);

}  // namespace
}  // namespace storylog::cli
