// An id index that must be rebuilt although a manifest, or a segment inside it, has lost its object and its summary.
#include "merger/catalog/catalog_edits.h"
#include "merger/catalog/segment_locator.h"
#include "merger/files/file_summary.h"
#include "merger/files/pack_objects.h"
#include "schema/protocol/admin_messages.h"
#include "storage/segment/segment_reader.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class LostManifestSegment : public ArchiveCluster {
 protected:
  LostManifestSegment() {
    options_.archive_after = 500ms;
    options_.collect_interval = 1h;
    options_.permanent_pack_bytes = 1;
    start_cluster();
  }

  AppendResult append_id(size_t index) {
    std::optional<AppendResult> result;
    writer_->append_event({.operation_id = fmt::format("{}-id", index)},
                          [&](const AppendResult& appended) { result = appended; });
    simulator_.run_until([&] { return result.has_value(); }, 10min);
    return result.value();
  }

  void archive_segments(size_t segment_count) {
    for (size_t count = 0; count < segment_count; ++count) {
      timestamps_.push_back(append_id(timestamps_.size())->timestamp);
      simulator_.run_for(3s);
    }
    simulator_.run_for(30s);
  }

  void lose_object(const Extent& extent) {
    for (const std::string& key : {make_archive_key(extent), make_summary_key(extent)})
      ASSERT_EQ(simulator_.get_object_store().get_objects().erase(key), 1);
  }

  void lose_id_indexes() {
    for (Host* merger : list_mergers()) {
      merger->machine.cut_power();
      merger->machine.get_disk().wipe();
    }
    simulator_.run_for(10s);
  }

  void accept_loss(const std::vector<std::string>& object_keys = {}) {
    const AcceptStoryLossRequest request{.path = kStoryPath, .object_keys = object_keys};
    ASSERT_TRUE(wait_for_result<AcceptStoryLossRequest::Reply>(
        [&](auto callback) { session_->call_coordinator(request, 1min, callback); }));
  }

  void expect_original_timestamp(size_t index) {
    const AppendResult retry = append_id(index);
    ASSERT_TRUE(retry) << retry.error().message;
    EXPECT_EQ(retry->timestamp, timestamps_.at(index));
  }

  void expect_all_original_timestamps() {
    for (size_t index = 0; index < timestamps_.size(); ++index)
      ASSERT_NO_FATAL_FAILURE(expect_original_timestamp(index)) << "index=" << index;
  }

  // The first extent, which must be a manifest of `level`.
  void lose_manifest(int level) {
    const Extent manifest = get_catalog_record().extents.at(0);
    ASSERT_EQ(manifest.level, level);
    lose_object(manifest);
  }

  // Stores the content of `pack` again, as an owner that has lost the race for its publication.
  Extent store_alternative(const Extent& pack, uint64_t file, uint8_t generation = kPermanentGeneration) {
    const std::string bytes(get_section(objects_.at(make_archive_key(pack)), pack.bytes));
    std::vector<EncodedSegment> segments = {*verify_segment(bytes, layout_.story.id, pack)};
    const EncodedUpload alternative = encode_pack(layout_.story, {&pack, 1}, std::move(segments), generation, {file});
    EXPECT_TRUE(write_upload(store_, alternative));
    return alternative.get_first_extent();
  }

  std::vector<Timestamp> timestamps_;
};

TEST_F(LostManifestSegment, AcceptingTheLossGivesUpOnlyThatSegment) {
  archive_segments(3);
  const Extent lost = get_catalog_record().extents.at(1);
  lose_object(lost);
  archive_segments(kManifestFanOut);
  ASSERT_EQ(get_catalog_record().extents.at(0).level, 1);
  lose_id_indexes();
  ASSERT_FALSE(append_id(2));
  accept_loss();
  expect_original_timestamp(0);
  expect_original_timestamp(2);
  EXPECT_TRUE(append_id(timestamps_.size()));
  EXPECT_EQ(get_catalog_record().lost_through, lost.end);
}

TEST_F(LostManifestSegment, AcceptingTheLossOfAManifestKeepsItsSegments) {
  archive_segments(kManifestFanOut + 3);
  lose_manifest(1);
  lose_id_indexes();
  ASSERT_FALSE(append_id(2));
  accept_loss();
  expect_all_original_timestamps();
  EXPECT_TRUE(append_id(timestamps_.size()));
  EXPECT_EQ(get_catalog_record().lost_through, Timestamp());
}

