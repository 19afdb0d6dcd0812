#include "cli/command.h"
#include "schema/clock_messages.h"
#include "server/blocking_call.h"

namespace storylog::cli {
namespace {

constexpr Duration kCallTimeout = 5s;

struct ClockArguments {
  std::string endpoint;
};

// Tries the coordinators in order, until one is reachable.
Result<AcceptClockJumpReply> accept_clock_jump(const std::string& endpoint) {
  std::vector<Address> addresses;
  if (auto result = parse_value(endpoint, addresses); !result) return result.error();
  Result<AcceptClockJumpReply> reply = make_error(ErrorCode::kInvalidArgument, "--endpoint is empty");
  for (const Address& address : addresses) {
    reply = call_node(address, AcceptClockJumpRequest{}, kCallTimeout);
    if (reply || reply.error().code != ErrorCode::kUnavailable) break;
  }
  return reply;
}

ExitStatus run_accept_jump(const ClockArguments& arguments, Output& output) {
  const Result<AcceptClockJumpReply> reply = accept_clock_jump(arguments.endpoint);
  if (!reply) return output.report_error(reply.error());
  const std::string offset = format_duration(reply->offset);
  output.write_result({{"offset", offset}},
                      reply->offset == 0s ? "There is no jump to accept." : "Accepted a jump of " + offset);
  return ExitStatus::kSuccess;
}

void declare_clock_command(Command& root) {
  Command& command = root.add_subcommand("clock", "Manage the cluster clock")
                         .add_subcommand("accept-jump", "Follow the coordinators' wall clocks after a large jump");
  command.add_endpoint_option(command.set_action(run_accept_jump).endpoint);
}

const CommandRegistration kRegistration(declare_clock_command);

}  // namespace
}  // namespace storylog::cli
