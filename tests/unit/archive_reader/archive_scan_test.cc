#include "archive_reader/archive_scan.h"

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "merger/files/file_summary.h"
#include "runtime/linux/linux_runtime.h"
#include "storage/object_store/directory_object_store.h"
#include "storage/segment/segment_writer.h"
#include "support/temporary_directory.h"

namespace storylog {
namespace {

using EventKey = std::tuple<Timestamp, std::string, std::string>;

// Each story has four segments of 100 ns. The first three are in a manifest.
class ArchiveScanTest : public testing::Test {
 protected:
  ArchiveScanTest() {
    for (uint64_t id = 1; id <= 30; ++id) {
      ArchivedStory& story = stories_.emplace_back();
      story.record.story = {.id = {id}, .path = fmt::format("c/{}", id)};
      Manifest page{{id}};
      for (int64_t start = 0; start < 300; start += 100) page.extents.push_back(write_segment(story, start));
      SegmentFileDraft draft;
      draft.add_manifest(page);
      story.catalog = {.merged_through = make_timestamp(400),
                       .extents = {write_file(draft), write_segment(story, 300)}};
    }
    std::ranges::sort(events_);
  }

  // Many events share a timestamp. Some segments are empty, and those of the first story have several row groups.
  Extent write_segment(const ArchivedStory& story, int64_t start) {
    const StoryDescriptor& descriptor = story.record.story;
    std::set<EventKey> keys;
    for (uint64_t count = descriptor.id.value == 1 ? 6000 : random_() % 3 * 40; count > 0; --count) {
      keys.emplace(make_timestamp(start + static_cast<int64_t>(random_() % 100)), descriptor.path,
                   std::to_string(random_()));
    }
    std::vector<EventView> events;
    events.reserve(keys.size());
    for (const auto& [timestamp, path, id] : keys) events.push_back({timestamp, id, "", "", payload_});
    events_.insert(events_.end(), keys.begin(), keys.end());
    SegmentFileDraft draft;
    draft.add_segment(encode_segment(descriptor.id, make_timestamp(start), make_timestamp(start + 100), events, ""));
    return write_file(draft);
  }

  Extent write_file(SegmentFileDraft& draft) {
    assign_location(draft.table, {++file_count_}, {});
    EXPECT_TRUE(store_->put_object(make_archive_key(draft.table.file), draft.content));
    return draft.table.entries.front().extent;
  }

  // Expects the events in [start, expected_end), and returns the error that follows them, if any.
  std::optional<ErrorCode> check_scan(int64_t start, int64_t end, int64_t expected_end, size_t max_bytes = 64 * kMiB) {
    ArchiveScan scan(*store_, make_timestamp(start), make_timestamp(end), max_bytes);
    for (const ArchivedStory& story : stories_) scan.add_story(story, make_timestamp(start), {}, make_timestamp(400));
    std::vector<EventKey> events;
    Result<EventBatch> batch = EventBatch();
    while (batch && !batch->verdict) {
      batch = scan.read_batch();
      for (const Event& event : batch ? batch->events : std::vector<Event>()) {
        events.emplace_back(event.timestamp, event.story, event.operation_id);
      }
    }
    if (batch) {
      EXPECT_EQ(batch->complete_through, make_timestamp(expected_end));
    }
    const auto find_event = [&](int64_t time) {
      return std::ranges::lower_bound(events_, EventKey(make_timestamp(time), "", ""));
    };
    EXPECT_TRUE(events == std::vector(find_event(start), find_event(expected_end))) << events.size();
    return batch ? std::nullopt : std::optional(batch.error().code);
  }

