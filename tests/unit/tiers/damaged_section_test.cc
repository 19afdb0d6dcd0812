// The id sections and the run table of a segment are derived from its events, so their damage loses nothing.
#include "client/loss_operations.h"
#include "storage/segment/segment_reader.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class DamagedSection : public ArchiveCluster {
 protected:
  // Returns the timestamp of the id "launch".
  Timestamp append_id_and_events() {
    start_cluster();
    simulator_.run_for(10s);
    const Timestamp timestamp = append_ids({"launch"}).at(0)->timestamp;
    append_events(20, kKiB, false);
    return timestamp;
  }

  // Does nothing unless `file` has the segment at `extent`.
  void damage_derived_sections(const Extent& extent, std::string& file) const {
    const Result<SegmentIndex> index = decode_segment_index(get_section(file, extent.bytes), layout_.story.id, extent);
    if (!index) return;
    ASSERT_GT(index->run_table.size_bytes, 0);
    for (const ByteRange range : {index->run_table, index->id_sections.at(0).bytes})
      file.at(extent.bytes.offset + range.offset + 1) ^= 1;
  }

  void expect_no_loss(Timestamp timestamp, const std::vector<std::string>& object_keys) {
    remove_id_files();
    restart_nodes();
    const Result<void> accepted = wait_for_result<void>(
        [&](auto callback) { accept_story_loss(*session_, kStoryPath, 1min, std::move(callback), object_keys); });
    ASSERT_TRUE(accepted) << accepted.error().message;
    ASSERT_EQ(get_catalog_record().abandonment_count, 0);
    expect_all_events();
    const AppendResult retry = append_ids({"launch"}).at(0);
    ASSERT_TRUE(retry) << retry.error().message;
    EXPECT_EQ(retry->timestamp, timestamp);
  }
};

TEST_F(DamagedSection, OfAPackWithoutASummaryIsNoLoss) {
  const Timestamp timestamp = append_id_and_events();
  wait_until_archived();
  const Extent pack = get_catalog_record().extents.at(0);
  damage_derived_sections(pack, objects_.at(make_archive_key(pack)));
  objects_.erase(make_summary_key(pack));
  expect_no_loss(timestamp, {make_archive_key(pack)});
}

TEST_F(DamagedSection, OfBothCopiesOfAMergedFileIsNoLoss) {
  scenario_.has_archive = false;
  const Timestamp timestamp = append_id_and_events();
  wait_until_merged();
  const Extent extent = get_catalog_record().extents.at(0);
  for (Host* holder : list_holders())
    damage_files(*holder, [&](std::string& file) { damage_derived_sections(extent, file); });
  expect_no_loss(timestamp, {});
}

}  // namespace
}  // namespace storylog::simulation
