#include <filesystem>
#include <thread>

#include "cli/command.h"
#include "cli/connection.h"
#include "client/threaded/spool_registry.h"
#include "client/threaded/spool_watcher.h"

namespace storylog::cli {
namespace {

constexpr Duration kWatchInterval = std::chrono::seconds(1);

struct SpoolFlushArguments {
  ConnectionArguments connection;
  std::optional<std::string> directory;
  SpoolFlushOptions options;
  bool is_watching = false;
};

void write_report(const SpoolFlushReport& report, Output& output) {
  output.write_result(
      {{"stored_count", report.stored_count},
       {"duplicate_count", report.duplicate_count},
       {"refused_count", report.refused_count},
       {"running_writer_count", report.running_writer_count}},
      fmt::format("{} events stored, {} already stored, {} refused; {} running writers skipped", report.stored_count,
                  report.duplicate_count, report.refused_count, report.running_writer_count));
}

// Ends only by a signal, which is safe at any time. It prints an error once for as long as that error lasts.
[[noreturn]] void watch_spool(const Client& client, const std::string& directory, const SpoolFlushOptions& options,
                              Output& output) {
  for (client::SpoolWatcher watcher(client, directory, options);; std::this_thread::sleep_for(kWatchInterval)) {
    // The first writer creates the directory.
    if (std::error_code error; !std::filesystem::exists(directory, error) && !error) continue;
    const SpoolFlushReport report = watcher.poll_directory();
    for (const Error& error : report.errors) output.report_error(error);
    if (report.stored_count + report.duplicate_count + report.refused_count > 0) write_report(report, output);
    output.flush();
  }
}

ExitStatus run_spool_flush(const SpoolFlushArguments& arguments, Output& output) {
  const std::string directory = client::select_spool_directory(arguments.directory);
  if (directory.empty()) return output.report_usage_error("spool flush needs --directory or STORYLOG_SPOOL_DIRECTORY");
  const Result<Client> client =
      connect_client(arguments.connection, arguments.options.timeout, /*requires_reply=*/false);
  if (!client) return output.report_error(client.error());
  if (arguments.is_watching) watch_spool(*client, directory, arguments.options, output);
  const Result<SpoolFlushReport> report = client->flush_spool(directory, arguments.options);
  if (!report) return output.report_error(report.error());
  ExitStatus status = ExitStatus::kSuccess;
  for (const Error& error : report->errors) status = std::max(status, output.report_error(error));
  write_report(*report, output);
  return status;
}

void declare_spool_command(Command& root) {
  Command& command = root.add_subcommand("spool", "Manage the events that writers keep on disk during an outage")
                         .add_subcommand("flush", "Send the events that ended writers have left in a spool");
  auto& arguments = command.set_action(run_spool_flush);
  command.add_option("--directory", arguments.directory, "The spool (default: STORYLOG_SPOOL_DIRECTORY)");
  command.add_option("--timeout", arguments.options.timeout, "How long to retry without progress");
  command.add_flag("--force", arguments.options.force,
                   "Also send events of a deleted story, of another cluster, or of a copy older than the retention");
  command.add_flag("--watch", arguments.is_watching, "Keep running, and send the events of each writer that ends");
  command.add_connection_options(arguments.connection);
}

const CommandRegistration kRegistration(declare_spool_command);

}  // namespace
}  // namespace storylog::cli
