// No object leaves the archive before the archive's mirror explains its absence.
#include <gtest/gtest-spi.h>

#include "recovery/archive_verification.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class StalledMirror : public ArchiveCluster {
 protected:
  void set_hung_pool(const std::string& name) {
    for (Host* merger : list_mergers()) merger->machine.get_disk().get_faults().hung_pool_name = name;
  }

  void expect_no_loss() {
    const Result<ArchiveVerification> report = verify_archive(store_);
    ASSERT_TRUE(report) << report.error().message;
    EXPECT_THAT(report->losses, testing::IsEmpty());
  }

  // `remove_events` makes the archived events obsolete.
  void expect_delayed_deletion(const Task& remove_events) {
    wait_until_archived();
    const std::string key = get_object_key();
    simulator_.run_for(options_.archive_grace);
    set_hung_pool("mirror");
    remove_events();
    ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().expired_through >= end_; }, 10min));
    simulator_.run_for(5 * options_.collect_interval + options_.archive_grace);
    EXPECT_TRUE(objects_.contains(key));
    expect_no_loss();
    set_hung_pool("");
    EXPECT_TRUE(simulator_.run_until([&] { return !objects_.contains(key); }));
    expect_no_loss();
  }
};

TEST_F(StalledMirror, DelaysTheDeletionOfAnExpiredObject) {
  start_and_archive_events({.retention = 3min});
  expect_delayed_deletion([] {});
}

TEST_F(StalledMirror, DelaysTheDeletionOfADeletedStorysObject) {
  start_and_archive_events();
  expect_delayed_deletion([this] {
    EXPECT_TRUE(wait_for_result<DeleteStoryRequest::Reply>([&](auto callback) {
      session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 30s, callback);
    }));
  });
}

// The archive loses power just after the deletion. It keeps that, but no mirror object that is younger than
// tiers.archive_grace.
TEST_F(StalledMirror, PowerLossAfterADeletionIsNoLoss) {
  constexpr Duration kStep = 100ms;
  options_.archive_grace = MergerOptions().archive_grace;
  start_and_archive_events({.retention = 10min});
  const std::string key = get_object_key();
  std::map<std::string, Duration> object_ages;
  for (int step = 0; step * kStep < 20min && objects_.contains(key); ++step) {
    simulator_.run_for(kStep);
    for (const auto& object : objects_) object_ages[object.first] += kStep;
  }
  ASSERT_FALSE(objects_.contains(key));
  std::erase_if(objects_, [&](const auto& object) {
    return object.first.starts_with("metadata/") && object_ages.at(object.first) < options_.archive_grace;
  });
  expect_no_loss();
}

TEST_F(StalledMirror, KnownIssueDeletionFreesSpaceInAFullArchive) {
  start_and_archive_events();
  const std::string key = get_object_key();
  store_.set_full(true);
  ASSERT_TRUE(wait_for_result<DeleteStoryRequest::Reply>([&](auto callback) {
    session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 30s, callback);
  }));
  simulator_.run_for(3min);
  const bool is_deleted = !objects_.contains(key);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_deleted), "is_deleted");
  store_.set_full(false);
  EXPECT_TRUE(simulator_.run_until([&] { return !objects_.contains(key); }));
}

}  // namespace
}  // namespace storylog::simulation
