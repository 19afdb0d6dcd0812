#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <filesystem>
#include <fstream>
#include <functional>
#include <thread>

#include "client/spool/spool_listing.h"
#include "support/temporary_directory.h"

namespace {

std::optional<off_t> unreadable_offset;
std::function<void()> before_next_unlink;
bool fails_next_sync = false;

}  // namespace

// Replaces the C library's function, so that a test can make one offset of all files unreadable.
extern "C" ssize_t pread(int fd, void* buf, size_t nbytes, off_t offset) {
  if (unreadable_offset >= offset && unreadable_offset < offset + static_cast<off_t>(nbytes)) {
    errno = EIO;
    return -1;
  }
  return ::syscall(SYS_pread64, fd, buf, nbytes, offset);
}

extern "C" int fdatasync(int fildes) {
  if (!std::exchange(fails_next_sync, false)) return static_cast<int>(::syscall(SYS_fdatasync, fildes));
  errno = EIO;
  return -1;
}

extern "C" int unlink(const char* name) noexcept {
  if (before_next_unlink) std::exchange(before_next_unlink, {})();
  return ::unlinkat(AT_FDCWD, name, 0);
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

class SpoolDirectoryTest : public testing::Test {
 protected:
  static constexpr size_t kSegmentEventCount = 4;

  void append_events(size_t event_count) {
    const std::string payload(kSpoolSegmentBytes / kSegmentEventCount, 'x');
    for (size_t index = 0; index < event_count; ++index)
      ASSERT_TRUE(log_.append_event({kUnstamped, "id", "", "", payload}));
  }

  // Records the intact events of `log` as sent, and returns their number.
  size_t send_events(SpoolLog& log) {
    size_t event_count = 0;
    for (int attempt = 0; attempt < 100 && !log.try_remove_files(); ++attempt) {
      const Result<SpoolChunk> chunk = log.read_chunk(log.get_sent_offset());
      if (!chunk) continue;
      event_count += chunk->events.size();
      has_damage_ |= chunk->damaged_bytes > 0;
      log.save_sent_offset(chunk->end_offset);
    }
    return event_count;
  }

  std::shared_ptr<SpoolLog> acquire_ended_log() {
    log_.release_locks();
    const Result<SpoolListing> listing = list_spool(path_, "");
    const std::shared_ptr<SpoolLog> log = (listing ? *listing : SpoolListing()).ended_logs.at(0);
    EXPECT_EQ(*log->try_acquire(), SpoolLog::Acquisition::kAcquired);
    EXPECT_TRUE(log->check_header());
    return log;
  }

  const TemporaryDirectory directory_;
  const std::string path_ = fmt::format("{}/spool", std::string(directory_.get_path()));
  const std::string renamed_path_ = path_ + ".renamed";
  SpoolLog log_{path_, "lab/run", 0};
  bool has_damage_ = false;
};

TEST_F(SpoolDirectoryTest, AWriterFollowsARename) {
  append_events(10);
  std::filesystem::rename(path_, renamed_path_);
  std::filesystem::create_directory(path_);
  EXPECT_EQ(send_events(log_), 10);
  EXPECT_FALSE(has_damage_);
  EXPECT_TRUE(std::filesystem::is_empty(renamed_path_));
}

TEST_F(SpoolDirectoryTest, AppendsAndSyncsContinueDuringATemporaryRename) {
  append_events(1);
  std::filesystem::rename(path_, renamed_path_);
  append_events(9);
  EXPECT_TRUE(log_.sync_files());
  std::filesystem::rename(renamed_path_, path_);
  append_events(5);
  EXPECT_EQ(send_events(*acquire_ended_log()), 15);
  EXPECT_FALSE(has_damage_);
}

TEST_F(SpoolDirectoryTest, TheSenderOfAnEndedLogFollowsARename) {
  append_events(10);
  const std::shared_ptr<SpoolLog> log = acquire_ended_log();
  std::filesystem::rename(path_, renamed_path_);
  EXPECT_EQ(send_events(*log), 10);
  EXPECT_FALSE(has_damage_);
}

TEST_F(SpoolDirectoryTest, AListedLogDoesNotCountAsSentAfterARename) {
  append_events(1);
  log_.release_locks();
  const std::shared_ptr<SpoolLog> log = list_spool(path_, "")->ended_logs.at(0);
  std::filesystem::rename(path_, renamed_path_);
  ASSERT_EQ(*log->try_acquire(), SpoolLog::Acquisition::kAcquired);
  EXPECT_EQ(send_events(*log), 1);
}

TEST_F(SpoolDirectoryTest, AListedLogFollowsARenameIfTheOldPathExistsAgain) {
  append_events(10);
  log_.release_locks();
  const std::shared_ptr<SpoolLog> log = list_spool(path_, "")->ended_logs.at(0);
  const std::shared_ptr<SpoolLog> second_senders_log = list_spool(path_, "")->ended_logs.at(0);
  std::filesystem::rename(path_, renamed_path_);
  std::filesystem::create_directory(path_);
  ASSERT_EQ(*log->try_acquire(), SpoolLog::Acquisition::kAcquired);
  EXPECT_EQ(send_events(*log), 10);
  EXPECT_EQ(*second_senders_log->try_acquire(), SpoolLog::Acquisition::kRemoved);
}

TEST_F(SpoolDirectoryTest, AListedLogDoesNotCountAsSentAfterItsDirectoryWasCreatedAgain) {
  append_events(1);
  log_.release_locks();
  const std::shared_ptr<SpoolLog> log = list_spool(path_, "")->ended_logs.at(0);
  std::filesystem::remove_all(path_);
  std::filesystem::create_directory(path_);
  const Result<SpoolLog::Acquisition> acquisition = log->try_acquire();
  ASSERT_FALSE(acquisition);
  EXPECT_EQ(acquisition.error().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(SpoolDirectoryTest, AListedLogDoesNotCountAsSentIfOnlyItsFilesAreRemoved) {
  append_events(1);
  log_.release_locks();
  const std::shared_ptr<SpoolLog> log = list_spool(path_, "")->ended_logs.at(0);
  for (const auto& entry : std::filesystem::directory_iterator(path_)) std::filesystem::remove(entry);
  EXPECT_FALSE(log->check_segments());
  const Result<SpoolLog::Acquisition> acquisition = log->try_acquire();
  ASSERT_FALSE(acquisition);
  EXPECT_EQ(acquisition.error().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(SpoolDirectoryTest, ARemovedLogWithADamagedHeaderDoesNotCountAsSent) {
  append_events(1);
  log_.release_locks();
  std::filesystem::resize_file(log_.get_header_path(), 10);
  const std::shared_ptr<SpoolLog> log = list_spool(path_, "")->ended_logs.at(0);
  for (const auto& entry : std::filesystem::directory_iterator(path_)) std::filesystem::remove(entry);
  const Result<SpoolLog::Acquisition> acquisition = log->try_acquire();
  ASSERT_FALSE(acquisition);
  EXPECT_EQ(acquisition.error().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(SpoolDirectoryTest, ALogWithADamagedHeaderCountsAsSentOnceAnotherSenderHasFinishedIt) {
  append_events(1);
  log_.release_locks();
  std::filesystem::resize_file(log_.get_header_path(), 10);
  const std::shared_ptr<SpoolLog> log = list_spool(path_, "")->ended_logs.at(0);
  const std::shared_ptr<SpoolLog> second_senders_log = list_spool(path_, "")->ended_logs.at(0);
  ASSERT_EQ(*log->try_acquire(), SpoolLog::Acquisition::kAcquired);
  ASSERT_EQ(send_events(*log), 1);
  EXPECT_EQ(*second_senders_log->try_acquire(), SpoolLog::Acquisition::kRemoved);
}

TEST_F(SpoolDirectoryTest, AListingRemovesADoneFileAfterADay) {
  append_events(1);
  const auto now = std::chrono::file_clock::now();
  std::filesystem::last_write_time(log_.get_header_path(), now - 48h);
  ASSERT_EQ(send_events(*acquire_ended_log()), 1);
  const auto done_path = std::filesystem::path(log_.get_header_path()).replace_extension(kSpoolDoneSuffix);
  EXPECT_TRUE(list_spool(path_, "")->ended_logs.empty());
  ASSERT_TRUE(std::filesystem::exists(done_path));
  std::filesystem::last_write_time(done_path, now - 25h);
  EXPECT_TRUE(list_spool(path_, "lab/run")->ended_logs.empty());
  EXPECT_TRUE(std::filesystem::is_empty(path_));
}

TEST_F(SpoolDirectoryTest, AFailedWriteFailsEachSyncUntilItsEventsAreSent) {
  append_events(1);
  const uint64_t first_end_offset = log_.get_end_offset();
  append_events(1);
  const uint64_t second_end_offset = log_.get_end_offset();
  fails_next_sync = true;
  EXPECT_FALSE(log_.sync_files());
  append_events(1);
  log_.save_sent_offset(first_end_offset);
  const Result<void> synced = log_.sync_files();
  ASSERT_FALSE(synced);
  EXPECT_EQ(synced.error().code, ErrorCode::kDataLoss);
  log_.save_sent_offset(second_end_offset);
  EXPECT_TRUE(log_.sync_files());
}

TEST_F(SpoolDirectoryTest, ZerosAfterTheLastFrameAreNotDamage) {
  append_events(1);
  const std::string base_path = std::filesystem::path(log_.get_header_path()).replace_extension();
  std::filesystem::resize_file(fmt::format("{}.{:016x}.events", base_path, 0), log_.get_end_offset() + 300);
  EXPECT_EQ(send_events(*acquire_ended_log()), 1);
  EXPECT_FALSE(has_damage_);
}

TEST_F(SpoolDirectoryTest, AnExistingFileWithTheNameOfASegmentGetsNoEvent) {
  append_events(kSegmentEventCount);
  const std::string base_path = std::filesystem::path(log_.get_header_path()).replace_extension();
  const std::string foreign_path = path_ + "/foreign";
  std::ofstream(foreign_path).close();
  std::filesystem::create_hard_link(foreign_path, fmt::format("{}.{:016x}.events", base_path, log_.get_end_offset()));
  append_events(1);
  EXPECT_EQ(std::filesystem::file_size(foreign_path), 0);
  EXPECT_EQ(send_events(log_), kSegmentEventCount + 1);
}

TEST_F(SpoolDirectoryTest, OnlyTheAttemptedEventsOfAKilledWriterMayHaveBeenSent) {
  uint64_t attempted_offset = 0;
  for (int index = 0; index < 2; ++index) {
    append_events(1);
    attempted_offset = log_.get_end_offset();
    log_.record_attempt({attempted_offset, Timestamp(5s)});
  }
  append_events(1);
  EXPECT_EQ(acquire_ended_log()->get_attempted_range().end_offset, attempted_offset);
}

// A copy of the header stands for one that has survived a reboot, or that another host reads.
TEST_F(SpoolDirectoryTest, AllEventsMayHaveBeenSentIfTheHeaderCanBeOutdated) {
  append_events(1);
  log_.record_attempt({log_.get_end_offset(), Timestamp(5s)});
  append_events(1);
  std::filesystem::copy_file(log_.get_header_path(), path_ + "/copy");
  std::filesystem::rename(path_ + "/copy", log_.get_header_path());
  const AttemptedRange range = acquire_ended_log()->get_attempted_range();
  EXPECT_EQ(range.end_offset, log_.get_end_offset());
  EXPECT_EQ(range.id_horizon, Timestamp(5s));
}

// Two events are appended, and the first is attempted.
class CachedLimitTest : public SpoolDirectoryTest {
 protected:
  void SetUp() override {
    append_events(1);
    attempted_offset_ = log_.get_end_offset();
    log_.record_attempt({attempted_offset_, Timestamp(5s)});
    append_events(1);
  }

  std::string read_header() {
    std::ifstream file(log_.get_header_path());
    return {std::istreambuf_iterator<char>(file), {}};
  }

  void replace_header_file() {
    std::filesystem::copy_file(log_.get_header_path(), path_ + "/copy");
    std::filesystem::rename(path_ + "/copy", log_.get_header_path());
  }

  uint64_t attempted_offset_ = 0;
};

TEST_F(CachedLimitTest, OutlastsARebootOnceTheEndedLogWasListed) {
  log_.release_locks();
  ASSERT_TRUE(list_spool(path_, ""));
  replace_header_file();
  EXPECT_EQ(acquire_ended_log()->get_attempted_range().end_offset, attempted_offset_);
}

TEST_F(CachedLimitTest, IsVoidInACopyThatReplacesTheRemovedHeader) {
  struct statx status {};
  ASSERT_EQ(::statx(AT_FDCWD, log_.get_header_path().c_str(), 0, STATX_BTIME, &status), 0);
  if ((status.stx_mask & STATX_BTIME) == 0) GTEST_SKIP() << "the file system records no birth time";
  const std::string old_header = read_header();
  log_.record_attempt({log_.get_end_offset(), Timestamp(5s)});
  log_.release_locks();
  std::this_thread::sleep_for(20ms);  // Exceeds the resolution of a birth time.
  std::filesystem::remove(log_.get_header_path());
  std::ofstream(log_.get_header_path()) << old_header;
  EXPECT_EQ(acquire_ended_log()->get_attempted_range().end_offset, log_.get_end_offset());
}

TEST_F(CachedLimitTest, KnownIssueIsVoidInAHeaderThatWasOverwrittenInPlace) {
  const std::string old_header = read_header();
  log_.record_attempt({log_.get_end_offset(), Timestamp(5s)});
  std::ofstream(log_.get_header_path()) << old_header;
  const uint64_t end_offset = acquire_ended_log()->get_attempted_range().end_offset;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(end_offset, log_.get_end_offset()), "end_offset");
}

TEST_F(CachedLimitTest, KnownIssueOutlastsARebootThatPrecedesAnyListing) {
  replace_header_file();
  const uint64_t end_offset = acquire_ended_log()->get_attempted_range().end_offset;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(end_offset, attempted_offset_), "end_offset");
}

TEST_F(SpoolDirectoryTest, AnAttemptLimitLastsUntilAnAttemptExceedsIt) {
  append_events(1);
  const uint64_t attempted_offset = log_.get_end_offset();
  log_.record_attempt({attempted_offset, Timestamp(5s)});
  append_events(2);
  log_.limit_attempts();
  std::shared_ptr<SpoolLog> log = acquire_ended_log();
  EXPECT_EQ(log->get_attempted_range().end_offset, attempted_offset);
  EXPECT_EQ(log->read_chunk(0, attempted_offset)->events.size(), 1);
  log->save_sent_offset(attempted_offset);
  log->record_attempt({attempted_offset + 1, Timestamp(9s)});
  log->release_locks();
  const AttemptedRange range = acquire_ended_log()->get_attempted_range();
  EXPECT_EQ(range.end_offset, attempted_offset + 1);
  EXPECT_EQ(range.id_horizon, Timestamp(9s));
}

TEST_F(SpoolDirectoryTest, NoEventOfAWriterThatIsKilledBeforeItsFirstRequestCountsAsSent) {
  append_events(2);
  EXPECT_EQ(acquire_ended_log()->get_attempted_range().end_offset, 0);
}

TEST_F(SpoolDirectoryTest, OnlyAnAttemptThatAnOutdatedHeaderWouldDenyWaitsForASync) {
  const auto expect_sync = [](SpoolLog& log, Timestamp id_horizon) {
    EXPECT_FALSE(log.record_attempt({log.get_end_offset(), id_horizon}));
    EXPECT_FALSE(log.record_attempt({log.get_end_offset(), id_horizon}));
    log.create_header_sync()();
    EXPECT_TRUE(log.record_attempt({log.get_end_offset(), id_horizon}));
  };
  append_events(1);
  expect_sync(log_, Timestamp(5s));
  append_events(1);
  EXPECT_TRUE(log_.record_attempt({log_.get_end_offset(), Timestamp(9s)}));
  expect_sync(log_, Timestamp(7s));
  log_.limit_attempts();
  append_events(1);
  expect_sync(log_, Timestamp(7s));
  expect_sync(*acquire_ended_log(), Timestamp(7s));
}

TEST_F(SpoolDirectoryTest, AWriterFollowsARenameIfACopyHasTheOldPath) {
  append_events(1);
  std::filesystem::rename(path_, renamed_path_);
  std::filesystem::copy(renamed_path_, path_);
  append_events(9);
  EXPECT_EQ(send_events(log_), 10);
  EXPECT_FALSE(has_damage_);
}

TEST_F(SpoolDirectoryTest, ASentLogHasAnUnknownOutcomeOnlyAfterItsDirectoryIsRemoved) {
  append_events(1);
  log_.release_locks();
  const std::shared_ptr<SpoolLog> log = list_spool(path_, "")->ended_logs.at(0);
  ASSERT_EQ(send_events(*acquire_ended_log()), 1);
  EXPECT_TRUE(log->check_segments());
  EXPECT_EQ(*log->try_acquire(), SpoolLog::Acquisition::kRemoved);
  std::filesystem::remove_all(path_);
  EXPECT_EQ(log->check_segments().error().code, ErrorCode::kOutcomeUnknown);
  EXPECT_EQ(log->try_acquire().error().code, ErrorCode::kOutcomeUnknown);
}

TEST_F(SpoolDirectoryTest, ARenameDuringTheRemovalOfASentSegmentLeavesNoFile) {
  append_events(10);
  before_next_unlink = [this] { std::filesystem::rename(path_, renamed_path_); };
  EXPECT_EQ(send_events(log_), 10);
  EXPECT_TRUE(std::filesystem::is_empty(renamed_path_));
}

TEST_F(SpoolDirectoryTest, AnAppendRestoresRemovedFiles) {
  append_events(1);
  std::filesystem::remove_all(path_);
  append_events(9);
  EXPECT_EQ(send_events(*acquire_ended_log()), 10);
  EXPECT_FALSE(has_damage_);
}

TEST_F(SpoolDirectoryTest, TheRemovalOfSentEventsIsNotDamage) {
  append_events(1);
  log_.save_sent_offset(log_.get_end_offset());
  std::filesystem::remove_all(path_);
  append_events(1);
  EXPECT_EQ(send_events(*acquire_ended_log()), 1);
  EXPECT_FALSE(has_damage_);
}

TEST_F(SpoolDirectoryTest, ASyncRestoresRemovedFilesAndTheirLocks) {
  append_events(2);
  ASSERT_TRUE(log_.sync_files());
  std::filesystem::remove_all(path_);
  ASSERT_TRUE(log_.sync_files());
  EXPECT_EQ(list_spool(path_, "")->running_writer_count, 1);
  EXPECT_EQ(send_events(*acquire_ended_log()), 2);
}

TEST_F(SpoolDirectoryTest, ARemovedClosedSegmentIsDamage) {
  append_events(kSegmentEventCount + 1);
  std::filesystem::remove_all(path_);
  EXPECT_EQ(log_.sync_files().error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(send_events(*acquire_ended_log()), 1);
  EXPECT_TRUE(has_damage_);
}

class SpoolDescriptorTest : public SpoolDirectoryTest {
 protected:
  void SetUp() override { ASSERT_EQ(::getrlimit(RLIMIT_NOFILE, &original_limit_), 0); }
  void TearDown() override { set_descriptor_limit(original_limit_.rlim_cur); }

  void set_descriptor_limit(rlim_t descriptor_count) const {
    const rlimit limit{descriptor_count, original_limit_.rlim_max};
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }

  rlimit original_limit_{};
};

TEST_F(SpoolDescriptorTest, LogsLeaveDescriptorsForConnections) {
  set_descriptor_limit(128);
  std::deque<SpoolLog> logs;
  while (logs.emplace_back(path_, "lab/run", 0).append_event({kUnstamped, "id", "", "", "payload"})) continue;
  std::vector<FileDescriptor> descriptors(12);
  for (FileDescriptor& descriptor : descriptors) descriptor = FileDescriptor(::dup(STDERR_FILENO));
  EXPECT_TRUE(descriptors.back());
}

}  // namespace
}  // namespace storylog::client
