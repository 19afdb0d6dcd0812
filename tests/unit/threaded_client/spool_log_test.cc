#include <gtest/gtest.h>
#include <sys/resource.h>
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

TEST(SpoolLogTest, LockLinksExcludeOtherSenders) {
  constexpr size_t kLogCount = 200;
  const TemporaryDirectory directory;
  for (size_t index = 0; index < kLogCount; ++index)
    ASSERT_TRUE(SpoolLog(directory.get_path(), "lab/run", 0).append_event({kUnstamped, "id"}));
  const SpoolListing listing = *list_spool(directory.get_path(), "");
  const SpoolListing other_listing = *list_spool(directory.get_path(), "");
  ASSERT_EQ(listing.ended_logs.size(), kLogCount);
  const auto pool = std::make_shared<LockLinkPool>();
  const auto expect_acquisitions = [&](const SpoolListing& logs, SpoolLog::Acquisition expected) {
    for (const auto& log : logs.ended_logs) {
      log->set_link_pool(pool);
      const Result<SpoolLog::Acquisition> acquisition = log->try_acquire();
      EXPECT_TRUE(acquisition && *acquisition == expected);
    }
  };
  rlimit original_limit{};
  ::getrlimit(RLIMIT_NOFILE, &original_limit);
  const rlimit low_limit{kLogCount / 2, original_limit.rlim_max};
  ::setrlimit(RLIMIT_NOFILE, &low_limit);

  expect_acquisitions(listing, SpoolLog::Acquisition::kAcquired);
  expect_acquisitions(other_listing, SpoolLog::Acquisition::kBusy);
  for (const auto& log : listing.ended_logs) log->release_locks();
  expect_acquisitions(other_listing, SpoolLog::Acquisition::kAcquired);
  ::setrlimit(RLIMIT_NOFILE, &original_limit);
}

}  // namespace
}  // namespace storylog::client
