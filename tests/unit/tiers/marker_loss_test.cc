// An archive that loses its marker.
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

using testing::Contains;

using MarkerLoss = ArchiveCluster;

TEST_F(MarkerLoss, RestoresMarkersAndIdsAfterLosingEverythingThatIsNew) {
  options_.archive_grace = 1min;
  start_cluster();
  const Timestamp timestamp = append_ids({"first"}).at(0)->timestamp;
  for (int round = 0; round < 3; ++round) {
    append_events();
    simulator_.run_for(5s);
  }
  ASSERT_GE(count_archive_objects(), 3);
  objects_.clear();
  wait_until_archived();
  remove_id_files();
  restart_nodes();
  expect_all_events(Tier::kArchive);
  EXPECT_EQ(append_ids({"first"}).at(0)->timestamp, timestamp);
}

TEST_F(MarkerLoss, ReplacesALostMarkerWhoseWriterIsWiped) {
  options_.archive_grace = 10min;
  start_cluster();
  objects_.clear();
  for (Host* merger : list_mergers()) {
    merger->machine.kill_processes();
    merger->machine.get_disk().wipe();
  }
  append_events();
  wait_until_archived();
  expect_all_events(Tier::kArchive);
}

TEST_F(MarkerLoss, RestoresALostMarkerLongBeforeTheGracePeriodEnds) {
  options_.archive_grace = 10min;
  start_cluster();
  simulator_.run_for(10s);
  erase_objects("markers/");
  simulator_.run_for(15s);
  EXPECT_THAT(objects_, Contains(testing::Key(testing::StartsWith("markers/"))));
}

TEST_F(MarkerLoss, DoesNotTakeAnEmptyStoreForTheArchiveAfterTheGracePeriod) {
  start_and_archive_events();
  objects_.clear();
  simulator_.run_for(15s);
  restart_nodes();
  EXPECT_EQ(get_replay_error(), ErrorCode::kUnavailable);
  EXPECT_THAT(objects_, testing::Not(Contains(testing::Key(testing::StartsWith("markers/")))));
}

}  // namespace
}  // namespace storylog::simulation
