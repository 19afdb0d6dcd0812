#include <gtest/gtest.h>
#include <sys/syscall.h>

#include "client/spool/spool_listing.h"
#include "support/temporary_directory.h"

namespace {

std::optional<off_t> unreadable_offset;

}  // namespace

// Replaces the C library's function, so that a test can make one offset of all files unreadable.
extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  if (unreadable_offset >= offset && unreadable_offset < offset + static_cast<off_t>(nbytes)) {
    errno = EIO;
    return -1;
  }
  return ::syscall(SYS_pread64, fd, buf, nbytes, offset);
}

namespace storylog::client {
namespace {

TEST(SpoolLogTest, AnUnreadablePageDamagesOnlyItsEvents) {
  constexpr size_t kEventCount = 100;
  const TemporaryDirectory directory;
  {
    SpoolLog log(directory.get_path(), "lab/run", 0);
    for (size_t index = 0; index < kEventCount; ++index)
      ASSERT_TRUE(log.append_event({kUnstamped, "id", "", "", std::string(1000, 'x')}));
  }
  const std::shared_ptr<SpoolLog> log = list_spool(directory.get_path(), "")->ended_logs.at(0);
  ASSERT_EQ(*log->try_acquire(), SpoolLog::Acquisition::kAcquired);

  unreadable_offset = 50'000;
  Result<SpoolChunk> chunk = log->read_chunk(0);
  EXPECT_FALSE(chunk) << "the first error may be transient";
  for (int attempt = 0; !chunk && attempt < 100; ++attempt) chunk = log->read_chunk(0);
  unreadable_offset.reset();

  ASSERT_TRUE(chunk);
  EXPECT_GE(chunk->damaged_bytes, 4 * kKiB);
  EXPECT_GE(chunk->events.size(), kEventCount - 5);
  EXPECT_EQ(chunk->events.back().end_offset, log->get_end_offset());
}

}  // namespace
}  // namespace storylog::client
