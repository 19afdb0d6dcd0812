#include "cli/admin_command.h"

namespace storylog::cli {
namespace {

Result<void> show_upgrade_status(const Admin& admin, const AdminArguments& /*arguments*/, Output& output) {
  return write_value(output, admin.get_upgrade_status());
}

Result<void> finalize_upgrade(const Admin& admin, const AdminArguments& /*arguments*/, Output& output) {
  return write_value(output, admin.finalize_upgrade());
}

void declare_upgrade_commands(Command& root) {
  Command& upgrade = root.add_subcommand("upgrade", "Inspect and finalize an upgrade of the nodes");
  set_admin_action(upgrade.add_subcommand("status", "Show the versions of the cluster, its nodes and its clients"),
                   show_upgrade_status);
  set_admin_action(upgrade.add_subcommand("finalize", "Enable the new release's features, which rules out a rollback"),
                   finalize_upgrade);
}

const CommandRegistration kRegistration(declare_upgrade_commands);

}  // namespace
}  // namespace storylog::cli
