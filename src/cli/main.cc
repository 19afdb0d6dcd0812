#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

#include "cli/command.h"

namespace {

// Servers and the benchmark hold far more connections than the usual soft limit of 1,024 allows.
void raise_file_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

// Each doubling of the descriptor table blocks a process with several threads for an RCU grace period, about 30 ms.
// A keeper would pay that several times when a split or a failover brings it many clients at once.
void grow_file_descriptor_table() {
  constexpr long kMaxDescriptorCount = 32768;
  const long highest_descriptor = std::min(::sysconf(_SC_OPEN_MAX), kMaxDescriptorCount) - 1;
  ::close(::fcntl(STDIN_FILENO, F_DUPFD, highest_descriptor));
}

// Otherwise a file or socket would get the number of a closed standard stream, and be used in its place.
void open_closed_standard_streams() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(descriptor, F_GETFD) < 0) ::open("/dev/null", O_RDWR);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  open_closed_standard_streams();
  raise_file_descriptor_limit();
  grow_file_descriptor_table();
  return static_cast<int>(storylog::cli::Command::run_program(argument_count, arguments));
}
