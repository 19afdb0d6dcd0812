#pragma once

#include <sys/types.h>

#include <array>
#include <map>
#include <set>
#include <vector>

namespace storylog::cli {

// Makes the kernel send SIGKILL to some process groups once this process and its watchdog have both died.
//
// Each group has a pipe whose ends signal it when the other end closes. This process holds both ends, and sends them
// to the watchdog, whose copy of this object holds them too. Not thread-safe.
class GroupKillPipes {
 public:
  GroupKillPipes() = default;
  GroupKillPipes(const GroupKillPipes&) = delete;
  GroupKillPipes& operator=(const GroupKillPipes&) = delete;
  ~GroupKillPipes();

  // Required before the watchdog is forked. On failure, it returns false and sets errno.
  bool create_socket();
  // Replaces the groups. It omits those above a limit, and leaves those without a free descriptor to the next call.
  void set_groups(const std::set<pid_t>& group_ids);

  // For the watchdog, which must call receive_pipes when this socket is readable. The kernel counts unread descriptors
  // per user, and above RLIMIT_NOFILE no program of that user can send one.
  int get_receiving_socket() const { return sockets_[1]; }
  void receive_pipes();

 private:
  using Pipe = std::array<int, 2>;

  bool try_add_pipe(pid_t group_id);
  bool try_share_pipes() const;

  std::array<int, 2> sockets_{-1, -1};
  std::map<pid_t, Pipe> pipes_;
  std::vector<int> received_descriptors_;  // Only in the watchdog.
};

}  // namespace storylog::cli
