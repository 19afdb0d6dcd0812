// Kills the senders of a spool at random times, with and without a power loss.
#include <gmock/gmock.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <fstream>

#include "client/spool/backlog_sender.h"
#include "client/spool/spool_io.h"
#include "client/spool/spool_listing.h"
#include "support/temporary_directory.h"
#include "unit/client_writer/fake_cluster.h"

namespace {
thread_local std::vector<std::string>* synced_paths = nullptr;
}  // namespace

// Replaces the C library's function in this program, because the spool does not use the simulated file system.
extern "C" int fsync(int fd) {
  if (synced_paths != nullptr)
    synced_paths->push_back(std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", fd)));
  return static_cast<int>(::syscall(SYS_fsync, fd));
}

namespace storylog::client {
namespace {

constexpr const char* kStoryPath = "lab/run";

// As the sync pool, it records what a power loss would leave of the header.
class SpoolFaultRun final : FakeCluster, SpoolObserver, WorkerPool {
 public:
  SpoolFaultRun(uint64_t seed, std::optional<Duration> story_retention) : FakeCluster(seed) {
    retention = story_retention;
    loses_reply = [this](const AppendRequest&) { return draw_below(4) == 0; };
    reject_request = [this](const AppendRequest&) {
      request_event_index_ = 0;
      return std::optional<Rejection>();
    };
    defers_event = [this](const EventView& event) {
      check_retry_horizon(event, requests.back());
      return false;
    };
  }

  void run_writer() {
    SpoolLog log(directory_.get_path(), kStoryPath, 0);
    LogSender sender(session_, *this, log, *this);
    for (size_t burst_count = 1 + draw_below(4); burst_count > 0; --burst_count) {
      for (size_t count = 1 + draw_below(100); count > 0; --count)
        ASSERT_TRUE(log.append_event({kUnstamped, std::to_string(event_count_++), "", "", std::string(1000, 'x')}));
      header_path_ = log.get_header_path();
      if (!synced_header_) synced_header_ = draw_below(2) == 0 ? "" : read_header();
      if (draw_below(3) == 0) log.limit_attempts();
      if (draw_below(3) == 0) synced_header_ = read_header();  // The kernel writes it back.
      sender.send_events();
      simulator.run_for(std::chrono::microseconds(draw_below(6000)));
    }
  }

  // Returns whether the spool is sent.
  bool run_next_sender(Duration max_duration) {
    simulator.run_for(1s);
    if (draw_below(2) == 0) lose_power();
    const BacklogSender sender(session_, *this, list_spool(directory_.get_path(), "")->ended_logs, false, *this);
    simulator.run_for(Duration(draw_below(max_duration.count())));
    return !std::filesystem::exists(header_path_);
  }

  void expect_all_events_in_order() const {
    ASSERT_EQ(events.size(), event_count_);
    for (size_t index = 0; index < event_count_; ++index) ASSERT_EQ(events[index].operation_id, std::to_string(index));
  }

  size_t get_retry_count() const { return retry_count_; }

 private:
  uint64_t draw_below(uint64_t limit) { return session_.get_runtime().generate_random() % limit; }
  std::string read_header() const { return *read_file_start(header_path_, kKiB); }

  // A new inode stands for the reboot. The old one keeps a name, so that its number is not reused.
  void lose_power() {
    std::filesystem::rename(header_path_, fmt::format("{}/{}", std::string(directory_.get_path()), ++boot_count_));
    std::ofstream(header_path_) << synced_header_.value();
    // This unsynced file would show the new inode to be a copy.
    if (retention) std::filesystem::remove(std::filesystem::path(header_path_).replace_extension(kSpoolOriginSuffix));
  }

  // Without that horizon, the event would be stored again if a retention had dropped its id.
  void check_retry_horizon(const EventView& event, const AppendRequest& request) {
    const auto horizon = request.retry_horizons.find(request_event_index_++);
    const size_t index = std::stoul(std::string(event.operation_id));
    if (storing_writers_.try_emplace(index, request.writer).first->second == request.writer) return;
    ++retry_count_;
    ASSERT_NE(horizon, request.retry_horizons.end()) << "index=" << index;
    EXPECT_LE(horizon->second, events.at(index).timestamp);
  }

  void submit_job(Task job, Task on_complete) override {
    const auto sync_header = [this, job = std::move(job), on_complete = std::move(on_complete)] {
      if (std::filesystem::exists(header_path_)) synced_header_ = read_header();
      job();
      on_complete();
    };
    // The job holds the log's lock, so it ends before the next sender starts.
    session_.schedule_task(std::chrono::microseconds(draw_below(3000)), sync_header);
  }

  void handle_result(const SpoolLog&, const SpooledEvent&, AppendResult result) override { EXPECT_TRUE(result); }
  void handle_progress() override {}
  void handle_retry(const Error&) override {}
  void handle_skipped_data(const Error& error) override { ADD_FAILURE() << error.message; }

  const TemporaryDirectory directory_;
  Session& session_ = start_session();
  std::string header_path_;
  std::optional<std::string> synced_header_;
  size_t event_count_ = 0;
  uint32_t request_event_index_ = 0;
  std::map<size_t, WriterId> storing_writers_;  // By event index.
  size_t retry_count_ = 0;
  size_t boot_count_ = 0;
};

using SpoolFaultTest = testing::TestWithParam<std::optional<Duration>>;

TEST_P(SpoolFaultTest, EachRetryOfALaterSenderHasAHorizonBelowTheStoredEvent) {
  size_t retry_count = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    SpoolFaultRun run(seed, GetParam());
    run.run_writer();
    for (Duration max_duration = 4ms; !run.run_next_sender(max_duration); max_duration *= 2)
      ASSERT_LT(max_duration, 1h);
    run.expect_all_events_in_order();
    retry_count += run.get_retry_count();
  }
  EXPECT_GT(retry_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Retentions, SpoolFaultTest, testing::Values(std::nullopt, Duration(24h)));

// A power loss may remove each new name whose directory was not synced.
class SpoolDirectorySyncTest : public testing::Test {
 protected:
  void SetUp() override { synced_paths = &synced_paths_; }
  void TearDown() override { synced_paths = nullptr; }

  void append_event() { ASSERT_TRUE(log_.append_event({kUnstamped, "id", "", "", "payload"})); }

  void expect_synced_directories() {
    EXPECT_THAT(std::exchange(synced_paths_, {}), testing::IsSupersetOf({root_, root_ + "/jobs", directory_}));
  }

  const TemporaryDirectory temporary_directory_;
  const std::string root_ = std::filesystem::canonical(std::string(temporary_directory_.get_path()));
  const std::string directory_ = root_ + "/jobs/spool";
  std::vector<std::string> synced_paths_;
  SpoolLog log_{directory_, kStoryPath, 0};
};

TEST_F(SpoolDirectorySyncTest, OnlyTheFirstSyncIncludesTheAncestors) {
  append_event();
  EXPECT_THAT(synced_paths_, testing::IsEmpty());
  ASSERT_TRUE(log_.sync_files());
  expect_synced_directories();

  append_event();
  ASSERT_TRUE(log_.sync_files());
  EXPECT_THAT(synced_paths_, testing::Not(testing::Contains(root_)));
}

TEST_F(SpoolDirectorySyncTest, SyncAfterARemovalIncludesTheAncestorsAgain) {
  append_event();
  ASSERT_TRUE(log_.sync_files());
  synced_paths_.clear();
  std::filesystem::remove_all(root_ + "/jobs");
  ASSERT_TRUE(log_.sync_files());
  expect_synced_directories();
}

TEST_F(SpoolDirectorySyncTest, NewRefusalFileIsSyncedWithItsName) {
  ASSERT_TRUE(create_spool_directory(directory_));
  ASSERT_TRUE(RefusalFile(directory_ + "/log", kStoryPath).append_lines("{}\n"));
  expect_synced_directories();
}

}  // namespace
}  // namespace storylog::client
