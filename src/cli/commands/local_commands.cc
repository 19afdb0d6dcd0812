#include <boost/algorithm/string/replace.hpp>

#include "cli/command.h"
#include "local/local_cluster.h"

namespace storylog::cli {
namespace {

struct LocalArguments {
  std::string directory;
  local::StartOptions start_options;
  std::string node_name;
  bool keeps_tokens = false;
  bool accepts_unverified_history = false;
};

json::object encode_status(const local::LocalClusterStatus& status) {
  json::array nodes;
  for (const auto& [node, pid, data_directory, zone] : status.nodes) {
    nodes.push_back({{"name", node.name},
                     {"role", node.role},
                     {"pid", pid ? json::value(*pid) : json::value()},
                     {"address", local::make_loopback_address(node.port)},
                     {"data_directory", data_directory}});
    if (!zone.empty()) nodes.back().as_object()["zone"] = zone;
  }
  json::object object{{"endpoint", status.endpoint}, {"http_endpoint", status.http_endpoint}, {"nodes", nodes}};
  if (const auto& credentials = status.admin_credentials) {
    object.insert({{"ca_file", credentials->ca_file}, {"token_file", credentials->token_file}});
  }
  return object;
}

Table make_node_table(const local::LocalClusterStatus& status) {
  Table table = {{"NAME", "ROLE", "PID", "ADDRESS", "DATA DIRECTORY"}};
  for (const auto& [node, pid, data_directory, zone] : status.nodes) {
    table.push_back({node.name, node.role, pid ? std::to_string(*pid) : "stopped",
                     local::make_loopback_address(node.port), data_directory});
    if (!zone.empty()) table.back().push_back(zone);
  }
  if (table.back().size() > table.front().size()) table.front().emplace_back("ZONE");
  return table;
}

std::string quote_for_shell(const std::string& text) { return "'" + boost::replace_all_copy(text, "'", "'\\''") + "'"; }

ExitStatus run_status(const LocalArguments& arguments, Output& output) {
  const Result<local::LocalClusterStatus> status = local::LocalCluster(arguments.directory).get_status();
  if (!status) return output.report_error(status.error());
  if (output.is_json()) {
    output.write_json(encode_status(*status));
  } else {
    output.write_table(make_node_table(*status));
    output.write_line("\nexport STORYLOG_ENDPOINT=" + status->endpoint);
    if (const auto& credentials = status->admin_credentials) {
      output.write_line("export STORYLOG_CA_FILE=" + quote_for_shell(credentials->ca_file));
      output.write_line(fmt::format("export STORYLOG_TOKEN=$(cat {})", quote_for_shell(credentials->token_file)));
    }
  }
  return ExitStatus::kSuccess;
}

ExitStatus run_start(const LocalArguments& arguments, Output& output) {
  const Result<void> result = local::LocalCluster(arguments.directory).start_nodes(arguments.start_options);
  if (result) return run_status(arguments, output);
  const Error& error = result.error();
  return error.code == ErrorCode::kInvalidArgument ? output.report_usage_error(error.message)
                                                   : output.report_error(error);
}

ExitStatus run_restart(const LocalArguments& arguments, Output& output) {
  const Result<void> result = local::LocalCluster(arguments.directory).restart_node(arguments.node_name);
  return result ? run_status(arguments, output) : output.report_error(result.error());
}

ExitStatus run_stop(const LocalArguments& arguments, Output& output) {
  const Result<void> result = local::LocalCluster(arguments.directory).stop_nodes();
  if (!result) return output.report_error(result.error());
  output.write_result({{"stopped", true}}, "Stopped. The data remains in " + arguments.directory);
  return ExitStatus::kSuccess;
}

ExitStatus run_recover(const LocalArguments& arguments, Output& output) {
  const Result<void> result = local::LocalCluster(arguments.directory)
                                  .recover_metadata(arguments.keeps_tokens, arguments.accepts_unverified_history);
  if (!result) return output.report_error(result.error());
  output.write_result({{"finished", true}}, "etcd is recovered. `storylog local start` starts the cluster.");
  return ExitStatus::kSuccess;
}

LocalArguments& set_local_action(Command& command, ExitStatus (*action)(const LocalArguments&, Output&)) {
  LocalArguments& arguments = command.set_action(action);
  command.add_required_option("--directory", arguments.directory, "Directory for the cluster's data and logs");
  return arguments;
}

void declare_local_commands(Command& root) {
  Command& group = root.add_subcommand("local", "Run a cluster of separate processes on this machine");

  Command& start = group.add_subcommand("start", "Create or reuse the cluster, and wait until it accepts appends");
  local::StartOptions& options = set_local_action(start, run_start).start_options;
  start.add_option("--keepers", options.keeper_count, "Number of keepers (default 3)");
  start.add_option("--mergers", options.merger_count, "Number of mergers (default 2)");
  start.add_option("--coordinators", options.coordinator_count, "Number of coordinators (default 1)");
  start.add_option("--etcd-members", options.etcd_member_count, "Number of etcd members (default 1)");
  start.add_option("--zones", options.zone_count, "Number of zones; by default, every role then has a node in each");
  start.add_option("--base-port", options.base_port, "First port; each node uses two (default: free ports from 7400)");
  start.add_flag("--secure", options.is_secure, "Create a cluster that requires TLS and tokens");
  start.add_option("--set", options.assignments, "KEY=VALUE for every node; stored for later starts");
  start.add_option("--unset", options.unset_keys, "KEY of a stored setting to remove");
  start.add_option("--machine", options.machines, "NODE=LABEL: treat nodes with one label as one machine, for tests");

  set_local_action(group.add_subcommand("status", "Print the endpoint and the nodes"), run_status);

  Command& restart = group.add_subcommand("restart", "Start one node again, with this command's environment");
  restart.add_required_option("node", set_local_action(restart, run_restart).node_name, "Name, such as keeper-0");

  set_local_action(group.add_subcommand("stop", "Stop every node and keep the data"), run_stop);

  Command& recover = group.add_subcommand("recover", "Rebuild the empty etcd of a stopped cluster");
  LocalArguments& recover_arguments = set_local_action(recover, run_recover);
  recover.add_flag("--keep-tokens", recover_arguments.keeps_tokens, "As for `storylog recover`");
  recover.add_flag("--unverified-history", recover_arguments.accepts_unverified_history, "As for `storylog recover`");
}

const CommandRegistration kRegistration(declare_local_commands);

}  // namespace
}  // namespace storylog::cli
