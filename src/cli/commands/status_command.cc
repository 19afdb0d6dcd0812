#include "cli/admin_command.h"

namespace storylog::cli {
namespace {

Result<void> show_status(const Admin& admin, const AdminArguments& /*arguments*/, Output& output) {
  return write_value(output, admin.get_status());
}

void declare_status_command(Command& root) {
  set_admin_action(root.add_subcommand("status", "Show the cluster's health"), show_status);
}

const CommandRegistration kRegistration(declare_status_command);

}  // namespace
}  // namespace storylog::cli
