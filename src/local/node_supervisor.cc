#include "local/node_supervisor.h"

#include <algorithm>
#include <deque>
#include <fstream>
#include <thread>

#include "core/format.h"
#include "core/units.h"
#include "local/node_commands.h"
#include "runtime/linux/linux_file_system.h"

namespace storylog::local {
namespace {

constexpr Duration kReadinessTimeout = 60s;
constexpr Duration kReadinessPollInterval = 20ms;
// A keeper that cannot hand over its work stops after 1.5 s. If it is killed first, its directory cannot be moved.
constexpr Duration kMinServerGracePeriod = 10s;
constexpr size_t kQuotedLogLineCount = 3;

std::string read_log_tail(const std::string& path) {
  std::ifstream stream(path);
  std::deque<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    lines.push_back(line);
    if (lines.size() > kQuotedLogLineCount) lines.pop_front();
  }
  return fmt::format("{}", fmt::join(lines, " | "));
}

}  // namespace

DetachedProcess NodeSupervisor::get_process(const LocalNode& node) const {
  return DetachedProcess(directory_ / "run" / (node.name + ".pid"));
}

Result<void> NodeSupervisor::launch_nodes(const ClusterDefinition& definition,
                                          const std::vector<LocalNode>& nodes) const {
  for (const char* name : {"run", "logs"}) {
    if (auto result = LinuxFileSystem().create_directories(directory_ / name); !result) return result;
  }
  for (const LocalNode& node : nodes) {
    auto result = get_process(node).start_process(make_node_command(directory_, definition, node), get_log_path(node));
    if (!result) return result;
  }
  return {};
}

Result<void> NodeSupervisor::wait_until_ready(const std::vector<LocalNode>& nodes,
                                              const std::function<Result<void>()>& check_readiness) const {
  const auto deadline = std::chrono::steady_clock::now() + kReadinessTimeout;
  while (true) {
    const Result<void> readiness = check_readiness();
    for (const LocalNode& node : nodes) {
      if (get_process(node).find_pid()) continue;
      return make_error(ErrorCode::kUnavailable, "{} exited; {} ends with: {}", node.name, get_log_path(node),
                        read_log_tail(get_log_path(node)));
    }
    if (readiness || readiness.error().code == ErrorCode::kDataLoss) return readiness;
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "not ready after {}: {}; the logs are in {}", kReadinessTimeout,
                        readiness.error().message, (directory_ / "logs").string());
    }
    std::this_thread::sleep_for(kReadinessPollInterval);
  }
}

// Servers stop first, because they use etcd to hand over their work.
Result<void> NodeSupervisor::stop_nodes(const std::vector<LocalNode>& nodes, Duration grace_period) const {
  std::vector<DetachedProcess> servers;
  std::vector<DetachedProcess> etcd_members;
  for (const LocalNode& node : nodes) (node.role == kEtcdRole ? etcd_members : servers).push_back(get_process(node));
  const Result<void> server_result = stop_processes(servers, std::max(grace_period, kMinServerGracePeriod));
  const Result<void> etcd_result = stop_processes(etcd_members, grace_period);
  return server_result ? etcd_result : server_result;
}

std::string NodeSupervisor::get_log_path(const LocalNode& node) const {
  return directory_ / "logs" / (node.name + ".log");
}

}  // namespace storylog::local
