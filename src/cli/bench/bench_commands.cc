// storylog bench, storylog bench merge and storylog bench replay.
#include "bench/cluster/cluster_target.h"
#include "bench/cluster/verified_replay.h"
#include "bench/report.h"
#include "cli/bench/load_arguments.h"
#include "cli/bench/report_output.h"
#include "cli/huge_page_allocator.h"
#include "cli/read_options.h"
#include "client/threaded/credentials.h"
#include "client/threaded/endpoint.h"
#include "runtime/files.h"
#include "runtime/linux/linux_runtime.h"

namespace storylog::cli {
namespace {

struct BenchArguments {
  LoadArguments load;
  ConnectionArguments connection;
};

ExitStatus run_bench(const BenchArguments& arguments, Output& output) {
  const Result<std::vector<Address>> coordinators = parse_endpoint(arguments.connection.endpoint);
  if (!coordinators) return output.report_usage_error(coordinators.error().message);
  const Result<NetworkDecorator> decorator = load_credentials(arguments.connection.credentials);
  if (!decorator) return output.report_error(decorator.error());
  install_huge_page_allocator();
  bench::ClusterTarget target(*coordinators, *decorator);
  return run_load(arguments.load, target, output);
}

struct MergeArguments {
  std::vector<std::string> paths;
  bool prints_timeline = false;
  bool allows_missing = false;
};

ExitStatus run_merge(const MergeArguments& arguments, Output& output) {
  LinuxRuntime runtime;
  std::vector<bench::ProcessResult> results;
  for (const std::string& path : arguments.paths) {
    const Result<std::string> content = read_file(runtime.get_file_system(), path);
    if (!content) return output.report_error(content.error());
    Result<bench::ProcessResult> result = deserialize_versioned<bench::ProcessResult>(*content);
    if (!result)
      return output.report_usage_error(fmt::format("{} is not a result file: {}", path, result.error().message));
    results.push_back(std::move(*result));
  }
  Result<bench::Measurements> total = combine_results(results, arguments.allows_missing);
  if (!total) return output.report_usage_error(total.error().message);
  return write_run_report(results.front().workload, std::move(*total), arguments.prints_timeline, output);
}

struct ReplayArguments {
  std::vector<std::string> sources;
  std::optional<std::string> start;
  std::string end = "now";
  std::optional<std::string> tier;
  ConnectionArguments connection;
};

Result<ReplayOptions> make_replay_options(const ReplayArguments& arguments) {
  ReplayOptions options;
  Result<void> result = parse_time_option("--start", arguments.start, options.start);
  if (result) result = parse_time_option("--end", arguments.end, options.end);
  if (result) result = parse_tier_option(arguments.tier, options.tier);
  if (!result) return result.error();
  return options;
}

// Uses a new session, so that the time to the first event includes connecting and resolving the story.
Result<bench::ReplayOutcome> measure_replay(const std::vector<Address>& coordinators, const NetworkDecorator& decorator,
                                            const std::vector<std::string>& sources, const ReplayOptions& options) {
  LinuxRuntime runtime(decorator);
  Session session(runtime, coordinators);
  std::optional<Result<bench::ReplayOutcome>> outcome;
  bench::VerifiedReplay replay(session, sources, options, [&](Result<bench::ReplayOutcome> result) {
    outcome = std::move(result);
    runtime.stop();
  });
  runtime.run();
  return *outcome;
}

json::object make_replay_figures(const bench::ReplayOutcome& unfiltered, const bench::ReplayOutcome& filtered) {
  using bench::compute_rate_per_second;
  const uint64_t event_count = unfiltered.digest.event_count;
  return {{"event_count", event_count},
          {"digest", fmt::format("{:016x}", unfiltered.digest.hash_sum)},
          {"first_event_us", bench::count_microseconds(unfiltered.first_event_latency)},
          {"events_per_second", compute_rate_per_second(event_count, unfiltered.elapsed_time)},
          {"payload_bytes_per_second", compute_rate_per_second(unfiltered.payload_bytes, unfiltered.elapsed_time)},
          {"filter_match_count", filtered.digest.event_count},
          {"filter_covered_per_second", compute_rate_per_second(event_count, filtered.elapsed_time)}};
}

ExitStatus run_replay(const ReplayArguments& arguments, Output& output) {
  const Result<std::vector<Address>> coordinators = parse_endpoint(arguments.connection.endpoint);
  Result<ReplayOptions> options = coordinators ? make_replay_options(arguments) : coordinators.error();
  if (!options) return output.report_usage_error(options.error().message);
  const Result<NetworkDecorator> decorator = load_credentials(arguments.connection.credentials);
  if (!decorator) return output.report_error(decorator.error());
  const Result<bench::ReplayOutcome> unfiltered =
      measure_replay(*coordinators, *decorator, arguments.sources, *options);
  if (!unfiltered) return output.report_error(unfiltered.error());

  options->start = unfiltered->verdict.start;
  options->end = unfiltered->verdict.end;
  options->filter = bench::make_rare_kind_filter();
  const Result<bench::ReplayOutcome> filtered = measure_replay(*coordinators, *decorator, arguments.sources, *options);
  if (!filtered) return output.report_error(filtered.error());
  if (filtered->digest != unfiltered->rare_digest) {
    return output.report_error(make_error(
        ErrorCode::kDataLoss, "the filtered replay has an unexpected digest: read_count={} expected_count={}",
        filtered->digest.event_count, unfiltered->rare_digest.event_count));
  }
  write_figures(make_replay_figures(*unfiltered, *filtered), output);
  return ExitStatus::kSuccess;
}

void add_cluster_options(Command& command, LoadArguments& arguments) {
  bench::Workload& workload = arguments.workload;
  command.add_option("--chronicle", workload.chronicle, "Chronicle of all stories; a new one by default");
  command.add_option("--ids", arguments.id_kind, "Operation ids: uuid, generated, tagged, untagged, random or mixed");
  command.add_option("--duplicate-share", workload.duplicate_share,
                     "Duplicates of all ages per event with a caller-chosen id");
  command.add_flag("--create-stories", workload.creates_stories,
                   "Create the stories before the load, except the new ones of a ramp");
  command.add_flag("--ramp-existing-stories", workload.ramps_existing_stories,
                   "Writers keep their stories during the ramp");
  command.add_option("--phase", arguments.phases,
                     "SECOND:NAME; also summarize the events due from then until the next phase; repeatable");
  command.add_flag("--unordered", workload.is_unordered, "Writers do not keep the order of a run across shards");
  command.add_option("--append-timeout", workload.append_timeout, "Timeout of each append");
  command.add_option("--hot-rate", workload.hot_ramp.rate,
                     "Add a story that ramps from 0 to this many events per second");
  command.add_option("--hot-start", workload.hot_ramp.start, "Start of that ramp, after the warm-up");
  command.add_option("--hot-ramp-duration", workload.hot_ramp.duration, "Length of that ramp");
  command.add_option("--hot-stop", workload.hot_ramp.stop,
                     "End of the hot story's load, after the warm-up; 0s is never");
  command.add_option("--hot-writers", workload.hot_writer_count, "Additional writers of the hot story");
  command.add_option("--hot-followers", workload.hot_follower_count,
                     "Additional readers of all of its events, one thread each");
  command.add_option("--hot-filtered-followers", workload.hot_filtered_follower_count,
                     "Additional readers of its rarest kind");
  command.add_option("--idle-stories", workload.idle_story_count, "Additional stories without events");
  command.add_option("--followed-idle-stories", workload.followed_idle_story_count, "Follow at most this many of them");
  command.add_option("--story-creation-rate", workload.story_creation_rate, "First appends to new stories per second");
  command.add_option("--replayers", workload.replayer_count, "Readers that replay old ranges and compare digests");
  command.add_option("--restarting-agents", workload.restarting_agent_count,
                     "New clients that start together, and each replay one Zipf story from its start");
  command.add_option("--agent-restart-time", workload.agent_restart_time, "When they start, after the warm-up");
  command.add_option("--claim-agents", workload.claim_agent_count,
                     "Additional clients that renew leases, and list expired claims once a second");
  command.add_option("--claim-stories", workload.claim_story_count, "Stories that have their claims");
  command.add_option("--leases", workload.lease_count, "Leases that they hold together");
  command.add_option("--lease-duration", workload.lease_duration, "Each lease is renewed after a third of it");
  command.add_option("--process-count", workload.process_count, "Processes that share this workload");
  command.add_option("--follower-processes", workload.follower_process_count,
                     "The last processes each run only one follower of the hot story or a busiest story");
  command.add_option("--process-index", arguments.process.process_index, "Index of this process, from 0");
  command.add_option("--start-time", arguments.start_time, "Common start of the warm-up, in cluster time");
  command.add_option("--result-file", arguments.result_path, "Write the input of 'storylog bench merge' here");
}

void declare_bench_commands(Command& root) {
  Command& bench =
      root.add_subcommand("bench", "Load a cluster, verify every answer and report latency and throughput");
  auto& bench_arguments = bench.set_action(run_bench);
  bench.add_connection_options(bench_arguments.connection);
  add_load_options(bench, bench_arguments.load);
  add_cluster_options(bench, bench_arguments.load);

  Command& merge = bench.add_subcommand("merge", "Verify and summarize a run of several processes");
  auto& merge_arguments = merge.set_action(run_merge);
  merge.add_required_option("files", merge_arguments.paths, "The result file of every process");
  merge.add_flag("--allow-missing", merge_arguments.allows_missing,
                 "If results are missing, report a violation and the figures of the others");
  merge.add_flag("--timeline", merge_arguments.prints_timeline, "Also print each second's figures");

  Command& replay = bench.add_subcommand("replay", "Measure one reader on events that the benchmark has written");
  auto& replay_arguments = replay.set_action(run_replay);
  replay.add_required_option("sources", replay_arguments.sources, "CHRONICLE or CHRONICLE/STORY");
  replay.add_option("--start", replay_arguments.start, "Start of the range; the oldest retained time by default");
  replay.add_option("--end", replay_arguments.end, "End of the range");
  replay.add_option("--tier", replay_arguments.tier, "Read only this tier: keeper, merged or archive");
  replay.add_connection_options(replay_arguments.connection);
}

const CommandRegistration kRegistration(declare_bench_commands);

}  // namespace
}  // namespace storylog::cli
