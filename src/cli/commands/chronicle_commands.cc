#include "cli/admin_command.h"

namespace storylog::cli {
namespace {

Result<void> list_chronicles(const Admin& admin, const AdminArguments& /*arguments*/, Output& output) {
  return write_pages(output, [&](const std::string& token) { return admin.list_chronicles(token); });
}

Result<void> delete_chronicle(const Admin& admin, const AdminArguments& arguments, Output& output) {
  const Result<uint64_t> story_count = admin.delete_chronicle(arguments.name);
  if (!story_count) return story_count.error();
  write_object(output, {{"chronicle", arguments.name}, {"deleted_story_count", *story_count}});
  return {};
}

void declare_chronicle_commands(Command& root) {
  Command& chronicle = root.add_subcommand("chronicle", "List and delete chronicles");
  set_admin_action(chronicle.add_subcommand("list", "List the chronicles that have stories"), list_chronicles);
  Command& deletion = chronicle.add_subcommand("delete", "Delete all stories of a chronicle");
  deletion.add_required_option("chronicle", set_admin_action(deletion, delete_chronicle).name, "The chronicle's name");
}

const CommandRegistration kRegistration(declare_chronicle_commands);

}  // namespace
}  // namespace storylog::cli
