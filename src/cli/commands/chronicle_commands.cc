#include "cli/admin_command.h"

namespace storylog::cli {
namespace {

struct QuotaArguments : AdminArguments {
  QuotaSettings settings;
};

Result<void> describe_chronicle(const Admin& admin, const AdminArguments& arguments, Output& output) {
  return write_value(output, admin.describe_chronicle(arguments.name));
}

Result<void> set_quota(const Admin& admin, const QuotaArguments& arguments, Output& output) {
  return write_value(output, admin.set_quota(arguments.name, arguments.settings));
}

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
  Command& chronicle = root.add_subcommand("chronicle", "List, describe and delete chronicles, and set their quotas");
  set_admin_action(chronicle.add_subcommand("list", "List the chronicles that have stories"), list_chronicles);
  Command& description = chronicle.add_subcommand("describe", "Show a chronicle's usage and quota");
  description.add_required_option("chronicle", set_admin_action(description, describe_chronicle).name,
                                  "The chronicle's name");
  Command& quota =
      chronicle.add_subcommand("set-quota", "Change a chronicle's quota; omitted limits keep their values");
  QuotaArguments& arguments = set_admin_action(quota, set_quota);
  quota.add_required_option("chronicle", arguments.name, "The chronicle's name");
  quota.add_option("--events-per-second", arguments.settings.events_per_second,
                   "The rate to which writers are slowed down");
  quota.add_option("--stored-bytes", arguments.settings.stored_bytes,
                   "The uncompressed size, such as 50TB, at which new events are refused");
  quota.add_option("--story-count", arguments.settings.story_count,
                   "The number of stories at which new ones are refused");
  Command& deletion = chronicle.add_subcommand("delete", "Delete all stories of a chronicle");
  deletion.add_required_option("chronicle", set_admin_action(deletion, delete_chronicle).name, "The chronicle's name");
}

const CommandRegistration kRegistration(declare_chronicle_commands);

}  // namespace
}  // namespace storylog::cli
