#include <gtest/gtest.h>

#include <filesystem>
#include <future>
#include <set>

#include "client/spool/spool_log.h"
#include "support/temporary_directory.h"
#include "unreachable_client.h"

namespace storylog {
namespace {

class SpoolBufferTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(writer_.append({.payload = "payload"})); }
  void TearDown() override { std::ignore = client_.close(0s); }

  // Starts a flush, and blocks the spool's loop for `pause_duration` in each iteration until the flush has ended or
  // the number of pauses is `max_pause_count`. Returns that number.
  int count_pauses_during_flush(Duration pause_duration, int max_pause_count) {
    pause_loop_ = [=, this] {
      if (is_flushed_ || pause_count_ == max_pause_count) return final_pause_count_.set_value(pause_count_);
      ++pause_count_;
      const std::shared_ptr<client::ClientLoop> loop = thread_->get_loop()->get_spool_loop();
      EXPECT_TRUE(loop->post_task([=, this] {
        std::this_thread::sleep_for(pause_duration);
        loop->get_session().schedule_task(1ms, [this, loop] { loop->run_callback(pause_loop_); });
      }));
    };
    EXPECT_TRUE(thread_->get_loop()->post_task([this] {
      writer_.notify_when_flushed([this] { is_flushed_ = true; });
      EXPECT_TRUE(thread_->get_loop()->post_task(pause_loop_));
    }));
    return final_pause_count_.get_future().get();
  }

  const TemporaryDirectory directory_;
  const std::shared_ptr<ClientThread> thread_ = create_unreachable_client_thread({.flush_on_signal = false});
  const Client client_{thread_};
  const Writer writer_ = client_.story("lab/run").writer({.spool_directory = directory_.get_path()});
  Task pause_loop_;
  int pause_count_ = 0;
  bool is_flushed_ = false;
  std::promise<int> final_pause_count_;
};

// Ten pauses take 3 s. A slower machine needs fewer.
TEST_F(SpoolBufferTest, FlushTimeoutIncludesTheDelaysOfTheLoop) {
  EXPECT_LE(count_pauses_during_flush(300ms, 100), 11);
}

TEST_F(SpoolBufferTest, ALongPauseDoesNotEndAFlush) { EXPECT_EQ(count_pauses_during_flush(3s, 2), 2); }

TEST_F(SpoolBufferTest, CloseReportsRemovedEvents) {
  const std::string payload(500'000, 'x');
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(writer_.append({.payload = payload}));
  const std::set<std::filesystem::path> paths(std::filesystem::directory_iterator(directory_.get_path()), {});
  for (const auto& path : paths) std::filesystem::remove(path);
  const FlushResult closed = client_.close(0s);
  ASSERT_FALSE(closed);
  EXPECT_EQ(closed.error().code, ErrorCode::kDataLoss);
}

TEST_F(SpoolBufferTest, CloseReportsASegmentThatWasRemovedAfterItsSync) {
  const std::string payload(500'000, 'x');
  for (int index = 0; index < 10; ++index) ASSERT_TRUE(writer_.append({.payload = payload}));
  ASSERT_TRUE(writer_.flush());
  const std::set<std::filesystem::path> paths(std::filesystem::directory_iterator(directory_.get_path()), {});
  ASSERT_EQ(paths.begin()->extension(), client::kSpoolSegmentSuffix);
  std::filesystem::remove(*paths.begin());
  const FlushResult closed = client_.close(0s);
  ASSERT_FALSE(closed);
  EXPECT_EQ(closed.error().code, ErrorCode::kDataLoss);
}

TEST_F(SpoolBufferTest, FlushAndCloseReportTheRemovedEventsOfAnEndedWriter) {
  const std::string path = std::filesystem::path(directory_.get_path()) / "spool";
  ASSERT_TRUE(client::SpoolLog(path, "lab/run", 0).append_event({kUnstamped, "id", "", "", "payload"}));
  const Writer writer = client_.story("lab/run").writer({.spool_directory = path});
  ASSERT_TRUE(writer.flush());
  std::filesystem::remove_all(path);
  ASSERT_TRUE(writer.append({.payload = "payload"}));
  for (const FlushResult& result : {writer.flush(), client_.close(0s)}) {
    ASSERT_FALSE(result);
    EXPECT_EQ(result.error().code, ErrorCode::kDataLoss);
  }
}

}  // namespace
}  // namespace storylog
