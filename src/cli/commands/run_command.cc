#include <unistd.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <random>
#include <thread>

#include "cli/commands/claim_arguments.h"
#include "cli/commands/supervised_command.h"
#include "cli/connection.h"
#include "client/claims/lease_renewer.h"
#include "core/format.h"
#include "core/hash.h"
#include "core/secret_file.h"
#include "json/claim_json.h"
#include "runtime/retried_call.h"

namespace storylog::cli {
namespace {

constexpr int kStartFailureStatus = 127;
constexpr const char* kExitKind = "exit";
constexpr Duration kRetryDelay = 250ms;
constexpr Duration kRenewalTimeout = 3s;

struct RunArguments {
  ClaimArguments claim{.options = {.lease = 30s}};
  Duration kill_delay = 10s;
  std::vector<std::string> command;
};

// The containers of one host can share its name and a process id.
std::string make_unique_owner() {
  std::array<char, 65> host_name{};
  ::gethostname(host_name.data(), host_name.size() - 1);
  std::random_device random;
  return fmt::format("{}:{}:{:08x}{:08x}", host_name.data(), ::getpid(), random(), random());
}

// Unlike that of a claim call, the kDataLoss of an append can be permanent.
bool is_temporary_append_error(ErrorCode code) { return is_retryable(code) || code == ErrorCode::kQuotaExceeded; }

// Repeats an idempotent call for as long as its error satisfies `is_temporary`. A signal can end that wait.
auto call_until_answered(SupervisedCommand& command, const auto& call,
                         bool (*is_temporary)(ErrorCode) = is_lease_paused_by) {
  for (;; std::this_thread::sleep_for(kRetryDelay)) {
    auto result = call();
    if (result || !is_temporary(result.error().code)) return result;
    command.unblock_signals();
  }
}

ClaimResult take_claim(SupervisedCommand& command, const Story& story, const ClaimArguments& arguments,
                       const std::string& owner, const ClaimOptions& options) {
  ClaimResult first_result = story.claim(arguments.claim_id, owner, options);
  // Another process may have an owner that the user has chosen.
  if (first_result || first_result.error().code != ErrorCode::kOutcomeUnknown || !arguments.owner.empty())
    return first_result;
  ClaimResult claim = call_until_answered(command, [&] { return story.claim(arguments.claim_id, owner, options); });
  if (claim && claim->state == ClaimState::kHeld && claim->owner == owner) claim->won = true;
  return claim;
}

// Three processes need the token, but only one can read it from a pipe.
Result<void> read_piped_token(Credentials& credentials) {
  std::error_code error;
  if (!std::filesystem::is_fifo(credentials.token_file, error)) return {};
  return assign_result(read_secret_file("token_file", std::exchange(credentials.token_file, {})), credentials.token);
}

std::vector<std::string> list_variables(const ClaimArguments& arguments, const ClaimHolder& holder) {
  std::vector<std::string> variables = {
      "STORYLOG_ENDPOINT=" + arguments.connection.endpoint, "STORYLOG_CLAIM_STORY=" + arguments.story,
      "STORYLOG_CLAIM_ID=" + holder.operation_id, "STORYLOG_CLAIM_OWNER=" + holder.owner,
      fmt::format("STORYLOG_CLAIM_GENERATION={}", holder.generation)};
  // The command may change its working directory.
  const auto add_path = [&](std::string_view name, const std::string& path) {
    std::error_code error;
    variables.push_back(
        fmt::format("{}={}", name, path.empty() ? "" : std::filesystem::absolute(path, error).string()));
  };
  const Credentials& credentials = arguments.connection.credentials;
  if (!credentials.ca_file.empty()) add_path("STORYLOG_CA_FILE", credentials.ca_file);
  if (credentials.token.empty() && credentials.token_file.empty() && credentials.certificate_file.empty())
    return variables;
  variables.push_back("STORYLOG_TOKEN=" + (credentials.certificate_file.empty() ? credentials.token : ""));
  add_path("STORYLOG_TOKEN_FILE", credentials.certificate_file.empty() ? credentials.token_file : "");
  add_path("STORYLOG_CERTIFICATE_FILE", credentials.certificate_file);
  add_path("STORYLOG_KEY_FILE", credentials.key_file);
  return variables;
}

JobOptions make_job_options(const RunArguments& arguments, const std::string& owner) {
  const ClaimArguments& claim = arguments.claim;
  return {.arguments = arguments.command,
          .kill_delay = arguments.kill_delay,
          .list_variables =
              [=](uint64_t generation) {
                return list_variables(claim, {claim.claim_id, owner, generation});
              },
          .keep_lease = [=](uint64_t generation) -> Result<KeepAlive> {
            const Result<Client> client = connect_client(claim.connection, claim.options.timeout, false);
            if (!client) return client.error();
            return client->story(claim.story).keep_alive({claim.claim_id, owner, generation}, {});
          }};
}

ClaimResult renew_claim(SupervisedCommand& command, const Story& story, const ClaimHolder& holder) {
  return call_until_answered(command, [&] { return story.update_claim(holder, {.timeout = kRenewalTimeout}); });
}

// kLeaseLost ends `renewals` too, with success if the holder has released or finished the claim.
bool has_holder_ended_claim(const ClaimResult& result, const KeepAlive& renewals) {
  return !result && result.error().code == ErrorCode::kLeaseLost && renewals.wait();
}

ExitStatus record_exit(SupervisedCommand& command, const Story& story, const Claim& claim, const KeepAlive& renewals,
                       const CommandExit& exit, Output& output) {
  const ClaimHolder holder{claim.operation_id, claim.owner, claim.generation, claim.timestamp};
  json::object members{{"id", holder.operation_id},
                       {"owner", holder.owner},
                       {"generation", holder.generation},
                       {"exit_status", exit.status}};
  if (exit.interrupting_signal) members["signal"] = *exit.interrupting_signal;
  const std::string payload = json::serialize(members);
  const ClaimResult renewal = renew_claim(command, story, holder);
  if (has_holder_ended_claim(renewal, renewals)) {  // The command itself has.
    const ClaimListResult claims = story.list_claims(std::vector{holder.operation_id});
    if (claims && claims->front().state == ClaimState::kFinished && claims->front().generation == holder.generation)
      command.detach_remaining_processes();
    const std::string operation_id =
        fmt::format("exit/{:016x}/{}", compute_hash64(holder.operation_id), holder.generation);
    const NewEvent event{.payload = payload, .kind = kExitKind, .run_id = claim.run_id, .operation_id = operation_id};
    const AppendResult appended = call_until_answered(
        command, [&] { return story.append(event); }, is_temporary_append_error);
    return appended ? static_cast<ExitStatus>(exit.status) : report_claim_error(appended.error(), output);
  }
  if (!renewal) return report_claim_error(renewal.error(), output);

  // The leader stores the event with the update, so a replaced owner stores none.
  const ClaimUpdate update{.action = exit.is_success() ? ClaimAction::kFinish : ClaimAction::kRelease,
                           .kind = kExitKind,
                           .event_payload = payload};
  const ClaimResult ended = call_until_answered(command, [&] { return story.update_claim(holder, update); });
  if (ended && exit.is_success()) command.detach_remaining_processes();
  // The next take may have followed a release whose outcome was unknown.
  const bool is_ended = ended || has_holder_ended_claim(ended, renewals);
  return is_ended ? static_cast<ExitStatus>(exit.status) : report_claim_error(ended.error(), output);
}

ExitStatus run_command(const RunArguments& parsed_arguments, Output& output) {
  RunArguments arguments = parsed_arguments;
  const Result<ClaimOptions> options = parse_claim_options(arguments.claim);
  if (!options) return output.report_usage_error(options.error().message);
  if (arguments.kill_delay < 0ns) return output.report_usage_error("--kill-after must not be negative");
  if (const Result<void> read = read_piped_token(arguments.claim.connection.credentials); !read)
    return output.report_error(read.error());
  const std::string owner = arguments.claim.owner.empty() ? make_unique_owner() : arguments.claim.owner;
  SupervisedCommand command;
  if (const Result<void> started = command.start_watchdog(make_job_options(arguments, owner)); !started)
    return output.report_error(started.error());
  const Result<Client> client = connect_client(arguments.claim.connection, options->timeout);
  if (!client) return output.report_error(client.error());
  const Story story = client->story(arguments.claim.story);
  const ClaimResult claim = take_claim(command, story, arguments.claim, owner, *options);
  if (!claim || !claim->won) return report_claim(claim, output);

  const ClaimHolder holder{claim->operation_id, claim->owner, claim->generation, claim->timestamp};
  const auto is_lost = std::make_shared<std::atomic<bool>>(false);
  const KeepAlive renewals = story.keep_alive(holder, [is_lost](const Error&) {
    *is_lost = true;
    SupervisedCommand::request_stop();
  });
  // The reply to the take may be older than the lease, and the renewals must begin before the command can end them.
  if (const ClaimResult renewal = renew_claim(command, story, holder); !renewal)
    return report_claim_error(renewal.error(), output);
  const Result<void> started = command.start_command(holder.generation);
  if (!started) output.report_error(started.error());
  const CommandExit exit = started ? command.wait_for_exit() : CommandExit{kStartFailureStatus};
  if (*is_lost) {
    output.report_error(renewals.wait().error());
    return ExitStatus::kRefused;
  }
  return record_exit(command, story, *claim, renewals, exit, output);
}

void declare_run_command(Command& root) {
  Command& command = root.add_subcommand(
      "run", "Run a command under a claim whose lease is renewed; exits with status 4 if the claim or lease is lost");
  auto& arguments = command.set_action(run_command);
  declare_claim_options(command, arguments.claim);
  command.add_option("--owner", arguments.claim.owner, "The name that later calls see (default: HOST:PID:RANDOM)");
  command.add_option("--kill-after", arguments.kill_delay, "The time from SIGTERM to SIGKILL for the job's processes");
  command.add_required_option("command", arguments.command, "The program and its arguments, after --");
}

const CommandRegistration kRegistration(declare_run_command);

}  // namespace
}  // namespace storylog::cli
