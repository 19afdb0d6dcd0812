// Expected failures. See journal/bugs/undecidable-storage-faults.md.
#include <gtest/gtest-spi.h>

#include "recovery/archive_verification.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

using ArchiveLimitTest = ArchiveCluster;

TEST_F(ArchiveLimitTest, KnownIssueEventsSurviveAServerThatWritesBackAfterTheGracePeriod) {
  start_and_archive_events();
  erase_packs();  // The server loses power with them in its cache.
  restart_nodes();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(get_replay_error(), std::nullopt), "get_replay_error");
}

TEST_F(ArchiveLimitTest, KnownIssueStatusReportsACorruptPackBeforeAnyRead) {
  start_and_archive_events();
  wait_for_problems(testing::IsEmpty());
  objects_.at(get_object_key()).front() ^= 1;
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(fetch_problems(), testing::Not(testing::IsEmpty())), "fetch_problems");
}

TEST_F(ArchiveLimitTest, KnownIssueDeletionFromAFullArchiveIsNoLoss) {
  start_and_archive_events();
  const std::string key = get_object_key();
  simulator_.run_for(options_.archive_grace);
  store_.set_full(true);
  ASSERT_TRUE(wait_for_result<DeleteStoryRequest::Reply>([&](auto callback) {
    session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 30s, callback);
  }));
  ASSERT_TRUE(simulator_.run_until([&] { return !objects_.contains(key); }, 3min));
  const Result<ArchiveVerification> report = verify_archive(store_);
  ASSERT_TRUE(report);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(report->losses.empty()), "losses");
}

}  // namespace
}  // namespace storylog::simulation
