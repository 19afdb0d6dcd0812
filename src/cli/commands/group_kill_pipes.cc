#include "cli/commands/group_kill_pipes.h"

#include <fcntl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <utility>
#include <vector>

namespace storylog::cli {
namespace {

constexpr size_t kMaxGroupCount = 126;  // A message holds 253 descriptors.

void disarm_and_close(const std::array<int, 2>& pipe) {
  for (const int descriptor : pipe) ::fcntl(descriptor, F_SETFL, 0);
  for (const int descriptor : pipe) ::close(descriptor);
}

}  // namespace

GroupKillPipes::~GroupKillPipes() {
  for (const auto& [group_id, pipe] : pipes_) {
    for (const int descriptor : pipe) ::close(descriptor);
  }
  for (const int socket : sockets_) {
    if (socket >= 0) ::close(socket);
  }
}

bool GroupKillPipes::create_socket() {
  return ::socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0, sockets_.data()) == 0;
}

void GroupKillPipes::set_groups(const std::set<pid_t>& group_ids) {
  std::erase_if(pipes_, [&](const auto& entry) {
    if (group_ids.contains(entry.first)) return false;
    disarm_and_close(entry.second);
    return true;
  });
  std::vector<pid_t> added_ids;
  for (const pid_t group_id : group_ids) {
    if (!pipes_.contains(group_id) && try_add_pipe(group_id)) added_ids.push_back(group_id);
  }
  if (added_ids.empty()) return;
  // The death of this process alone must not kill a group, so a pipe is armed only once it is shared.
  if (!try_share_pipes()) {
    for (const pid_t group_id : added_ids) disarm_and_close(pipes_.extract(group_id).mapped());
    return;
  }
  for (const pid_t group_id : added_ids) {
    for (const int descriptor : pipes_.at(group_id)) {
      ::fcntl(descriptor, F_SETOWN, -group_id);
      ::fcntl(descriptor, F_SETSIG, SIGKILL);
      ::fcntl(descriptor, F_SETFL, O_ASYNC);
    }
  }
}

void GroupKillPipes::receive_pipes() {
  char byte = 0;
  while (::recv(sockets_[1], &byte, 1, MSG_PEEK) == 1) {
    // Each message has all armed pipes. Closing the previous descriptors first keeps their count below the sender's.
    for (const int descriptor : std::exchange(received_descriptors_, {})) ::close(descriptor);
    alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxGroupCount * sizeof(Pipe))> control{};
    iovec content{&byte, 1};
    msghdr message{
        .msg_iov = &content, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
    if (::recvmsg(sockets_[1], &message, MSG_CMSG_CLOEXEC) != 1) return;
    cmsghdr header{};
    std::memcpy(&header, control.data(), sizeof(header));
    if (header.cmsg_len <= CMSG_LEN(0)) continue;
    received_descriptors_.resize((header.cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(received_descriptors_.data(), &control[CMSG_LEN(0)], received_descriptors_.size() * sizeof(int));
  }
}

bool GroupKillPipes::try_add_pipe(pid_t group_id) {
  Pipe pipe{};
  if (pipes_.size() == kMaxGroupCount || ::pipe2(pipe.data(), O_CLOEXEC) != 0) return false;
  pipes_.emplace(group_id, pipe);
  return true;
}

bool GroupKillPipes::try_share_pipes() const {
  std::vector<Pipe> pipes;
  pipes.reserve(pipes_.size());
  for (const auto& [group_id, pipe] : pipes_) pipes.push_back(pipe);
  const size_t size_bytes = pipes.size() * sizeof(Pipe);
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxGroupCount * sizeof(Pipe))> control{};
  const cmsghdr header{.cmsg_len = CMSG_LEN(size_bytes), .cmsg_level = SOL_SOCKET, .cmsg_type = SCM_RIGHTS};
  std::memcpy(control.data(), &header, sizeof(header));
  std::memcpy(&control[CMSG_LEN(0)], pipes.data(), size_bytes);
  char byte = 0;
  iovec content{&byte, 1};
  const msghdr message{
      .msg_iov = &content, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = CMSG_SPACE(size_bytes)};
  return ::sendmsg(sockets_[0], &message, MSG_NOSIGNAL) == 1;
}

}  // namespace storylog::cli
