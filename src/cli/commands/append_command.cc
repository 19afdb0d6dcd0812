#include <condition_variable>
#include <future>
#include <thread>

#include "cli/command.h"
#include "cli/commands/append_file.h"
#include "cli/commands/append_results.h"
#include "cli/connection.h"
#include "cli/deferred_interrupt.h"
#include "client/threaded/spool_registry.h"
#include "core/names.h"

namespace storylog::cli {
namespace {

struct AppendArguments {
  ConnectionArguments connection;
  std::string story;
  std::optional<std::string> payload;
  std::optional<std::string> file;
  bool is_raw = false;
  RawFieldPaths raw_paths;
  std::string kind;
  std::string run_id;
  std::optional<std::string> operation_id;
  std::optional<std::string> timestamp;
  std::optional<std::string> occurred_at;
  Duration timeout = kDefaultTimeout;
  bool is_unordered = false;
  std::optional<std::string> spool_directory;
  uint64_t max_spool_bytes = WriterOptions().max_spool_bytes;
  std::optional<std::string> claim_id;
  std::optional<std::string> owner;
  std::optional<uint64_t> generation;
};

// "now" selects the default, which is a keeper stamp or the time of the append call. Other relative times refer to this
// host's clock.
Result<std::optional<Timestamp>> parse_event_timestamp(const std::optional<std::string>& text) {
  const Result<TimeBound> bound = parse_time_bound(text.value_or("now"));
  if (!bound) return bound.error();
  const Now* now = std::get_if<Now>(&*bound);
  if (now == nullptr) return std::get<Timestamp>(*bound);
  if (now->offset == Duration::zero()) return std::nullopt;
  return std::chrono::system_clock::now() + now->offset;
}

// Fails the appends that are still pending 2 s after a signal, so that each gets its result before the process ends.
void cancel_appends_after_interrupt(const std::stop_token& stop_token, const Client& client) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  const auto wait_for_stop = [&](Duration timeout) {
    std::condition_variable_any().wait_for(lock, stop_token, timeout, [] { return false; });
  };
  while (!stop_token.stop_requested() && !DeferredInterrupt::is_pending()) wait_for_stop(std::chrono::milliseconds(50));
  wait_for_stop(std::chrono::seconds(2));
  client.begin_close(Duration::zero(), [] {});
}

AppendResult append_through_writer(const Writer& writer, const NewEvent& event) {
  const auto result = std::make_shared<std::promise<AppendResult>>();
  std::future<AppendResult> future = result->get_future();
  writer.append(event, [result](AppendResult value) { result->set_value(std::move(value)); });
  writer.notify_when_flushed([] {});
  return future.get();
}

ExitStatus run_append(const AppendArguments& arguments, Output& output) {
  if (arguments.payload.has_value() == arguments.file.has_value()) {
    return output.report_usage_error("append needs either a payload or --file, but not both");
  }
  if (arguments.file && (arguments.operation_id || arguments.timestamp || arguments.occurred_at)) {
    return output.report_usage_error(
        "with --file, set operation_id, timestamp and occurred_at in each line, not as options");
  }
  if (arguments.is_raw && !arguments.file) return output.report_usage_error("--raw needs --file");
  if (!arguments.is_raw && arguments.raw_paths != RawFieldPaths()) {
    return output.report_usage_error(
        "--kind-field, --run-id-field, --operation-id-field and --occurred-at-field need --raw");
  }
  std::optional<ClaimHolder> claim;
  if (arguments.claim_id && arguments.owner && arguments.generation) {
    claim = {*arguments.claim_id, *arguments.owner, *arguments.generation};
  } else if (arguments.claim_id || arguments.owner || arguments.generation) {
    return output.report_usage_error("--claim, --owner and --generation must be set together");
  }
  const Result<std::optional<Timestamp>> timestamp = parse_event_timestamp(arguments.timestamp);
  if (!timestamp) return output.report_usage_error("--timestamp: " + timestamp.error().message);
  const Result<std::optional<Timestamp>> occurred_at = parse_event_timestamp(arguments.occurred_at);
  if (!occurred_at) return output.report_usage_error("--occurred-at: " + occurred_at.error().message);
  if (const Result<void> valid = validate_story_path(arguments.story); !valid)
    return output.report_error(valid.error());

  const bool has_spool = !client::select_spool_directory(arguments.spool_directory).empty();
  const Result<Client> client = connect_client(arguments.connection, arguments.timeout, /*requires_reply=*/!has_spool);
  if (!client) return output.report_error(client.error());
  const Story story = client->story(arguments.story);
  const DeferredInterrupt deferred_interrupt;
  const std::jthread canceller(cancel_appends_after_interrupt, *client);
  const Writer writer = story.writer({.is_ordered = !arguments.is_unordered,
                                      .timeout = arguments.timeout,
                                      .spool_directory = arguments.spool_directory,
                                      .max_spool_bytes = arguments.max_spool_bytes,
                                      .claim = claim});
  if (const Result<void> opened = writer.check_spool(); !opened) return output.report_error(opened.error());
  ExitStatus status = ExitStatus::kSuccess;
  if (arguments.file) {
    FileAppend request{*arguments.file, arguments.story,         arguments.kind,   arguments.run_id,
                       has_spool,       !arguments.is_unordered, arguments.timeout};
    if (arguments.is_raw) request.raw_paths = arguments.raw_paths;
    status = append_file(request, writer, output);
  } else {
    const NewEvent event{.payload = *arguments.payload,
                         .kind = arguments.kind,
                         .run_id = arguments.run_id,
                         .operation_id = arguments.operation_id,
                         .timestamp = *timestamp,
                         .occurred_at = *occurred_at};
    const AppendResult result =
        has_spool || claim ? append_through_writer(writer, event) : story.append(event, arguments.timeout);
    status = write_append_result(result, std::nullopt, has_spool, output);
  }
  // Refused credentials leave the events in the spool, but are not an outage.
  FlushResult sent = writer.take_failures();
  output.flush();
  // An event that was reported as spooled may still be refused, and closing syncs the others.
  if (sent) sent = client->close();
  if (!sent) status = std::max(status, output.report_error(sent.error()));
  output.flush();
  return status;
}

void declare_append_command(Command& root) {
  Command& command = root.add_subcommand("append", "Append events to a story, creating it if needed");
  auto& arguments = command.set_action(run_append);
  command.add_required_option("story", arguments.story, "CHRONICLE/STORY");
  command.add_option("payload", arguments.payload, "The payload of one event");
  command.add_option("--file", arguments.file, "JSON Lines with one event per line; - reads standard input");
  command.add_flag("--raw", arguments.is_raw, "With --file, each line is a payload, as other tools write them");
  command.add_option("--kind-field", arguments.raw_paths.kind, "With --raw, the member that has the kind");
  command.add_option("--run-id-field", arguments.raw_paths.run_id, "With --raw, the member that has the run id");
  command.add_option("--operation-id-field", arguments.raw_paths.operation_id,
                     "With --raw, the member that has the operation id");
  command.add_option("--occurred-at-field", arguments.raw_paths.occurred_at,
                     "With --raw, the member that has the time at which the event happened");
  command.add_option("--kind", arguments.kind, "The event's kind; with --file, the default kind");
  command.add_option("--run-id", arguments.run_id, "The event's run id; with --file, the default run id");
  command.add_option("--operation-id", arguments.operation_id, "Makes a retry safe; generated if omitted");
  command.add_option("--timestamp", arguments.timestamp,
                     "A time inside the acceptance window, instead of a keeper stamp");
  command.add_option("--occurred-at", arguments.occurred_at, "When the event happened (default: now)");
  command.add_option("--timeout", arguments.timeout, "How long to retry each event");
  command.add_flag("--unordered", arguments.is_unordered,
                   "With --file, let the events of one run be stored in any order");
  command.add_option("--spool-directory", arguments.spool_directory,
                     "Keeps the events there during an outage (default: STORYLOG_SPOOL_DIRECTORY)");
  command.add_option("--max-spool-bytes", arguments.max_spool_bytes, "Limit of the story's unsent events in the spool");
  command.add_option("--claim", arguments.claim_id, "Store no event after another call has won the claim with this id");
  command.add_option("--owner", arguments.owner, "The owner that won --claim");
  command.add_option("--generation", arguments.generation, "The generation that the owner won");
  command.add_connection_options(arguments.connection);
}

const CommandRegistration kRegistration(declare_append_command);

}  // namespace
}  // namespace storylog::cli
