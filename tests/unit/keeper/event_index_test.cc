#include "keeper/state/event_index.h"

#include <gtest/gtest.h>

#include <random>

#include "schema/page_refinement.h"

namespace storylog::keeper {
namespace {

class EventIndexTest : public testing::Test {
 protected:
  void add_event(int64_t time_ns, const std::string& id, const std::string& run_id, size_t payload_bytes) {
    const std::string payload(payload_bytes, 'x');
    std::string record;
    append_event_record(record, {make_timestamp(time_ns), id, "kind", run_id, payload});
    entries_.push_back({entries_.size() + 1, Timestamp::max(), {SharedBytes(std::move(record))}});
    const LogEntry& entry = entries_.back();
    index_.insert_event(make_index_entry(entry, decode_event_record(entry.content.payload.data())), id, entry.clock);
  }

  std::vector<StoryPosition> read_all_pages(ReadShardRequest request,
                                            std::optional<Timestamp> superseding_end = {}) const {
    const HashedFilter filter(request.filter);
    std::vector<StoryPosition> positions;
    while (request.position.timestamp < request.end) {
      PageSelection selection =
          index_.select_page({request.position, request.end, filter, request.max_bytes, {}, superseding_end});
      std::string records;
      for (const PayloadRange& payload_range : selection.payload_ranges)
        records += entries_[payload_range.index - 1].content.payload.view();
      const SharedBytes page = refine_page(SharedBytes(records), request, selection.next_position);
      for (const EventView event : EventRecords(page.view())) positions.push_back(get_position_before(event));
      EXPECT_TRUE(page.size() <= request.max_bytes || *count_event_records(page.view()) == 1);
      if (selection.next_position <= request.position) return {};
      request.position = selection.next_position;
    }
    return positions;
  }

  std::vector<StoryPosition> list_expected_positions(const ReadShardRequest& request) const {
    std::vector<StoryPosition> positions;
    for (const LogEntry& entry : entries_) {
      const EventView event = decode_event_record(entry.content.payload.data());
      if (!is_before(event, request.position) && event.timestamp < request.end &&
          matches_filter(request.filter, event.kind, event.run_id)) {
        positions.push_back(get_position_before(event));
      }
    }
    std::ranges::sort(positions);
    return positions;
  }

  std::vector<LogEntry> entries_;  // Log indexes start at 1.
  EventIndex index_;
};

TEST_F(EventIndexTest, PagesThroughTiedAndReorderedTimestampsInStoryOrder) {
  std::minstd_rand random(1);
  for (size_t number = 0; number < 1000; ++number) {
    add_event(number / 8 + random() % 5, fmt::format("{}-{}", random() % 10, number), std::to_string(random() % 3),
              random() % 100);
  }
  for (int iteration = 0; iteration < 200; ++iteration) {
    ReadShardRequest request{.position = {make_timestamp(random() % 60), std::to_string(random() % 10)},
                             .end = make_timestamp(70 + random() % 70),
                             .max_bytes = static_cast<uint32_t>(random() % 600)};
    if (iteration % 2 == 0) request.filter.run_ids = {"0", "2"};
    ASSERT_EQ(read_all_pages(request), list_expected_positions(request)) << iteration;
  }
}

TEST_F(EventIndexTest, OmitsOnlyEventsThatAreSupersededWithinTheBounds) {
  std::minstd_rand random(1);
  std::map<StoryPosition, std::string> run_ids;
  for (size_t number = 0; number < 1000; ++number) {
    const int64_t time_ns = number / 8 + random() % 5;
    const std::string id = std::to_string(number);
    add_event(time_ns, id, run_ids[{make_timestamp(time_ns), id}] = std::to_string(random() % 10), random() % 100);
  }
  for (int iteration = 0; iteration < 200; ++iteration) {
    const ReadShardRequest request{.position = {make_timestamp(random() % 60), std::to_string(random() % 10)},
                                   .end = make_timestamp(70 + random() % 70),
                                   .max_bytes = static_cast<uint32_t>(random() % 600)};
    const Timestamp superseding_end = make_timestamp(random() % 140);
    std::vector<StoryPosition> expected = list_expected_positions(request);
    std::map<std::string, Timestamp> latest_timestamps;
    for (const StoryPosition& position : expected) {
      if (position.timestamp < superseding_end) latest_timestamps[run_ids.at(position)] = position.timestamp;
    }
    std::erase_if(expected, [&](const StoryPosition& position) {
      return position.timestamp < latest_timestamps[run_ids.at(position)];
    });
    ASSERT_EQ(read_all_pages(request, superseding_end), expected) << iteration;
  }
}

TEST_F(EventIndexTest, NeverOmitsAnEventWithoutARunKindHash) {
  for (const int64_t time_ns : {1, 2}) index_.insert_event({make_timestamp(time_ns), 1}, {}, Timestamp::max());
  const PageSelection page =
      index_.select_page({{}, Timestamp::max(), HashedFilter(EventFilter()), kMiB, {}, Timestamp::max()});
  EXPECT_EQ(page.locations.size(), 2);
}

TEST_F(EventIndexTest, BoundsTheScanAndRemovesHashCollisions) {
  constexpr int64_t kEventCount = 100'000;
  ReadShardRequest request{.end = Timestamp::max()};
  for (int64_t number = 0; number < kEventCount; ++number) {
    add_event(number, "id", std::to_string(number), 0);
    if (number % 1000 == 0) request.filter.run_ids.push_back(std::to_string(number));
  }
  const HashedFilter filter(request.filter);
  const PageSelection first_page = index_.select_page({request.position, request.end, filter, kMiB});
  EXPECT_LT(first_page.next_position.timestamp, make_timestamp(kEventCount / 2));
  EXPECT_GT(first_page.payload_ranges.size(), first_page.scanned_count / 1000 + 1) << "the test needs a collision";
  EXPECT_EQ(read_all_pages(request), list_expected_positions(request));
}

TEST_F(EventIndexTest, ReleasesOnlyTrimmedEventsInBoundedSteps) {
  for (const int64_t time_ns : {2, 1, 2, 3, 3, 4}) add_event(time_ns, std::to_string(entries_.size()), "", 10);
  EXPECT_EQ(index_.release_trimmed_events(make_timestamp(3), 2), 2);
  EXPECT_EQ(index_.release_trimmed_events(make_timestamp(3), 2), 1);
  EXPECT_EQ(read_all_pages({.end = Timestamp::max()}),
            list_expected_positions({.position = {make_timestamp(3)}, .end = Timestamp::max()}));
  EXPECT_EQ(index_.release_trimmed_events(Timestamp::max(), 10), 3);
  EXPECT_EQ(index_.get_memory_bytes() + index_.get_record_bytes(), 0);
}

}  // namespace
}  // namespace storylog::keeper
