#include "cli/command.h"
#include "cli/connection.h"
#include "client/threaded/spool_registry.h"

namespace storylog::cli {
namespace {

struct SpoolFlushArguments {
  ConnectionArguments connection;
  std::optional<std::string> directory;
  SpoolFlushOptions options;
};

ExitStatus run_spool_flush(const SpoolFlushArguments& arguments, Output& output) {
  const std::string directory = client::select_spool_directory(arguments.directory);
  if (directory.empty()) return output.report_usage_error("spool flush needs --directory or STORYLOG_SPOOL_DIRECTORY");
  const Result<Client> client =
      connect_client(arguments.connection, arguments.options.timeout, /*requires_reply=*/false);
  if (!client) return output.report_error(client.error());
  const Result<SpoolFlushReport> report = client->flush_spool(directory, arguments.options);
  if (!report) return output.report_error(report.error());
  ExitStatus status = ExitStatus::kSuccess;
  for (const Error& error : report->errors) status = std::max(status, output.report_error(error));
  output.write_result(
      {{"stored_count", report->stored_count},
       {"duplicate_count", report->duplicate_count},
       {"refused_count", report->refused_count},
       {"running_writer_count", report->running_writer_count}},
      fmt::format("{} events stored, {} already stored, {} refused; {} running writers skipped", report->stored_count,
                  report->duplicate_count, report->refused_count, report->running_writer_count));
  return status;
}

void declare_spool_command(Command& root) {
  Command& command = root.add_subcommand("spool", "Manage the events that writers keep on disk during an outage")
                         .add_subcommand("flush", "Send the events that ended writers have left in a spool");
  auto& arguments = command.set_action(run_spool_flush);
  command.add_option("--directory", arguments.directory, "The spool (default: STORYLOG_SPOOL_DIRECTORY)");
  command.add_option("--timeout", arguments.options.timeout, "How long to retry without progress");
  command.add_flag("--force", arguments.options.force,
                   "Also send events whose story was deleted or belongs to another cluster");
  command.add_connection_options(arguments.connection);
}

const CommandRegistration kRegistration(declare_spool_command);

}  // namespace
}  // namespace storylog::cli
