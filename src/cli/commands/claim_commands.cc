#include "cli/command.h"
#include "cli/connection.h"
#include "core/format.h"
#include "json/claim_json.h"
#include "json/json_forms.h"
#include "storylog/client.h"

namespace storylog::cli {
namespace {

struct ClaimArguments {
  ConnectionArguments connection;
  std::string story;
  ClaimHolder holder;
  ClaimOptions options;
  std::optional<std::string> unchanged_since;
};

struct UpdateArguments {
  ConnectionArguments connection;
  std::string story;
  ClaimHolder holder;
  ClaimUpdate update;
};

struct ListArguments {
  ConnectionArguments connection;
  std::string story;
  std::vector<std::string> operation_ids;
  Duration timeout = kDefaultTimeout;
};

// Only a claim or a lease that was lost has ExitStatus::kRefused.
ExitStatus report_claim_error(const AppendError& error, Output& output) {
  const ExitStatus status = output.report_error(error, encode_error_details(error));
  if (error.code == ErrorCode::kLeaseLost) return ExitStatus::kRefused;
  return status == ExitStatus::kRefused ? ExitStatus::kError : status;
}

std::string describe_status(const ClaimStatus& status) {
  if (status.state == ClaimState::kFree) return fmt::format("{} is free", status.operation_id);
  return fmt::format("{} claimed {} at {}; generation {}, {}{}", status.owner, status.operation_id, status.timestamp,
                     status.generation, get_claim_state_name(status.state),
                     status.expires_at ? fmt::format(", lease until {}", *status.expires_at) : "");
}

ExitStatus run_claim(const ClaimArguments& arguments, Output& output) {
  ClaimOptions options = arguments.options;
  if (arguments.unchanged_since) {
    const Result<void> parsed = assign_result(parse_timestamp(*arguments.unchanged_since), options.unchanged_since);
    if (!parsed) return output.report_usage_error("--unchanged-since: " + parsed.error().message);
  }
  const Result<Client> client = connect_client(arguments.connection, options.timeout);
  if (!client) return output.report_error(client.error());
  const ClaimResult claim =
      client->story(arguments.story).claim(arguments.holder.operation_id, arguments.holder.owner, std::move(options));
  if (!claim) return report_claim_error(claim.error(), output);
  const std::string_view loss = claim->stale ? "stale" : "lost";
  output.write_result(encode_claim(*claim), fmt::format("{}: {}", claim->won ? "won" : loss, describe_status(*claim)));
  return claim->won ? ExitStatus::kSuccess : ExitStatus::kRefused;
}

ExitStatus run_update(const UpdateArguments& arguments, Output& output) {
  const Result<Client> client = connect_client(arguments.connection, arguments.update.timeout);
  if (!client) return output.report_error(client.error());
  const ClaimResult claim = client->story(arguments.story).update_claim(arguments.holder, arguments.update);
  if (!claim) return report_claim_error(claim.error(), output);
  output.write_result(encode_claim_status(*claim), describe_status(*claim));
  return ExitStatus::kSuccess;
}

ExitStatus run_list(const ListArguments& arguments, Output& output) {
  const Result<Client> client = connect_client(arguments.connection, arguments.timeout);
  if (!client) return output.report_error(client.error());
  const auto operation_ids = arguments.operation_ids.empty() ? std::nullopt : std::optional(arguments.operation_ids);
  const ClaimListResult statuses = client->story(arguments.story).list_claims(operation_ids, arguments.timeout);
  if (!statuses) return report_claim_error({statuses.error()}, output);
  if (output.is_json()) {
    for (const ClaimStatus& status : *statuses) output.write_json(encode_claim_status(status));
    return ExitStatus::kSuccess;
  }
  Table table = {{"ID", "STATE", "OWNER", "GENERATION", "EXPIRES", "RUN", "RESULT"}};
  for (const ClaimStatus& status : *statuses) {
    table.push_back({status.operation_id, std::string(get_claim_state_name(status.state)), status.owner,
                     fmt::to_string(status.generation), status.expires_at ? format_timestamp(*status.expires_at) : "",
                     status.run_id, status.result.value_or("")});
  }
  output.write_table(std::move(table));
  return ExitStatus::kSuccess;
}

void declare_claim_command(Command& root) {
  Command& command = root.add_subcommand("claim", "Claim an id; one call wins, and the others exit with status 4");
  auto& arguments = command.set_action(run_claim);
  command.add_required_option("story", arguments.story, "CHRONICLE/STORY");
  command.add_required_option("id", arguments.holder.operation_id, "The operation id to claim");
  command.add_required_option("--owner", arguments.holder.owner, "The name that later calls see if this one wins");
  command.add_option("--lease", arguments.options.lease,
                     "Let another call take the claim over unless it is renewed within this time");
  command.add_option("--unchanged-since", arguments.unchanged_since,
                     "Win only if the story has no event from this time on, such as a replay's complete_through");
  command.add_option("--kind", arguments.options.kinds,
                     "With --unchanged-since, count only events of this kind; repeatable");
  command.add_option("--run-id", arguments.options.run_id, "The run id of the claim's events");
  command.add_option("--payload", arguments.options.payload, "Stored with the claim, such as a configuration");
  command.add_option("--timeout", arguments.options.timeout, "How long to retry");
  command.add_connection_options(arguments.connection);
}

void declare_update_command(Command& command, ClaimAction action) {
  auto& arguments = command.set_action(run_update);
  arguments.update.action = action;
  command.add_required_option("story", arguments.story, "CHRONICLE/STORY");
  command.add_required_option("id", arguments.holder.operation_id, "The operation id of the claim");
  command.add_required_option("--owner", arguments.holder.owner, "The owner that won the claim");
  command.add_required_option("--generation", arguments.holder.generation, "The generation that the owner won");
  if (action == ClaimAction::kRenew) command.add_option("--lease", arguments.update.lease, "A new lease duration");
  if (action == ClaimAction::kFinish) command.add_option("--result", arguments.update.result, "Stored with the claim");
  command.add_option("--timeout", arguments.update.timeout, "How long to retry");
  command.add_connection_options(arguments.connection);
}

void declare_claim_commands(Command& root) {
  declare_claim_command(root);
  Command& group = root.add_subcommand("claims", "List claims, or renew, release or finish one");
  declare_update_command(group.add_subcommand("renew", "Extend a lease; exits with status 4 after a takeover"),
                         ClaimAction::kRenew);
  declare_update_command(group.add_subcommand("release", "Make a claim free again"), ClaimAction::kRelease);
  declare_update_command(group.add_subcommand("finish", "Store a claim's result, so that it is never won again"),
                         ClaimAction::kFinish);
  Command& command = group.add_subcommand("list", "Show which claims are free, held, expired or finished");
  auto& arguments = command.set_action(run_list);
  command.add_required_option("story", arguments.story, "CHRONICLE/STORY");
  command.add_option("id", arguments.operation_ids, "The claims to look up; without any, the story is scanned for all");
  command.add_option("--timeout", arguments.timeout, "How long to retry");
  command.add_connection_options(arguments.connection);
}

const CommandRegistration kRegistration(declare_claim_commands);

}  // namespace
}  // namespace storylog::cli
