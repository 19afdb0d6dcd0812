#include <sys/resource.h>

#include "cli/command.h"

namespace {

// Servers and the benchmark hold far more connections than the usual soft limit of 1,024 allows.
void raise_file_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argument_count, char** arguments) {
  raise_file_descriptor_limit();
  return static_cast<int>(storylog::cli::Command::run_program(argument_count, arguments));
}
