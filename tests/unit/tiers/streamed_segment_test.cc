// The events of one timestamp exceed what a merger holds in memory. tests/integration/test_equal_timestamps.py measures
// that memory.
#include "core/coverage.h"
#include "merger/catalog/catalog_edits.h"
#include "unit/tiers/archive_cluster.h"

namespace storylog::simulation {
namespace {

class StreamedSegments : public ArchiveCluster {
 protected:
  static constexpr size_t kEventCount = 60;

  StreamedSegments() { options_.max_resident_segment_bytes = 256 * kKiB; }

  AppendResult append_tied_event(size_t index) {
    const std::string kind = fmt::format("kind-{}", index % 3);
    const std::string operation_id = fmt::format("id-{:03}", index);
    const NewEvent event{
        .payload = payloads_.at(index), .kind = kind, .operation_id = operation_id, .timestamp = timestamp_};
    std::optional<AppendResult> result;
    writer_->append_event(event, [&](const AppendResult& value) { result = value; });
    simulator_.run_until([&] { return result.has_value(); });
    return result.value();
  }

  // Other events precede and follow them.
  void start_and_append_tied_events() {
    start_cluster({.acceptance_window = 400ms});
    append_events();
    EXPECT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= end_; }));
    timestamp_ = session_->estimate_cluster_time() + 300ms;
    for (size_t index = 0; index < kEventCount; ++index) {
      std::string& payload = payloads_.emplace_back();
      while (payload.size() < 64 * kKiB) payload += view_bytes(session_->get_runtime().generate_random());
      ASSERT_TRUE(append_tied_event(index));
      append_event_record(expected_records_,
                          {timestamp_, fmt::format("id-{:03}", index), fmt::format("kind-{}", index % 3), "", payload});
    }
    simulator_.run_for(400ms);
    append_events();
  }

  Extent find_tied_extent() {
    const CatalogRecord record = get_catalog_record();
    return find_extents_from(record.extents, timestamp_).front();
  }

  void expect_archived_events() {
    wait_until_archived();
    remove_id_files();
    restart_nodes();
    expect_all_events(Tier::kArchive);
    const AppendResult retry = append_tied_event(kEventCount / 2);
    ASSERT_TRUE(retry) << retry.error().message;
    EXPECT_EQ(retry->timestamp, timestamp_);
  }

  Timestamp timestamp_;
  std::vector<std::string> payloads_;
};

TEST_F(StreamedSegments, AreMergedAndPacked) {
  options_.permanent_pack_bytes = 1;
  const uint64_t initial_count = get_coverage_counts().at("merger.pending_range_streamed");
  start_and_append_tied_events();
  wait_until_merged();
  EXPECT_GT(get_coverage_counts().at("merger.pending_range_streamed"), initial_count + 2);
  expect_archived_events();
}

TEST_F(StreamedSegments, AreUploadedDirectlyByASingleMerger) {
  scenario_.merger_count = 1;
  options_.permanent_pack_bytes = 1;
  start_and_append_tied_events();
  ASSERT_TRUE(simulator_.run_until([&] { return get_catalog_record().merged_through >= end_; }));
  ASSERT_TRUE(simulator_.run_until([&] { return find_tied_extent().is_pack(); }, 5min));
  expect_archived_events();
}

TEST_F(StreamedSegments, AreRepairedFromTheIntactPartsOfBothCopies) {
  scenario_.has_archive = false;
  start_and_append_tied_events();
  wait_until_merged();
  const Extent extent = find_tied_extent();
  const std::string path = "/data/segments/" + format_segment_file_name(extent.file);
  uint64_t offset = extent.bytes.offset;
  for (Host* merger : list_mergers()) {
    if (!merger->machine.get_disk().find_file(path)) continue;
    offset += extent.bytes.size_bytes / 3;
    damage_files(*merger, [&](std::string& bytes) {
      if (bytes.size() >= extent.bytes.size_bytes) bytes[offset] ^= 1;
    });
  }
  ASSERT_TRUE(simulator_.run_until([&] { return find_tied_extent().file != extent.file; }));
  wait_for_problems(testing::IsEmpty());
  expect_all_events(Tier::kMerged);
}

TEST_F(StreamedSegments, AreScrubbed) {
  options_.permanent_pack_bytes = 1;
  options_.scrub_interval = 5s;
  start_and_append_tied_events();
  wait_until_archived();
  wait_for_problems(testing::IsEmpty());
  const Extent extent = find_tied_extent();
  objects_.at(make_archive_key(extent))[extent.bytes.size_bytes / 2] ^= 1;
  wait_for_problems(testing::Contains(testing::HasSubstr(make_archive_key(extent))));
}

}  // namespace
}  // namespace storylog::simulation
