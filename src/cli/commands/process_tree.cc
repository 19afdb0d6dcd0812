#include "cli/commands/process_tree.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iterator>
#include <map>
#include <sstream>

#include "core/format.h"

namespace storylog::cli {
namespace {

constexpr size_t kParentField = 1;
constexpr size_t kGroupField = 2;

std::string read_process_file(const std::string& process, std::string_view name) {
  std::ostringstream content;
  content << std::ifstream(fmt::format("/proc/{}/{}", process, name)).rdbuf();
  return content.str();
}

pid_t parse_id(const std::string& text) { return static_cast<pid_t>(std::strtol(text.c_str(), nullptr, 10)); }

// Returns the ids of a line such as NSpid, from the namespace of /proc to that of the process.
std::vector<pid_t> parse_namespace_ids(const std::string& status, std::string_view name) {
  const size_t start = status.find(fmt::format("\n{}:", name));
  if (start == std::string::npos) return {};
  std::istringstream line(status.substr(start + name.size() + 2));
  return {std::istream_iterator<pid_t>(line), {}};
}

// /proc may be that of an outer PID namespace, in which each process has another id.
size_t get_namespace_depth() {
  return std::max<size_t>(parse_namespace_ids(read_process_file("self", "status"), "NSpid").size(), 1) - 1;
}

bool handles_signal(pid_t name, int signal) {
  const std::string status = read_process_file(std::to_string(name), "status");
  return std::ranges::any_of(std::array<std::string_view, 2>{"\nSigCgt:", "\nSigBlk:"}, [&](std::string_view label) {
    const size_t start = status.find(label);
    return start != std::string::npos &&
           (std::strtoull(&status[start + label.size()], nullptr, 16) >> (signal - 1)) % 2 == 1;
  });
}

pid_t get_own_name() { return parse_id(read_process_file("self", "stat")); }

// Maps the name of each parent in /proc to the names and groups of its children.
std::multimap<pid_t, std::pair<pid_t, pid_t>> list_processes() {
  std::multimap<pid_t, std::pair<pid_t, pid_t>> processes;
  siginfo_t child{};
  if (::waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) != 0 && errno == ECHILD) return processes;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (parse_id(name) <= 0) continue;
    const std::vector<std::string> fields = read_process_fields(name);
    if (fields.size() > kGroupField)
      processes.emplace(parse_id(fields[kParentField]), std::pair(parse_id(name), parse_id(fields[kGroupField])));
  }
  return processes;
}

}  // namespace

std::vector<std::string> read_process_fields(const std::string& process) {
  const std::string line = read_process_file(process, "stat");
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  return {std::istream_iterator<std::string>(fields), {}};
}

Result<ProcessTree> ProcessTree::create_tree(Duration kill_delay, pid_t protected_group) {
  if (get_own_name() <= 0 || ::prctl(PR_SET_CHILD_SUBREAPER, 1) != 0)
    return Error{ErrorCode::kInvalidArgument, "cannot track a command's processes without /proc and a child subreaper"};
  ProcessTree tree(kill_delay, protected_group);
  const auto processes = list_processes();
  for (auto [child, end] = processes.equal_range(get_own_name()); child != end; ++child)
    tree.foreign_children_.insert(child->second.first);
  return tree;
}

std::vector<ProcessTree::Member> ProcessTree::list_members() const {
  auto processes = list_processes();
  const size_t depth = get_namespace_depth();
  const pid_t own_name = get_own_name();
  std::vector<Member> members;
  std::vector parents = {own_name};
  if (depth == 0 && watchdog_id_ > 0) parents.push_back(watchdog_id_);  // The mount option hidepid hides it.
  while (!parents.empty()) {
    const auto child = processes.extract(parents.back());
    if (!child) {
      parents.pop_back();
      continue;
    }
    const auto [name, group] = child.mapped();
    if (child.key() == own_name && foreign_children_.contains(name)) continue;
    Member member{name, group, name, processes.contains(name)};
    if (depth > 0) {
      const std::string status = read_process_file(std::to_string(name), "status");
      const std::vector<pid_t> process_ids = parse_namespace_ids(status, "NSpid");
      const std::vector<pid_t> group_ids = parse_namespace_ids(status, "NSpgid");
      if (std::min(process_ids.size(), group_ids.size()) <= depth) continue;
      member.process_id = process_ids[depth];
      member.group_id = group_ids[depth];
    }
    parents.push_back(name);
    if (member_group_ && member.group_id != *member_group_) continue;
    if (member.process_id > 0 && member.process_id != watchdog_id_) members.push_back(member);
  }
  return members;
}

std::set<pid_t> ProcessTree::list_groups() const {
  std::set<pid_t> group_ids;
  for (const Member& member : list_members()) {
    if (member.group_id > 1 && member.group_id != protected_group_) group_ids.insert(member.group_id);
  }
  return group_ids;
}

void ProcessTree::send_signal(int signal) {
  // A group's signal also reaches the processes that were forked since the listing.
  std::vector<pid_t> targets;
  std::set<pid_t> known_targets;
  for (const Member& member : list_members()) {
    const pid_t target =
        member.group_id > 1 && member.group_id != protected_group_ ? -member.group_id : member.process_id;
    if (known_targets.insert(target).second) targets.push_back(target);
  }
  for (const pid_t target : targets) ::kill(target, signal);
  if (signal == SIGTERM) sigterm_time_ = Clock::now();
  if (signal == SIGCONT) return;
  for (const pid_t target : targets) ::kill(target, SIGCONT);
}

void ProcessTree::send_user_signal(int signal, pid_t group_id) const {
  bool is_delivered = false;
  std::vector<pid_t> other_handlers;
  for (const Member& member : list_members()) {
    const bool is_handled = handles_signal(member.name, signal);
    if (member.group_id != group_id) {
      if (is_handled) other_handlers.push_back(member.process_id);
    } else if (is_handled || !member.has_children) {
      is_delivered |= ::kill(member.process_id, signal) == 0;
    }
  }
  if (is_delivered) return;
  for (const pid_t process_id : other_handlers) ::kill(process_id, signal);
}

void ProcessTree::stop_members() const {
  std::set<pid_t> stopped_ids;
  for (bool has_new_member = true; std::exchange(has_new_member, false);) {
    for (const Member& member : list_members()) {
      if (stopped_ids.insert(member.process_id).second) has_new_member |= ::kill(member.process_id, SIGSTOP) == 0;
    }
  }
}

void ProcessTree::begin_termination() {
  if (termination_time_) return;
  // A second SIGTERM could interrupt the handler of the first.
  if (!sigterm_time_ || Clock::now() - *sigterm_time_ >= kill_delay_) send_signal(SIGTERM);
  termination_time_ = Clock::now();
}

void ProcessTree::kill_overdue_members() const {
  if (!termination_time_ || Clock::now() - *termination_time_ < kill_delay_) return;
  for (const Member& member : list_members()) ::kill(member.process_id, SIGKILL);
  if (watchdog_id_ > 0) ::kill(watchdog_id_, SIGCONT);  // It may have been stopped with the command's group.
}

}  // namespace storylog::cli
