#include "cli/commands/claim_arguments.h"
#include "cli/connection.h"
#include "client/threaded/failure_log.h"
#include "core/format.h"
#include "json/claim_json.h"
#include "json/json_forms.h"
#include "storylog/client.h"

namespace storylog::cli {
namespace {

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
  std::vector<std::string> states;
  ClaimListOptions options;
};

ExitStatus run_claim(const ClaimArguments& arguments, Output& output) {
  const Result<ClaimOptions> options = parse_claim_options(arguments);
  if (!options) return output.report_usage_error(options.error().message);
  const Result<Client> client = connect_client(arguments.connection, options->timeout);
  if (!client) return output.report_error(client.error());
  return report_claim(client->story(arguments.story).claim(arguments.claim_id, arguments.owner, *options), output);
}

ExitStatus run_update(const UpdateArguments& arguments, Output& output) {
  const Result<Client> client = connect_client(arguments.connection, arguments.update.timeout);
  if (!client) return output.report_error(client.error());
  const ClaimResult claim = client->story(arguments.story).update_claim(arguments.holder, arguments.update);
  if (!claim) return report_claim_error(claim.error(), output);
  output.write_result(encode_claim_status(*claim), describe_claim_status(*claim));
  return ExitStatus::kSuccess;
}

void write_claims(const ClaimList& statuses, Output& output) {
  if (output.is_json()) {
    for (const ClaimStatus& status : statuses) output.write_json(encode_claim_status(status));
    return;
  }
  Table table = {{"ID", "STATE", "OWNER", "GENERATION", "EXPIRES", "RUN", "RESULT"}};
  for (const ClaimStatus& status : statuses) {
    table.push_back({status.operation_id, std::string(get_claim_state_name(status.state)), status.owner,
                     fmt::to_string(status.generation), status.expires_at ? format_timestamp(*status.expires_at) : "",
                     status.run_id, status.result.value_or("")});
  }
  output.write_table(std::move(table));
}

ExitStatus run_list(const ListArguments& arguments, Output& output) {
  ClaimListOptions options = arguments.options;
  if (const Result<void> parsed = assign_result(parse_claim_states(arguments.states), options.states); !parsed)
    return output.report_usage_error("--state: " + parsed.error().message);
  const Result<Client> client = connect_client(arguments.connection, options.timeout);
  if (!client) return output.report_error(client.error());
  const auto operation_ids = arguments.operation_ids.empty() ? std::nullopt : std::optional(arguments.operation_ids);
  const ClaimListResult statuses = client->story(arguments.story).list_claims(operation_ids, options);
  if (!statuses) return report_claim_error({statuses.error()}, output);
  write_claims(*statuses, output);
  // Without these options, every line is a status.
  if (!options.states.empty() || options.limit || !options.after.empty()) {
    output.write_result(
        encode_claim_list_verdict(*statuses),
        statuses->complete ? fmt::format("complete through {}", statuses->complete_through) : "incomplete");
  } else if (!statuses->complete) {
    output.flush();
    client::print_notice("the list is incomplete: a claim may be missing, or a status outdated or without its payload");
    if (operation_ids) return ExitStatus::kSuccess;  // None is missing, and each status has its own verdict.
  }
  return statuses->complete ? ExitStatus::kSuccess : ExitStatus::kIncomplete;
}

void declare_claim_command(Command& root) {
  Command& command = root.add_subcommand("claim", "Claim an id; one call wins, and the others exit with status 4");
  auto& arguments = command.set_action(run_claim);
  declare_claim_options(command, arguments);
  command.add_required_option("--owner", arguments.owner, "The name that later calls see if this one wins");
}

void declare_update_command(Command& command, ClaimAction action) {
  auto& arguments = command.set_action(run_update);
  arguments.update.action = action;
  command.add_required_option("story", arguments.story, "CHRONICLE/STORY");
  command.add_required_option("id", arguments.holder.operation_id, "The operation id of the claim");
  command.add_required_option("--owner", arguments.holder.owner, "The owner that won the claim");
  command.add_required_option("--generation", arguments.holder.generation, "The generation that the owner won");
  if (action == ClaimAction::kRenew) command.add_option("--lease", arguments.update.lease, "A new lease duration");
  if (action == ClaimAction::kFinish) {
    command.add_option("--result", arguments.update.result, "Stored with the claim");
    command.add_option("--kind", arguments.update.kind, "Also store the result as an event of this kind");
  }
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
  command.add_option("id", arguments.operation_ids, "The claims to look up; without any, all are listed");
  command.add_option("--state", arguments.states,
                     "List only claims in this state, followed by the verdict; repeatable");
  command.add_option("--limit", arguments.options.limit, "List only this many claims, followed by the verdict");
  command.add_option("--after", arguments.options.after, "List only higher ids, followed by the verdict");
  command.add_option("--timeout", arguments.options.timeout, "How long to retry");
  command.add_connection_options(arguments.connection);
}

const CommandRegistration kRegistration(declare_claim_commands);

}  // namespace
}  // namespace storylog::cli
