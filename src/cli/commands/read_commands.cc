#include "archive_reader/archive_replay.h"
#include "cli/archive_command.h"
#include "cli/command.h"
#include "cli/commands/read_output.h"
#include "cli/connection.h"
#include "cli/deferred_interrupt.h"
#include "cli/read_options.h"
#include "client/read/scan/event_selector.h"
#include "json/json_forms.h"
#include "runtime/linux/linux_runtime.h"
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
  std::vector<std::string> operation_ids;
};

struct ArchiveReplayArguments : ReplayArguments {
  std::optional<std::string> explicit_end;
  ArchiveArguments archive;
};

using FollowArguments = ReadArguments<FollowOptions>;

void write_progress_mark(const EventBatch& batch, Output& output) {
  if (output.is_json()) return output.write_json(encode_progress_mark(batch));
  for (const std::string& story : batch.skipped_stories) output.write_line("skipped: " + story);
}

ExitStatus write_batches(auto&& reader, bool is_follow, Output& output) {
  BatchFormatter formatter([&reader] { return reader.read_batch(); }, output.is_json());
  while (true) {
    const Result<FormattedBatch> formatted = formatter.take_batch();
    if (!formatted) return output.report_error(formatted.error());
    const EventBatch& batch = formatted->batch;
    // An interrupted follow ends with the cursor for the last event that it wrote.
    const DeferredInterrupt deferred_interrupt;
    write_batch(*formatted, output);
    if (is_follow) write_progress_mark(batch, output);
    output.flush();
    if (batch.verdict) return batch.verdict->complete ? ExitStatus::kSuccess : ExitStatus::kIncomplete;
  }
}

template <typename Options>
Result<EventSource> open_sources(const ReadArguments<Options>& arguments) {
  const Result<Client> client =
      connect_client(arguments.connection, std::min(arguments.options.timeout, kDefaultTimeout));
  if (!client) return client.error();
  return client->stories(arguments.sources);
}

Result<ReplayOptions> parse_replay_options(const ReplayArguments& arguments) {
  ReplayOptions options = arguments.options;
  for (const Result<void>& parsed :
       {parse_time_option("--start", arguments.start, options.start),
        parse_time_option("--end", arguments.end, options.end), parse_tier_option(arguments.tier, options.tier)}) {
    if (!parsed) return parsed.error();
  }
  if (!arguments.operation_ids.empty()) options.operation_ids = arguments.operation_ids;
  if (const Result<EventSelection> selection = make_selection(options); !selection) return selection.error();
  return options;
}

ExitStatus run_replay(const ReplayArguments& arguments, Output& output) {
  const Result<ReplayOptions> options = parse_replay_options(arguments);
  if (!options) return output.report_usage_error(options.error().message);
  const Result<EventSource> source = open_sources(arguments);
  return source ? write_batches(source->scan(*options), false, output) : output.report_error(source.error());
}

ExitStatus run_archive_replay(const ArchiveReplayArguments& arguments, Output& output) {
  const Result<ReplayOptions> options = parse_replay_options(arguments);
  if (!options) return output.report_usage_error(options.error().message);
  std::optional<TimeBound> end;
  if (auto parsed = parse_time_option("--end", arguments.explicit_end, end); !parsed)
    return output.report_usage_error(parsed.error().message);
  LinuxRuntime runtime;
  const Result<std::unique_ptr<ObjectStore>> store = open_archive(arguments.archive, runtime);
  if (!store) return report_archive_error(store.error(), output);
  const auto scan = start_archive_replay(**store, arguments.sources, *options, end, runtime.get_wall_time(),
                                         arguments.archive.accepts_unverified_history);
  return scan ? write_batches(**scan, false, output) : output.report_error(scan.error());
}

ExitStatus run_follow(const FollowArguments& arguments, Output& output) {
  FollowOptions options = arguments.options;
  if (arguments.start && options.cursor) return output.report_usage_error("--start and --cursor exclude each other");
  if (const Result<void> parsed = parse_time_option("--start", arguments.start, options.start); !parsed) {
    return output.report_usage_error(parsed.error().message);
  }
  const Result<EventSource> source = open_sources(arguments);
  if (!source) return output.report_error(source.error());
  return write_batches(source->follow(std::move(options)), true, output);
}

template <typename Options>
void add_selection_options(Command& command, ReadArguments<Options>& arguments) {
  add_source_options(command, arguments.sources, arguments.start, arguments.options);
  command.add_option("--field", arguments.options.fields,
                     "Reduce JSON payloads to this member, such as eval.loss; repeatable");
}

void add_query_options(Command& command, ReplayArguments& arguments) {
  command.add_option("--last", arguments.options.last, "Only the last this many events");
  command.add_flag("--latest", arguments.options.latest, "Only the last event of each story, run and kind");
  command.add_option("--operation-id", arguments.operation_ids, "Only the event with this id; repeatable");
}

template <typename Options>
void add_read_options(Command& command, ReadArguments<Options>& arguments) {
  add_selection_options(command, arguments);
  add_timeout_option(command, arguments.options.timeout);
  command.add_connection_options(arguments.connection);
}

void declare_read_commands(Command& root) {
  Command& replay = root.add_subcommand("replay", "Print the events of a time range, and whether it is complete");
  auto& replay_arguments = replay.set_action(run_replay);
  add_read_options(replay, replay_arguments);
  add_query_options(replay, replay_arguments);
  add_range_options(replay, replay_arguments.end, replay_arguments.tier, replay_arguments.options);

  Command& archive_replay = add_archive_command(root, "replay", "Print the archived events of a time range");
  auto& archive_arguments = archive_replay.set_action(run_archive_replay);
  add_selection_options(archive_replay, archive_arguments);
  add_query_options(archive_replay, archive_arguments);
  archive_replay.add_option(
      "--end", archive_arguments.explicit_end,
      "The exclusive end, in the same forms as --start (default: as far as the stories are archived)");
  add_archive_options(archive_replay, archive_arguments.archive);
  add_unverified_history_flag(archive_replay, archive_arguments.archive.accepts_unverified_history);
  archive_replay.add_option("--backup", archive_arguments.archive.backup_name,
                            "Read this backup, or `latest`, from backup.* instead of the archive");

  Command& follow = root.add_subcommand("follow", "Print events as they become final, until interrupted");
  auto& follow_arguments = follow.set_action(run_follow);
  add_read_options(follow, follow_arguments);
  follow.add_option("--cursor", follow_arguments.options.cursor, "Resume at the cursor of a progress mark");
}

const CommandRegistration kRegistration(declare_read_commands);

}  // namespace
}  // namespace storylog::cli
