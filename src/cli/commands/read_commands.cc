#include "cli/command.h"
#include "cli/commands/read_output.h"
#include "cli/connection.h"
#include "cli/deferred_interrupt.h"
#include "cli/read_options.h"
#include "json/json_forms.h"
#include "storylog/client.h"

namespace storylog::cli {
namespace {

template <typename Options>
struct ReadArguments {
  ConnectionArguments connection;
  std::vector<std::string> sources;
  std::optional<std::string> start;
  Options options;
};

struct ReplayArguments : ReadArguments<ReplayOptions> {
  std::string end = "now";
  std::optional<std::string> tier;
};

using FollowArguments = ReadArguments<FollowOptions>;

ExitStatus write_batches(const Reader& reader, bool writes_progress_marks, Output& output) {
  while (true) {
    const Result<EventBatch> batch = reader.read_batch();
    if (!batch) return output.report_error(batch.error());
    // An interrupted follow ends with the cursor for the last event that it wrote.
    const DeferredInterrupt deferred_interrupt;
    write_batch(*batch, output);
    if (writes_progress_marks) output.write_json(encode_progress_mark(*batch));
    output.flush();
    if (batch->verdict) return batch->verdict->complete ? ExitStatus::kSuccess : ExitStatus::kIncomplete;
  }
}

template <typename Options>
Result<EventSource> open_sources(const ReadArguments<Options>& arguments) {
  const Result<Client> client =
      connect_client(arguments.connection, std::min(arguments.options.timeout, kDefaultTimeout));
  if (!client) return client.error();
  return client->stories(arguments.sources);
}

ExitStatus run_replay(const ReplayArguments& arguments, Output& output) {
  ReplayOptions options = arguments.options;
  for (const Result<void>& parsed :
       {parse_time_option("--start", arguments.start, options.start),
        parse_time_option("--end", arguments.end, options.end), parse_tier_option(arguments.tier, options.tier)}) {
    if (!parsed) return output.report_usage_error(parsed.error().message);
  }
  const Result<EventSource> source = open_sources(arguments);
  return source ? write_batches(source->scan(std::move(options)), false, output) : output.report_error(source.error());
}

ExitStatus run_follow(const FollowArguments& arguments, Output& output) {
  FollowOptions options = arguments.options;
  if (arguments.start && options.cursor) return output.report_usage_error("--start and --cursor exclude each other");
  if (const Result<void> parsed = parse_time_option("--start", arguments.start, options.start); !parsed) {
    return output.report_usage_error(parsed.error().message);
  }
  const Result<EventSource> source = open_sources(arguments);
  if (!source) return output.report_error(source.error());
  return write_batches(source->follow(std::move(options)), output.is_json(), output);
}

template <typename Options>
void add_read_options(Command& command, ReadArguments<Options>& arguments) {
  Options& options = arguments.options;
  command.add_required_option("sources", arguments.sources, "CHRONICLE/STORY, or CHRONICLE for all of its stories");
  command.add_option("--start", arguments.start,
                     "RFC 3339, integer nanoseconds, now or now-5m; the default is the oldest retained time");
  command.add_option("--kind", options.filter.kinds, "Only events of this kind; repeatable");
  command.add_option("--run-id", options.filter.run_ids, "Only events of this run; repeatable");
  command.add_flag("--skip-expired", options.skip_expired, "Omit expired and deleted parts instead of failing");
  command.add_option("--timeout", options.timeout, "Fail if no node with the needed data answers for this long");
  command.add_connection_options(arguments.connection);
}

void declare_read_commands(Command& root) {
  Command& replay = root.add_subcommand("replay", "Print the events of a time range, and whether it is complete");
  auto& replay_arguments = replay.set_action(run_replay);
  add_read_options(replay, replay_arguments);
  replay.add_option("--end", replay_arguments.end, "The exclusive end, in the same forms as --start");
  replay.add_option("--wait", replay_arguments.options.wait,
                    "Wait for the range to close, if it is due within this time");
  replay.add_option("--tier", replay_arguments.tier, "Read only from keeper, merged or archive");

  Command& follow = root.add_subcommand("follow", "Print events as they become final, until interrupted");
  auto& follow_arguments = follow.set_action(run_follow);
  add_read_options(follow, follow_arguments);
  follow.add_option("--cursor", follow_arguments.options.cursor, "Resume at the cursor of a progress mark");
}

const CommandRegistration kRegistration(declare_read_commands);

}  // namespace
}  // namespace storylog::cli
