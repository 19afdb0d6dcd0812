#include "cli/command.h"
#include "cli/huge_page_allocator.h"
#include "core/names.h"
#include "server/boot_id.h"
#include "server/configuration.h"
#include "server/configuration_check.h"
#include "server/interface_mtu.h"
#include "server/server.h"

namespace storylog::cli {
namespace {

struct ServerArguments {
  std::optional<std::string> role;
  std::optional<std::string> config_path;
  std::vector<std::string> assignments;
  bool is_insecure = false;
  bool should_check = false;
  bool should_list_settings = false;
};

// Prints defaults only, because a configured value may be a secret.
ExitStatus list_settings(Output& output) {
  ServerOptions defaults;
  for (const Setting& setting : defaults.list_settings()) {
    const std::string value = format_setting_value(setting);
    if (output.is_json()) {
      output.write_json(
          {{"key", setting.key}, {"default", value}, {"range", setting.range}, {"description", setting.description}});
    } else {
      const std::string range = setting.range.empty() ? "" : fmt::format(" ({})", setting.range);
      output.write_line(fmt::format("{}={}{}\n    {}", setting.key, value, range, setting.description));
    }
  }
  return ExitStatus::kSuccess;
}

Result<ServerOptions> resolve_options(const ServerArguments& arguments) {
  Result<ServerOptions> options = load_server_options(arguments.config_path, arguments.assignments);
  if (!options) return options;
  const std::string role_name = arguments.role.value_or(options->role_name);
  if (role_name.empty()) return Error{ErrorCode::kInvalidArgument, "--role is required, unless node.role is set"};
  const Result<NodeRole> role = parse_role(role_name);
  if (!role) return role.error();
  if (auto valid = validate_name("node.name", options->node.name); !valid) return valid.error();
  if (options->node.data_directory.empty()) return Error{ErrorCode::kInvalidArgument, "node.data_directory is not set"};
  const Result<std::string> boot_id = read_boot_id();
  if (!boot_id && options->node.machine.empty() && !options->node.is_single_machine) return boot_id.error();
  if (boot_id) options->node.boot_id = *boot_id;
  NodeOptions& node = options->node;
  node.keeper.replication.mtu_bytes =
      find_largest_mtu(node.advertise_address.empty() ? node.listen_address : node.advertise_address);
  node.role = *role;
  options->is_insecure = arguments.is_insecure;
  return options;
}

ExitStatus report_check(const ServerOptions& options, Output& output) {
  if (auto valid = check_configuration(options); !valid) return output.report_usage_error(valid.error().message);
  output.write_result({{"node", options.node.name}, {"valid", true}},
                      fmt::format("The configuration of {} is valid.", options.node.name));
  return ExitStatus::kSuccess;
}

// An invalid configuration has the usage status, after which the systemd unit does not restart the node.
ExitStatus run_server_command(const ServerArguments& arguments, Output& output) {
  if (arguments.should_list_settings) return list_settings(output);
  const Result<ServerOptions> options = resolve_options(arguments);
  if (!options) return output.report_usage_error(options.error().message);
  if (arguments.should_check) return report_check(*options, output);
  install_huge_page_allocator();
  if (options->node.role == NodeRole::kCoordinator) start_releasing_free_memory();
  const Result<void> result = run_server(*options);
  if (result) return ExitStatus::kSuccess;
  const Error& error = result.error();
  return error.code == ErrorCode::kInvalidArgument ? output.report_usage_error(error.message)
                                                   : output.report_error(error);
}

void declare_server_command(Command& root) {
  Command& command = root.add_subcommand("server", "Run one node until SIGTERM");
  auto& arguments = command.set_action(run_server_command);
  command.add_option("--role", arguments.role, "keeper, merger or coordinator (default: the setting node.role)");
  command.add_option("--config", arguments.config_path, "TOML file with settings");
  command.add_option("--set", arguments.assignments, "KEY=VALUE; overrides the file");
  command.add_flag("--insecure", arguments.is_insecure, "Allow plaintext beyond loopback: to clients, S3 and etcd");
  command.add_flag("--check", arguments.should_check, "Validate the configuration for this version, and exit");
  command.add_flag("--list-settings", arguments.should_list_settings, "Print every setting with its default, and exit");
}

const CommandRegistration kRegistration(declare_server_command);

}  // namespace
}  // namespace storylog::cli
