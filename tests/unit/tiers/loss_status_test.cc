// The status after an operator has accepted the loss of segment files.
#include "recovery/archive_verification.h"
#include "schema/protocol/admin_messages.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class LossStatusTest : public ArchiveCluster {
 protected:
  LossStatusTest() { options_.scrub_interval = 5s; }

  template <typename Request>
  Result<typename Request::Reply> call_coordinator(const Request& request) {
    return wait_for_result<typename Request::Reply>(
        [&](auto callback) { session_->call_coordinator(request, 1min, callback); });
  }

  void accept_reported_loss(const std::string& path) {
    wait_for_problems(testing::Contains(testing::HasSubstr("missing or damaged")));
    ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{path}));
    simulator_.run_for(1min);
  }

  void lose_registry_of_empty_chronicle() {
    scenario_.has_archive = false;
    start_cluster();
    ASSERT_TRUE(call_coordinator(DeleteStoryRequest{kStoryPath, layout_.story.id}));
    simulator_.run_for(30s);
    for (Host* merger : list_mergers()) {
      merger->machine.cut_power();
      merger->machine.get_disk().wipe();
    }
    simulator_.run_for(30s);
  }

  // Returns the removed object. Its summary remains.
  auto accept_loss_of_archive_object() {
    start_cluster();
    append_events();
    wait_until_archived();
    auto object = objects_.extract(get_object_key());
    accept_reported_loss("*");
    return object;
  }
};

TEST_F(LossStatusTest, AcceptanceForAllStoriesIncludesTheRegistryOfAnEmptyChronicle) {
  lose_registry_of_empty_chronicle();
  accept_reported_loss("*");
  EXPECT_THAT(fetch_problems(), testing::IsEmpty());
}

TEST_F(LossStatusTest, AcceptanceForAnEmptyChronicleIncludesItsRegistry) {
  lose_registry_of_empty_chronicle();
  accept_reported_loss("project");
  EXPECT_THAT(fetch_problems(), testing::IsEmpty());
}

TEST_F(LossStatusTest, ArchiveObjectCanBeCopiedBackAfterAnAcceptance) {
  objects_.insert(accept_loss_of_archive_object());
  restart_nodes();  // Clears the cached catalog records.
  wait_for_problems(testing::IsEmpty());
  expect_all_events();
}

// The scrubber reads large segments so slowly that they are archived and deleted before their turn.
TEST_F(LossStatusTest, FailedReadOfTheCatalogTurnsNoMovedSegmentIntoALoss) {
  options_.scrub_interval = 5min;
  options_.archive_after = 8s;
  start_cluster();
  for (int round = 0; round < 16; ++round) {
    append_events(8, 64 * kKiB, false);
    simulator_.run_for(500ms);
  }
  wait_until_archived();
  simulator_.get_metadata().get_faults().error_probability = 0.5;
  for (const auto end_time = simulator_.get_time() + 1min; simulator_.get_time() < end_time; simulator_.run_for(100ms))
    ASSERT_THAT(fetch_problems(), testing::Not(testing::Contains(testing::HasSubstr("missing or damaged"))));
  simulator_.get_metadata().get_faults() = {};
  wait_for_problems(testing::IsEmpty());
  expect_all_events();
}

TEST_F(LossStatusTest, NamedArchiveObjectIsGivenUpAlthoughItsSummaryExists) {
  const auto object = accept_loss_of_archive_object();
  ASSERT_THAT(fetch_problems(), testing::Contains(testing::HasSubstr(object.key())));
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{.path = "*", .object_keys = {object.key()}}));
  wait_for_problems(testing::IsEmpty());
  EXPECT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  simulator_.run_for(10s);
  EXPECT_THAT(verify_archive(store_)->losses, testing::IsEmpty());
}

TEST_F(LossStatusTest, NamedArchiveObjectThatIsIntactStays) {
  start_and_archive_events();
  ASSERT_TRUE(call_coordinator(AcceptStoryLossRequest{.path = kStoryPath, .object_keys = {get_object_key()}}));
  expect_all_events();
  const auto refused = call_coordinator(AcceptStoryLossRequest{.path = kStoryPath, .object_keys = {"packs/"}});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().code, ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace storylog::simulation
