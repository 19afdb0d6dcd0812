// No object leaves the archive before the archive's mirror explains its absence.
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

// The first power loss drops the mirror objects in whose grace period the deletion waits, and a merger replaces them.
TEST_F(StalledMirror, TwoPowerLossesAroundADeletionAreNoLoss) {
  constexpr Duration kStep = 100ms;
  options_.archive_grace = MergerOptions().archive_grace;
  start_and_archive_events({.retention = 10min});
  const std::string key = get_object_key();
  std::map<std::string, Duration> object_ages;
  const auto run_step = [&] {
    simulator_.run_for(kStep);
    for (const auto& object : objects_) object_ages[object.first] += kStep;
  };
  const auto cut_power = [&] {
    std::erase_if(objects_, [&](const auto& object) {
      return object.first.starts_with("metadata/") && object_ages.at(object.first) < options_.archive_grace;
    });
  };
  for (int step = 0; step * kStep < 20min && get_catalog_record().expired_through < end_; ++step) run_step();
  for (int step = 0; step * kStep < 40s; ++step) run_step();
  ASSERT_TRUE(objects_.contains(key));
  cut_power();
  for (int step = 0; step * kStep < 20min && objects_.contains(key); ++step) run_step();
  ASSERT_FALSE(objects_.contains(key));
  cut_power();
  expect_no_loss();
}

TEST_F(StalledMirror, DeletionFreesSpaceInAFullArchive) {
  start_and_archive_events();
  const std::string key = get_object_key();
  store_.set_full(true);
  ASSERT_TRUE(wait_for_result<DeleteStoryRequest::Reply>([&](auto callback) {
    session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 30s, callback);
  }));
  EXPECT_TRUE(simulator_.run_until([&] { return !objects_.contains(key); }, 3min));
  store_.set_full(false);
  simulator_.run_for(5s);
  expect_no_loss();
}

// A restarted mirror begins with a snapshot, which needs more space than any later object.
TEST_F(StalledMirror, DeletionFreesSpaceInAnArchiveThatIsTooFullForASnapshot) {
  constexpr size_t kPaddingBytes = 5 * kMiB;
  constexpr size_t kValueBytes = 512 * kKiB;
  for (size_t index = 0; index < kPaddingBytes / kValueBytes; ++index) {
    std::string value(kValueBytes, '\0');
    for (char& byte : value) byte = static_cast<char>(simulator_.get_random().draw_integer(0, 255));
    ASSERT_TRUE(simulator_.get_metadata().commit_transaction({.writes = {{fmt::format("padding/{}", index), value}}}));
  }
  start_and_archive_events();
  const std::string key = get_object_key();
  store_.set_max_object_bytes(kPaddingBytes - kValueBytes);
  for (Host* merger : list_mergers()) merger->process->kill();
  simulator_.run_for(5s);
  ASSERT_TRUE(wait_for_result<DeleteStoryRequest::Reply>([&](auto callback) {
    session_->call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}, 30s, callback);
  }));
  EXPECT_TRUE(simulator_.run_until([&] { return !objects_.contains(key); }, 3min));
}

TEST_F(StalledMirror, ExpiryFreesSpaceInAFullArchiveAndKeepsTheOtherObjects) {
  start_and_archive_events({.retention = 3min});
  const std::string key = get_object_key();
  const size_t initial_count = count_archive_objects();
  store_.set_full(true);
  EXPECT_TRUE(simulator_.run_until([&] { return !objects_.contains(key); }, 10min));
  EXPECT_GE(get_catalog_record().expired_through, end_);
  simulator_.run_for(1min);
  EXPECT_EQ(count_archive_objects(), initial_count - 1);
}

}  // namespace
}  // namespace storylog::simulation
