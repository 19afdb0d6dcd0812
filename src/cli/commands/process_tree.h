#pragma once

#include <sys/types.h>

#include <chrono>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "storylog/result.h"
#include "storylog/timestamp.h"

namespace storylog::cli {

// Signals the descendants of this process, whatever their process groups and sessions. It finds them in /proc, and
// makes this process adopt their orphans, which the caller must reap. Not thread-safe.
class ProcessTree {
 public:
  // The current children and their descendants are no members, and `protected_group` is never signalled as a whole.
  static Result<ProcessTree> create_tree(Duration kill_delay, pid_t protected_group);

  // Spares a child that blocks all signals from SIGSTOP and SIGKILL. Its descendants remain members.
  void set_watchdog(pid_t process_id) { watchdog_id_ = process_id; }
  // From now on, only the descendants in `group_id` are members.
  void restrict_to_group(pid_t group_id) { member_group_ = group_id; }
  // `signal` is one that can be caught. Also continues the stopped members, because they would not handle it.
  void send_signal(int signal);
  // Signals the members of `group_id`, except the parents that it would kill, such as `timeout` or a shell. If that
  // leaves none, it signals the other members that have a handler.
  void send_user_signal(int signal, pid_t group_id) const;
  void stop_members() const;
  // Sends SIGTERM unless that was sent within the kill delay, and starts that delay. Later calls do nothing.
  void begin_termination();
  void skip_kill_delay() { kill_delay_ = {}; }
  bool is_terminating() const { return termination_time_.has_value(); }
  // Sends SIGKILL if the kill delay has elapsed. It must be repeated, because a member may fork meanwhile.
  void kill_overdue_members() const;
  // Omits the protected group.
  std::set<pid_t> list_groups() const;
  bool is_empty() const { return list_members().empty(); }

 private:
  using Clock = std::chrono::steady_clock;

  struct Member {
    pid_t process_id;
    pid_t group_id;
    pid_t name;  // In /proc.
    bool has_children;
  };

  ProcessTree(Duration kill_delay, pid_t protected_group)
      : kill_delay_(kill_delay), protected_group_(protected_group) {}

  // Parents come first, so that a supervisor gets a signal before it sees its children exit.
  std::vector<Member> list_members() const;

  Duration kill_delay_;
  pid_t protected_group_;
  pid_t watchdog_id_ = 0;
  std::optional<pid_t> member_group_;
  std::set<pid_t> foreign_children_;  // By their names in /proc.
  std::optional<Clock::time_point> sigterm_time_;
  std::optional<Clock::time_point> termination_time_;
};

// Returns the fields of /proc/PROCESS/stat from the third on, or none if the process does not exist.
std::vector<std::string> read_process_fields(const std::string& process);

}  // namespace storylog::cli
