// An LD_PRELOAD library that blocks fsync and fdatasync while the file $STORYLOG_FSYNC_STALL_DIRECTORY/PID exists.
// A blocked call makes that file one byte long, so that a test can wait for the stall to take effect.
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string>

namespace {

int stall_and_sync(long system_call, int descriptor) {
  const std::string path = std::string(std::getenv("STORYLOG_FSYNC_STALL_DIRECTORY")) + "/" + std::to_string(getpid());
  while (truncate(path.c_str(), 1) == 0) usleep(10'000);
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" int fsync(int fd) { return stall_and_sync(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return stall_and_sync(SYS_fdatasync, fildes); }
#pragma GCC visibility pop
