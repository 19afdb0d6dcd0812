#include <fcntl.h>
#include <sys/resource.h>
#include <unistd.h>

#include "cli/command.h"

namespace {

// Servers and the benchmark hold far more connections than the usual soft limit of 1,024 allows.
void raise_file_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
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
  return static_cast<int>(storylog::cli::Command::run_program(argument_count, arguments));
}
