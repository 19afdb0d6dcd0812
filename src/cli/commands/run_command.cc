#include <unistd.h>

#include <array>
#include <atomic>
#include <memory>
#include <thread>

#include "cli/commands/claim_arguments.h"
#include "cli/commands/supervised_command.h"
#include "cli/connection.h"
#include "client/claims/lease_renewer.h"
#include "core/format.h"
#include "core/hash.h"
#include "runtime/retried_call.h"

namespace storylog::cli {
namespace {

constexpr int kStartFailureStatus = 127;
constexpr const char* kExitKind = "exit";
constexpr Duration kRetryDelay = 250ms;

struct RunArguments {
  ClaimArguments claim{.options = {.lease = 30s}};
  Duration kill_delay = 10s;
  std::vector<std::string> command;
};

std::string make_unique_owner() {
  std::array<char, 65> host_name{};
  ::gethostname(host_name.data(), host_name.size() - 1);
  return fmt::format("{}:{}", host_name.data(), ::getpid());
}

// Unlike that of a claim call, the kDataLoss of an append can be permanent.
bool is_temporary_append_error(ErrorCode code) { return is_retryable(code) || code == ErrorCode::kQuotaExceeded; }

// Repeats an idempotent call for as long as its error satisfies `is_temporary`.
auto call_until_answered(const auto& call, bool (*is_temporary)(ErrorCode) = is_lease_paused_by) {
  for (;; std::this_thread::sleep_for(kRetryDelay)) {
    auto result = call();
    if (result || !is_temporary(result.error().code)) return result;
  }
}

ClaimResult take_claim(const Story& story, const ClaimArguments& arguments, const ClaimOptions& options) {
  if (!arguments.owner.empty()) return story.claim(arguments.claim_id, arguments.owner, options);
  const std::string owner = make_unique_owner();
  ClaimResult first_result = story.claim(arguments.claim_id, owner, options);
  if (first_result || first_result.error().code != ErrorCode::kOutcomeUnknown) return first_result;
  ClaimResult claim = call_until_answered([&] { return story.claim(arguments.claim_id, owner, options); });
  if (claim && claim->state == ClaimState::kHeld && claim->owner == owner) claim->won = true;
  return claim;
}

std::vector<std::string> list_variables(const ClaimArguments& arguments, const ClaimHolder& holder) {
  return {"STORYLOG_ENDPOINT=" + arguments.connection.endpoint, "STORYLOG_CLAIM_STORY=" + arguments.story,
          "STORYLOG_CLAIM_ID=" + holder.operation_id, "STORYLOG_CLAIM_OWNER=" + holder.owner,
          fmt::format("STORYLOG_CLAIM_GENERATION={}", holder.generation)};
}

// kLeaseLost ends `renewals` too, with success if the holder has released or finished the claim.
bool has_holder_ended_claim(const ClaimResult& result, const KeepAlive& renewals) {
  return !result && result.error().code == ErrorCode::kLeaseLost && renewals.wait();
}

ExitStatus record_exit(const Story& story, const Claim& claim, const KeepAlive& renewals, int exit_status,
                       Output& output) {
  const ClaimHolder holder{claim.operation_id, claim.owner, claim.generation, claim.timestamp};
  const std::string payload = json::serialize(json::object{{"id", holder.operation_id},
                                                           {"owner", holder.owner},
                                                           {"generation", holder.generation},
                                                           {"exit_status", exit_status}});
  const ClaimResult renewal = call_until_answered([&] { return story.renew_claim(holder); });
  if (has_holder_ended_claim(renewal, renewals)) {  // The command itself has.
    const std::string operation_id =
        fmt::format("exit/{:016x}/{}", compute_hash64(holder.operation_id), holder.generation);
    const NewEvent event{.payload = payload, .kind = kExitKind, .run_id = claim.run_id, .operation_id = operation_id};
    const AppendResult appended = call_until_answered([&] { return story.append(event); }, is_temporary_append_error);
    return appended ? static_cast<ExitStatus>(exit_status) : report_claim_error(appended.error(), output);
  }
  if (!renewal) return report_claim_error(renewal.error(), output);

  // The leader stores the event with the update, so a replaced owner stores none.
  const ClaimUpdate update{.action = exit_status == 0 ? ClaimAction::kFinish : ClaimAction::kRelease,
                           .kind = kExitKind,
                           .event_payload = payload};
  const ClaimResult ended = call_until_answered([&] { return story.update_claim(holder, update); });
  // The next take may have followed a release whose outcome was unknown.
  const bool is_ended = ended || has_holder_ended_claim(ended, renewals);
  return is_ended ? static_cast<ExitStatus>(exit_status) : report_claim_error(ended.error(), output);
}

ExitStatus run_command(const RunArguments& arguments, Output& output) {
  const Result<ClaimOptions> options = parse_claim_options(arguments.claim);
  if (!options) return output.report_usage_error(options.error().message);
  if (arguments.kill_delay < 0ns) return output.report_usage_error("--kill-after must not be negative");
  const Result<Client> client = connect_client(arguments.claim.connection, options->timeout);
  if (!client) return output.report_error(client.error());
  const Story story = client->story(arguments.claim.story);
  const ClaimResult claim = take_claim(story, arguments.claim, *options);
  if (!claim || !claim->won) return report_claim(claim, output);

  const ClaimHolder holder{claim->operation_id, claim->owner, claim->generation, claim->timestamp};
  std::optional<SupervisedCommand> command(std::in_place);
  const Result<void> started = command->start_command(arguments.command, list_variables(arguments.claim, holder));
  if (!started) output.report_error(started.error());
  const auto is_lost = std::make_shared<std::atomic<bool>>(false);
  const KeepAlive renewals = story.keep_alive(holder, [is_lost](const Error&) {
    *is_lost = true;
    SupervisedCommand::request_stop();
  });
  const int exit_status = started ? command->wait_for_exit(arguments.kill_delay) : kStartFailureStatus;
  command.reset();
  if (*is_lost) {
    output.report_error(renewals.wait().error());
    return ExitStatus::kRefused;
  }
  return record_exit(story, *claim, renewals, exit_status, output);
}

void declare_run_command(Command& root) {
  Command& command = root.add_subcommand(
      "run", "Run a command under a claim whose lease is renewed; exits with status 4 if the claim or lease is lost");
  auto& arguments = command.set_action(run_command);
  declare_claim_options(command, arguments.claim);
  command.add_option("--owner", arguments.claim.owner, "The name that later calls see (default: HOST:PID)");
  command.add_option("--kill-after", arguments.kill_delay, "The time from SIGTERM to SIGKILL once the lease is lost");
  command.add_required_option("command", arguments.command, "The program and its arguments, after --");
}

const CommandRegistration kRegistration(declare_run_command);

}  // namespace
}  // namespace storylog::cli