TEST_F(LostManifestSegment, AcceptingTheLossOfAManifestKeepsTheManifestsInIt) {
  archive_segments(kManifestFanOut * (kManifestFanOut + 1));
  lose_manifest(2);
  lose_id_indexes();
  accept_loss();
  expect_all_original_timestamps();
  EXPECT_EQ(get_catalog_record().lost_through, Timestamp());
}

TEST_F(LostManifestSegment, AcceptingTheLossOfAManifestRestoresReadsWhileTheIdIndexIsIntact) {
  append_events();
  archive_segments(kManifestFanOut + 3);
  lose_manifest(1);
  for (Host* merger : list_mergers()) merger->process->kill();
  simulator_.run_for(10s);
  ASSERT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  accept_loss();
  EXPECT_EQ(get_replay_error(), std::nullopt);
}

TEST_F(LostManifestSegment, AcceptingTheLossOfAManifestAndASegmentGivesUpOnlyThatSegment) {
  archive_segments(3);
  const Extent lost = get_catalog_record().extents.at(1);
  archive_segments(kManifestFanOut);
  lose_object(lost);
  lose_manifest(1);
  lose_id_indexes();
  accept_loss();
  expect_original_timestamp(0);
  expect_original_timestamp(2);
  EXPECT_TRUE(append_id(timestamps_.size()));
  EXPECT_EQ(get_catalog_record().lost_through, lost.end);
}

TEST_F(LostManifestSegment, AcceptingTheLossOfAManifestAndItsLastSegmentGivesUpOnlyThatSegment) {
  archive_segments(kManifestFanOut + 3);
  const Extent manifest = get_catalog_record().extents.at(0);
  const std::string& object = objects_.at(make_archive_key(manifest));
  const Result<Manifest> content =
      decode_manifest(layout_.story.id, object.substr(manifest.bytes.offset, manifest.bytes.size_bytes));
  ASSERT_TRUE(content);
  lose_object(content->extents.back());
  lose_manifest(1);
  lose_id_indexes();
  accept_loss();
  expect_original_timestamp(0);
  expect_original_timestamp(timestamps_.size() - 1);
  EXPECT_EQ(get_catalog_record().lost_through, manifest.end);
}

TEST_F(LostManifestSegment, StatusNoLongerListsARebuiltManifest) {
  append_events();
  archive_segments(kManifestFanOut + 3);
  lose_manifest(1);
  for (Host* merger : list_mergers()) merger->process->kill();
  simulator_.run_for(10s);
  ASSERT_EQ(get_replay_error(), ErrorCode::kDataLoss);
  const auto lists_loss = testing::Contains(testing::HasSubstr("missing or damaged"));
  wait_for_problems(lists_loss);
  simulator_.run_for(10s);
  ASSERT_THAT(fetch_problems(), lists_loss);
  accept_loss();
  wait_for_problems(testing::Not(lists_loss));
}

TEST_F(LostManifestSegment, ARebuiltManifestHasNoDamagedOrTemporaryAlternativeToAnIntactPack) {
  archive_segments(3);
  const std::vector<Extent> packs = get_catalog_record().extents;
  archive_segments(kManifestFanOut);
  objects_.at(make_archive_key(store_alternative(packs.at(0), 1))).front() ^= 1;
  store_alternative(packs.at(1), 2, /*generation=*/1);
  objects_.at(make_archive_key(packs.at(2))).back() ^= 1;  // Only its table is damaged.
  lose_manifest(1);
  accept_loss();
  std::vector<Extent> extents = get_catalog_record().extents;
  extents.resize(packs.size());
  EXPECT_EQ(extents, packs);
}

TEST_F(LostManifestSegment, ANamedPackInsideAManifestIsGivenUpWhileTheIdIndexIsIntact) {
  archive_segments(3);
  const Extent lost = get_catalog_record().extents.at(1);
  archive_segments(kManifestFanOut);
  objects_.erase(make_archive_key(lost));
  accept_loss();
  ASSERT_EQ(get_catalog_record().lost_through, Timestamp());
  accept_loss({make_archive_key(lost)});
  EXPECT_EQ(get_catalog_record().extents.at(1), make_lost_extent(lost.start, lost.end));
  EXPECT_EQ(std::ranges::count(get_catalog_record().extents, true, &Extent::is_lost), 1);
  expect_original_timestamp(0);
  expect_original_timestamp(2);
}

}  // namespace
}  // namespace storylog::simulation
