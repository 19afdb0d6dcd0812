#include "cli/admin_command.h"

namespace storylog::cli {
namespace {

struct ReopenArguments : AdminArguments {
  uint64_t partition = 0;
};

Result<void> reopen_partition(const Admin& admin, const ReopenArguments& arguments, Output& output) {
  const Result<std::vector<uint64_t>> blocking = admin.reopen_partition(arguments.partition);
  if (!blocking) return blocking.error();
  write_object(output, {{"partition", arguments.partition},
                        {"state", blocking->empty() ? "open" : "reopening"},
                        {"partitions_to_reopen", json::array(blocking->begin(), blocking->end())}});
  return {};
}

void declare_partition_commands(Command& root) {
  Command& partition = root.add_subcommand("partition", "Reopen a partition that has lost data");
  Command& reopen = partition.add_subcommand("reopen", "Go on without the lost entries, whose range stays DATA_LOSS");
  reopen.add_required_option("partition", set_admin_action(reopen, reopen_partition).partition,
                             "The number that `storylog status` names");
}

const CommandRegistration kRegistration(declare_partition_commands);

}  // namespace
}  // namespace storylog::cli
