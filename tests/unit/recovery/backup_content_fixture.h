// Builds an archive object by object, without a cluster.
#pragma once

#include <gtest/gtest.h>

#include "merger/files/file_summary.h"
#include "metadata/keys.h"
#include "metadata/unknown_time.h"
#include "recovery/archive_verification.h"
#include "recovery/metadata_rebuild.h"
#include "recovery/pack_search.h"
#include "simulator/simulator.h"
#include "storage/id_file/id_location.h"
#include "storage/segment/segment_writer.h"

namespace storylog {

inline Timestamp make_time(int seconds) { return Timestamp() + std::chrono::seconds(seconds); }

class BackupContentTest : public testing::Test {
 protected:
  BackupContentTest() {
    image_.put_record(kSavedTimeKey, SavedTimeRecord{make_time(100)});
    for (const StoryDescriptor& story : {registry_, story_}) {
      image_.put_record(make_story_key(story.path),
                        StoryRecord{.story = story, .state = StoryState::kActive, .shards = {{{1}, {1}}}});
      image_.put_record(make_story_path_key(story.id), StoryPathRecord{story.path});
    }
    image_.put_record(make_partition_key({1}), PartitionRecord{.id = {1}});
  }

  Extent store_file(SegmentFileDraft draft, SegmentFileId file) {
    draft.finish_content();
    assign_location(draft.table, file, {});
    EXPECT_TRUE(store_.put_object(make_archive_key(file), draft.content + encode_file_trailer(draft.table)));
    EXPECT_TRUE(write_file_summary(store_, draft.table, draft.content));
    return draft.table.entries.back().extent;
  }

  Extent store_segment(const StoryDescriptor& story, int start_seconds, int end_seconds, bool is_lost = false,
                       std::string_view payload = {}, std::optional<int> id_number = {}) {
    const std::string operation_id = std::to_string(id_number.value_or(start_seconds));
    std::vector<EventView> events = {{.timestamp = make_time(start_seconds), .operation_id = operation_id}};
    events[0].payload = payload;
    SegmentFileDraft draft{.table = {.stories = {story}}};
    draft.add_segment(
        encode_segment(story.id, make_time(start_seconds), make_time(end_seconds), events, build_id_section(events)));
    draft.table.entries.back().extent.is_lost = is_lost;
    return store_file(std::move(draft), {++file_count_});
  }

  void store_empty_tail(const StoryDescriptor& story, int start_seconds, int end_seconds) {
    replace_empty_tails(store_, {.tails = {{story.id, {story.id, make_time(start_seconds), make_time(end_seconds)}}}});
  }

  Extent store_manifest(const std::vector<Extent>& extents) {
    SegmentFileDraft draft;
    draft.add_manifest({story_.id, extents});
    return store_file(std::move(draft), {++file_count_});
  }

  void publish_extents(const StoryDescriptor& story, const std::vector<Extent>& extents) {
    image_.put_catalog_record(story.id, image_.get_catalog_version(story.id),
                              {.merged_through = extents.back().end, .extents = extents});
  }

  // Returns a lost extent in a merged file, which no backup has.
  static Extent make_merged_loss(int start_seconds, int end_seconds) {
    Extent extent = make_lost_extent(make_time(start_seconds), make_time(end_seconds));
    extent.file = {1000};
    extent.bytes.size_bytes = extent.index_size_bytes = 1;
    extent.holders = {DiskId{1}, DiskId{2}};
    return extent;
  }

  MirrorObject store_metadata() {
    MirrorObject mirror{.position = {0, {++revision_}}, .values = image_.get_values()};
    EXPECT_TRUE(write_mirror_object(store_, mirror));
    return mirror;
  }

  void record_restore(int start_seconds, int end_seconds) {
    image_.put_record(kClusterKey, ClusterRecord{.id = {1}, .recoveries = {{7}}, .last_restore = {7}});
    image_.put_record(kUnknownTimeKey, UnknownTimeRecord{{{make_time(start_seconds), make_time(end_seconds)}}});
  }

  MetadataImage restore_backup(const std::vector<NodeReport>& reports = {}) {
    RecoveryInput input{.cluster = {.pending_recovery = RecoveryId{9}}, .mirror = store_metadata()};
    for (const NodeReport& report : reports) input.reports[make_report_key(report.name, report.disk)] = report;
    // The requests of a recovery finish in any order.
    for (size_t index = kArchiveDirectoryCount; index-- > 0;) {
      const auto tables = read_archive_tables(store_, index);
      for (const SegmentFileTable& table : *tables) input.files.add_file(table);
    }
    const Result<std::vector<StoryId>> stories = list_pack_stories(store_);
    for (const StoryId story : *stories) {
      const Result<StoryPacks> packs = find_story_packs(store_, story, *image_.get_catalog_version(story).record);
      input.files.add_story_packs(story, *packs);
    }
    return MetadataImage(rebuild_metadata(std::move(input), &store_)->values);
  }

  // Expects that both a restore and a reader of the archive find `story` with `extents`.
  void expect_story(const StoryDescriptor& story, const std::vector<Extent>& extents) {
    MetadataImage restored = restore_backup();
    EXPECT_EQ(restored.find_record<StoryRecord>(make_story_key(story.path)).value().story.id, story.id);
    EXPECT_EQ(restored.get_catalog_version(story.id).record->extents, extents);
    const std::vector<ArchivedStory> stories = load_archive_content(store_)->stories;
    const auto archived =
        std::ranges::find(stories, story.id, [](const ArchivedStory& other) { return other.record.story.id; });
    ASSERT_NE(archived, stories.end());
    EXPECT_EQ(archived->catalog.extents, extents);
  }

  std::string& get_object(const Extent& extent) { return store_.get_objects().at(make_archive_key(extent.file)); }

  void delete_object_and_summary(const Extent& extent) {
    store_.get_objects().erase(make_archive_key(extent.file));
    store_.get_objects().erase(make_summary_key(extent.file));
  }

  std::vector<std::string> list_lost_keys() {
    store_metadata();
    const Result<ArchiveVerification> report = verify_archive(store_);
    std::vector<std::string> keys;
    for (const ArchiveLoss& loss : report->losses) keys.push_back(loss.object_key.value_or(""));
    return keys;
  }

  const StoryDescriptor registry_{.id = {1}, .path = "c/", .created_at = make_time(1)};
  const StoryDescriptor story_{.id = {2}, .path = "c/s", .created_at = make_time(2)};
  Simulator simulator_;
  SimulatedObjectStore& store_ = simulator_.get_object_store();
  MetadataImage image_{MetadataImage::Values()};
  uint64_t file_count_ = 0;
  uint32_t revision_ = 0;
};

}  // namespace storylog
