#include "cli/commands/claim_arguments.h"

#include "core/format.h"
#include "json/claim_json.h"
#include "json/json_forms.h"

namespace storylog::cli {

void declare_claim_options(Command& command, ClaimArguments& arguments) {
  ClaimOptions& options = arguments.options;
  command.add_required_option("story", arguments.story, "CHRONICLE/STORY");
  command.add_required_option("id", arguments.claim_id, "The operation id to claim");
  command.add_option("--lease", options.lease,
                     "Let another call take the claim over unless it is renewed within this time");
  command.add_option("--unchanged-since", arguments.unchanged_since,
                     "Win only if the story has no event from this time on, such as a replay's complete_through");
  command.add_option("--kind", options.kinds, "With --unchanged-since, count only events of this kind; repeatable");
  command.add_option("--unchanged-run-id", options.run_ids,
                     "With --unchanged-since, count only events of this run; repeatable");
  command.add_option("--pool", options.pool, "Win only if fewer than --limit other claims of this pool are held");
  command.add_option("--limit", options.limit, "The size of --pool");
  command.add_option("--run-id", options.run_id, "The run id of the claim's events");
  command.add_option("--payload", options.payload, "Stored with the claim, such as a configuration");
  command.add_option("--timeout", options.timeout, "How long to retry");
  command.add_connection_options(arguments.connection);
}

Result<ClaimOptions> parse_claim_options(const ClaimArguments& arguments) {
  ClaimOptions options = arguments.options;
  if (!arguments.unchanged_since) return options;
  const Result<void> parsed = assign_result(parse_timestamp(*arguments.unchanged_since), options.unchanged_since);
  if (!parsed) return Error{ErrorCode::kInvalidArgument, "--unchanged-since: " + parsed.error().message};
  return options;
}

std::string describe_claim_status(const ClaimStatus& status) {
  if (status.state == ClaimState::kFree) return fmt::format("{} is free", status.operation_id);
  return fmt::format("{} claimed {} at {}; generation {}, {}{}", status.owner, status.operation_id, status.timestamp,
                     status.generation, get_claim_state_name(status.state),
                     status.expires_at ? fmt::format(", lease until {}", *status.expires_at) : "");
}

ExitStatus report_claim_error(const AppendError& error, Output& output) {
  const ExitStatus status = output.report_error(error, encode_error_details(error));
  if (error.code == ErrorCode::kLeaseLost) return ExitStatus::kRefused;
  return status == ExitStatus::kRefused ? ExitStatus::kError : status;
}

ExitStatus report_claim(const ClaimResult& claim, Output& output) {
  if (!claim) return report_claim_error(claim.error(), output);
  std::string_view outcome = claim->won ? "won" : "lost";
  if (claim->stale) outcome = "stale";
  if (claim->pool_full) outcome = "pool full";
  output.write_result(encode_claim(*claim), fmt::format("{}: {}", outcome, describe_claim_status(*claim)));
  return claim->won ? ExitStatus::kSuccess : ExitStatus::kRefused;
}

}  // namespace storylog::cli
