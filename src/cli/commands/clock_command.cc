#include "cli/command.h"
#include "client/threaded/credentials.h"
#include "schema/clock_messages.h"
#include "server/blocking_call.h"

namespace storylog::cli {
namespace {

constexpr Duration kCallTimeout = 5s;

struct ClockArguments {
  ConnectionArguments connection;
};

// Tries the coordinators in order, until one is reachable.
Result<AcceptClockJumpReply> accept_clock_jump(const ConnectionArguments& connection) {
  const Result<NetworkDecorator> decorator = load_credentials(connection.credentials);
  if (!decorator) return decorator.error();
  std::vector<Address> addresses;
  if (auto result = parse_value(connection.endpoint, addresses); !result) return result.error();
  Result<AcceptClockJumpReply> reply = make_error(ErrorCode::kInvalidArgument, "--endpoint is empty");
  for (const Address& address : addresses) {
    reply = call_node(*decorator, address, AcceptClockJumpRequest{}, kCallTimeout);
    if (reply || reply.error().code != ErrorCode::kUnavailable) break;
  }
  return reply;
}

ExitStatus run_accept_jump(const ClockArguments& arguments, Output& output) {
  const Result<AcceptClockJumpReply> reply = accept_clock_jump(arguments.connection);
  if (!reply) return output.report_error(reply.error());
  const std::string offset = format_duration(reply->offset);
  output.write_result({{"offset", offset}},
                      reply->offset == 0s ? "There is no jump to accept." : "Accepted a jump of " + offset);
  return ExitStatus::kSuccess;
}

void declare_clock_command(Command& root) {
  Command& command = root.add_subcommand("clock", "Manage the cluster clock")
                         .add_subcommand("accept-jump", "Follow the coordinators' wall clocks after a large jump");
  command.add_connection_options(command.set_action(run_accept_jump).connection);
}

const CommandRegistration kRegistration(declare_clock_command);

}  // namespace
}  // namespace storylog::cli