  const TemporaryDirectory directory_;
  LinuxRuntime runtime_;
  const std::unique_ptr<ObjectStore> store_ =
      create_directory_object_store(runtime_.get_file_system(), directory_.get_path(), 1);
  const std::string payload_ = std::string(1000, 'p');
  std::mt19937_64 random_{1};  // NOLINT(cert-msc*)
  uint64_t file_count_ = 0;
  std::vector<ArchivedStory> stories_;
  std::vector<EventKey> events_;
};

TEST_F(ArchiveScanTest, MergesInTheGlobalOrderWithAnyBudget) {
  for (const size_t max_bytes : {kMiB, 256 * kMiB}) {
    EXPECT_EQ(check_scan(0, 1000, 400, max_bytes), std::nullopt);
    EXPECT_EQ(check_scan(150, 333, 333, max_bytes), std::nullopt);
  }
}

TEST_F(ArchiveScanTest, ReadsAnOversizedRowGroupThatFollowsAnotherSegment) {
  stories_.resize(1);
  events_.clear();
  const std::string payload(32 * kKiB, 'p');
  for (int index = 0; index < 1200; ++index)
    events_.emplace_back(make_timestamp(50), stories_[0].record.story.path, fmt::format("{:04}", index));
  std::vector<EventView> events;
  events.reserve(events_.size());
  for (const auto& [timestamp, path, id] : events_)
    events.push_back({timestamp, id, "", std::string_view(id).substr(3), payload});
  SegmentFileDraft draft;
  draft.add_segment(encode_segment({3}, make_timestamp(0), make_timestamp(400), std::span(events).first(1), ""));
  draft.add_segment(encode_segment({1}, make_timestamp(0), make_timestamp(400), events, ""));
  write_file(draft);
  stories_[0].catalog.extents = {draft.table.entries.back().extent};
  for (const size_t max_bytes : {16 * kMiB, 256 * kMiB}) EXPECT_EQ(check_scan(0, 1000, 400, max_bytes), std::nullopt);
}

TEST_F(ArchiveScanTest, ReportsAnExtentThatExceedsItsObject) {
  Extent& manifest = stories_[0].catalog.extents[0];
  manifest.bytes.size_bytes = uint64_t{1} << 50;
  EXPECT_EQ(check_scan(0, 1000, 0), ErrorCode::kDataLoss);
}

TEST_F(ArchiveScanTest, LatestWithSkipLostReturnsTheLastSurvivingEvent) {
  ArchivedStory story{.record = {.story = {.id = {100}, .path = "c/runs"}}};
  std::string payload;
  while (payload.size() < 16 * kKiB) payload += view_bytes(random_());
  for (const Duration start : {0s, 1s}) {
    const std::vector<EventView> events = {{Timestamp(start), start == 0s ? "surviving" : "lost", "", "run", payload}};
    SegmentFileDraft draft;
    draft.add_segment(encode_segment({100}, Timestamp(start), Timestamp(start + 1s), events, ""));
    if (start == 1s) draft.content[100] ^= 1;
    story.catalog.extents.push_back(write_file(draft));
  }
  story.catalog.merged_through = Timestamp(2s);
  ArchiveScan scan(*store_, {}, Timestamp(2s), 64 * kMiB, {SelectionMode::kLatest}, /*skips_lost=*/true);
  scan.add_story(story, {}, {}, Timestamp(2s));
  const EventBatch batch = *scan.read_batch();
  ASSERT_EQ(batch.events.size(), 1);
  EXPECT_EQ(batch.events[0].operation_id, "surviving");
  EXPECT_EQ(batch.verdict.value().lost_ranges.size(), 1);
}

TEST_F(ArchiveScanTest, SelectsTheSameEventsWithRunTablesAsAFullScan) {
  ArchivedStory story{.record = {.story = {.id = {100}, .path = "c/runs"}}};
  Manifest manifest{{100}};
  std::vector<EncodedSegment> segments;
  std::deque<std::string> texts;
  EventBatch all_events{.verdict = Verdict()};
  for (int start = 0; start < 24'000; start += 6000) {
    std::vector<EventView> events;
    for (int index = start; index < start + 6000; ++index) {
      const std::string& run_id = texts.emplace_back(fmt::format("run-{}", index / 500 + index % 9));
      const EventView& event = events.emplace_back(
          EventView{Timestamp(index * 1ms), texts.emplace_back(std::to_string(index)), "", run_id, payload_});
      all_events.events.push_back({event.timestamp, "c/runs", event.operation_id, "", run_id});
    }
    SegmentFileDraft draft;
    draft.add_segment(
        segments.emplace_back(encode_segment({100}, Timestamp(start * 1ms), Timestamp(start * 1ms + 6s), events, "")));
    (start < 18'000 ? manifest.extents : story.catalog.extents).push_back(write_file(draft));
  }
  manifest.run_table = *read_run_table(std::span(segments).first(3));
  SegmentFileDraft draft;
  draft.add_manifest(manifest);
  story.catalog.extents.insert(story.catalog.extents.begin(), write_file(draft));
  story.catalog.merged_through = Timestamp(24s);

  for (const Timestamp end : {Timestamp(24s), Timestamp(20s), Timestamp(9s)}) {
    for (const EventFilter& filter : {EventFilter{}, EventFilter{.run_ids = {"run-12", "run-40"}}}) {
      for (const EventSelection& selection :
           {EventSelection{}, EventSelection{SelectionMode::kLast, 600}, EventSelection{SelectionMode::kLatest}}) {
        EventBatch matching = all_events;
        std::erase_if(matching.events, [&](const Event& event) {
          return event.timestamp < Timestamp(1s) || event.timestamp >= end || !matches_filter(filter, "", event.run_id);
        });
        EventSelector selector(selection, SIZE_MAX);
        ASSERT_TRUE(selector.add_batch(matching));
        const EventBatch expected = selector.take_batch().value();
        ArchiveScan scan(*store_, Timestamp(1s), end, 64 * kMiB, selection);
        scan.add_story(story, Timestamp(1s), filter, Timestamp(24s));
        std::vector<Timestamp> timestamps;
        for (EventBatch batch; !batch.verdict;) {
          batch = *scan.read_batch();
          for (const Event& event : batch.events) timestamps.push_back(event.timestamp);
        }
        EXPECT_TRUE(std::ranges::equal(timestamps, expected.events, {}, {}, &Event::timestamp));
      }
    }
  }
}

TEST_F(ArchiveScanTest, FailsExactlyAtALostRange) {
  stories_.front().catalog.extents.back() = make_lost_extent(make_timestamp(300), make_timestamp(400));
  EXPECT_EQ(check_scan(0, 400, 300), ErrorCode::kDataLoss);
  EXPECT_EQ(check_scan(0, 300, 300), std::nullopt);
  stories_.front().catalog.extents.pop_back();
  EXPECT_EQ(check_scan(0, 400, 300), ErrorCode::kDataLoss);
}

TEST_F(ArchiveScanTest, ReadsAMissingManifestFromItsSummary) {
  const Extent& extent = stories_.front().catalog.extents.front();
  const std::string key = make_archive_key(extent.file);
  ASSERT_TRUE(write_file_summary(*store_, {.file = extent.file, .entries = {{{1}, extent}}},
                                 *store_->read_object(key, 0, extent.bytes.size_bytes)));
  ASSERT_TRUE(store_->delete_object(key));
  EXPECT_EQ(check_scan(0, 400, 400), std::nullopt);
}

TEST_F(ArchiveScanTest, MissingManifestCostsOnlyItsRange) {
  ASSERT_TRUE(store_->delete_object(make_archive_key(stories_.front().catalog.extents.front().file)));
  EXPECT_EQ(check_scan(0, 400, 0), ErrorCode::kDataLoss);
  EXPECT_EQ(check_scan(300, 400, 400), std::nullopt);
}

}  // namespace
}  // namespace storylog
