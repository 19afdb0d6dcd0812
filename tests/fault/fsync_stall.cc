// An LD_PRELOAD library that injects disk faults while these files exist in $STORYLOG_FSYNC_STALL_DIRECTORY:
// - PID blocks fsync and fdatasync. A blocked call makes the file one byte long, so that a test can wait for that.
// - PID.slow delays each of these calls.
// - PID.full makes statvfs report less free space than the default node.disk_reserve_bytes.
#include <dlfcn.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdint>
#include <cstdlib>
#include <string>

namespace {

constexpr useconds_t kSlowSyncMicroseconds = 100'000;
constexpr uint64_t kFullDiskAvailableBytes = 400 << 20;

std::string get_control_path(const char* suffix) {
  return std::string(std::getenv("STORYLOG_FSYNC_STALL_DIRECTORY")) + "/" + std::to_string(getpid()) + suffix;
}

int stall_and_sync(long system_call, int descriptor) {
  const std::string path = get_control_path("");
  while (truncate(path.c_str(), 1) == 0) usleep(10'000);
  if (access(get_control_path(".slow").c_str(), F_OK) == 0) usleep(kSlowSyncMicroseconds);
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

#pragma GCC visibility push(default)
extern "C" int fsync(int fd) { return stall_and_sync(SYS_fsync, fd); }
extern "C" int fdatasync(int fildes) { return stall_and_sync(SYS_fdatasync, fildes); }

extern "C" int statvfs(const char* file, struct statvfs* buf) noexcept {
  const int result = reinterpret_cast<decltype(&statvfs)>(dlsym(RTLD_NEXT, "statvfs"))(file, buf);
  if (result == 0 && access(get_control_path(".full").c_str(), F_OK) == 0)
    buf->f_bavail = kFullDiskAvailableBytes / buf->f_frsize;
  return result;
}
#pragma GCC visibility pop
