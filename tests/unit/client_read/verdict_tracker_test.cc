#include "client/read/scan/verdict_tracker.h"

#include <gmock/gmock.h>

#include <deque>
#include <list>
#include <span>

#include "core/format.h"
#include "core/units.h"
#include "simulator/seeded_random.h"

namespace storylog {
namespace {

constexpr Timestamp kEnd = make_timestamp(60);  // Small, so that many events share a timestamp.

// A shard that accepts events above its closed time, and the reader's state for it.
struct ModelShard {
  ModelShard(VerdictTracker& tracker, const std::string& story, Timestamp end)
      : source(tracker, story, false, {}, end), story(story) {}

  VerdictTracker::Source source;
  std::string story;
  std::set<ReadPosition> stored_events;
  Timestamp closed_through;
  std::deque<ReadPosition> buffered_events;
  bool is_abandoned = false;
};

// Interleaves appends, closes, pages, evictions and batches at random, and records what the reader is told.
class RandomRead {
 public:
  RandomRead(uint64_t seed, bool is_follow)
      : random_(seed), is_follow_(is_follow), tracker_({}, is_follow ? Timestamp::max() : kEnd, is_follow) {
    allows_provisional_ = !is_follow && random_.draw_bool();
    for (uint64_t count = random_.draw_integer(1, 6); count > 0; --count) {
      shards_.emplace_back(tracker_, fmt::format("c/{}", random_.draw_integer(0, 2)),
                           is_follow ? Timestamp::max() : kEnd);
    }
  }

  void run_until_finished() {
    while (!verdict && (marks.empty() || marks.back().complete_through < kEnd || !is_follow_)) {
      ModelShard& shard = *std::next(shards_.begin(), random_.draw_integer(0, shards_.size() - 1));
      const uint64_t action = random_.draw_integer(0, 99);
      if (action < 35) append_event(shard);
      if (action >= 35 && action < 50) shard.closed_through += Duration(random_.draw_integer(0, 5));
      if (action >= 50 && action < 75) fetch_page(shard);
      if (action >= 75 && action < 78) evict_buffer(shard);
      if (action >= 78) take_batch();
    }
    for (ModelShard& shard : shards_) {
      for (int count = 0; count < 20; ++count) append_event(shard);
    }
  }

  std::vector<ReadPosition> list_stored_events(const ReadPosition& limit) const {
    std::set<ReadPosition> events;
    for (const ModelShard& shard : shards_)
      events.insert(shard.stored_events.begin(), shard.stored_events.lower_bound(limit));
    return {events.begin(), events.end()};
  }

  struct Mark {
    Timestamp complete_through;
    ReadPosition cursor;
    size_t final_event_count = 0;
  };

  std::vector<ReadPosition> final_events;
  std::vector<ReadPosition> provisional_events;
  std::vector<Mark> marks;
  std::optional<Verdict> verdict;
  bool was_frozen = false;

 private:
  void append_event(ModelShard& shard) {
    const Timestamp timestamp = shard.closed_through + Duration(random_.draw_integer(0, 8));
    shard.stored_events.insert({timestamp, shard.story, fmt::format("{:x}", random_.draw_integer(1, UINT64_MAX))});
  }

  // As a client does, it refuses a provisional page from a replica that lacks a final event of the read.
  void fetch_page(ModelShard& shard) {
    if (shard.source.has_fetched_all()) return;
    const bool is_provisional =
        allows_provisional_ && random_.draw_bool(0.1) && !tracker_.is_replica_behind(shard.closed_through);
    const StoryPosition position = shard.source.get_fetch_position();
    if (is_provisional && position.timestamp >= shard.closed_through && random_.draw_bool(0.2)) {
      was_frozen = shard.is_abandoned = true;
      return shard.source.mark_remainder_unreadable();
    }
    StoryPosition next_position{is_provisional ? kEnd : std::min(shard.closed_through, shard.source.get_end())};
    auto event = shard.stored_events.lower_bound({position.timestamp, shard.story, position.operation_id});
    for (uint64_t count = random_.draw_integer(1, 5);
         event != shard.stored_events.end() && event->timestamp < next_position.timestamp; ++event) {
      if (count-- == 0) {
        next_position = {event->timestamp, event->operation_id};
        break;
      }
      shard.buffered_events.push_back(*event);
    }
    shard.source.record_progress(next_position, shard.closed_through);
    report_first_event(shard);
    if (is_provisional && next_position > StoryPosition{shard.closed_through}) {
      shard.source.freeze_progress();
      was_frozen = true;
    }
  }

  static void evict_buffer(ModelShard& shard) {
    if (shard.buffered_events.empty() || shard.is_abandoned) return;
    shard.source.rewind_to({shard.buffered_events.front().timestamp, shard.buffered_events.front().operation_id});
    shard.buffered_events.clear();
  }

  static void report_first_event(ModelShard& shard) {
    const auto& events = shard.buffered_events;
    shard.source.set_first_buffered(events.empty() ? std::nullopt : std::optional(events.front().timestamp));
  }

  std::list<ReadPosition> merge_buffers() {
    std::list<ReadPosition> events;
    for (uint64_t count = random_.draw_integer(1, 8); count > 0; --count) {
      const auto shard = std::ranges::min_element(shards_, {}, [](const ModelShard& candidate) {
        return candidate.buffered_events.empty() ? ReadPosition{Timestamp::max()} : candidate.buffered_events.front();
      });
      if (shard->buffered_events.empty()) break;
      const ReadPosition& event = shard->buffered_events.front();
      if (OrderKey{event.timestamp, event.story, event.operation_id} >= tracker_.get_frontier()) break;
      events.push_back(event);
      shard->buffered_events.pop_front();
      report_first_event(*shard);
    }
    return events;
  }

  void take_batch() {
    const std::list<ReadPosition> events = merge_buffers();
    EventBatch batch;
    for (const ReadPosition& event : events) batch.events.push_back({event.timestamp, event.story, event.operation_id});
    if (!*tracker_.finish_batch(batch)) return;
    for (const Event& event : batch.events) {
      (event.provisional ? provisional_events : final_events)
          .push_back({event.timestamp, std::string(event.story), std::string(event.operation_id)});
    }
    marks.push_back({batch.complete_through, *decode_cursor(batch.cursor), final_events.size()});
    verdict = batch.verdict;
  }

  SeededRandom random_;
  bool is_follow_;
  bool allows_provisional_ = false;
  VerdictTracker tracker_;
  std::list<ModelShard> shards_;
};

void expect_final_prefixes(const RandomRead& read) {
  Timestamp previous_complete_through;
  for (const RandomRead::Mark& mark : read.marks) {
    ASSERT_GE(mark.complete_through, std::exchange(previous_complete_through, mark.complete_through));
    ASSERT_GE(mark.cursor.timestamp, mark.complete_through);
    // Includes the events that were appended after the batch.
    const std::vector<ReadPosition> expected = read.list_stored_events(mark.cursor);
    ASSERT_TRUE(std::ranges::equal(expected, std::span(read.final_events).first(mark.final_event_count)));
  }
}

TEST(VerdictTrackerTest, ReplayReturnsExactlyTheFinalEventsBelowEachCursor) {
  size_t incomplete_count = 0;
  for (uint64_t seed = 1; seed <= 3000; ++seed) {
    SCOPED_TRACE(seed);
    RandomRead read(seed, false);
    read.run_until_finished();
    ASSERT_NO_FATAL_FAILURE(expect_final_prefixes(read));
    ASSERT_EQ(read.verdict->complete, !read.was_frozen);
    ASSERT_EQ(read.verdict->closes_at.has_value(), read.was_frozen);
    ASSERT_EQ(read.final_events, read.list_stored_events({read.verdict->complete_through}));
    ASSERT_TRUE(std::ranges::is_sorted(read.provisional_events));
    for (const ReadPosition& event : read.provisional_events)
      ASSERT_GE(event.timestamp, read.verdict->complete_through);
    incomplete_count += !read.verdict->complete;
  }
  EXPECT_GT(incomplete_count, 500);
}

TEST(VerdictTrackerTest, FollowReturnsExactlyTheFinalEventsBelowEachCursor) {
  for (uint64_t seed = 1; seed <= 1000; ++seed) {
    SCOPED_TRACE(seed);
    RandomRead read(seed, true);
    read.run_until_finished();
    ASSERT_NO_FATAL_FAILURE(expect_final_prefixes(read));
    ASSERT_THAT(read.provisional_events, testing::IsEmpty());
  }
}

TEST(VerdictTrackerTest, BufferedRegistryEntryHoldsBackTheOtherStories) {
  VerdictTracker tracker({}, kEnd, false);
  VerdictTracker::Source registry(tracker, "c/", true, {}, kEnd);
  registry.record_progress({kEnd}, kEnd);
  registry.set_first_buffered(make_timestamp(7));
  EXPECT_EQ(tracker.get_frontier(), OrderKey{make_timestamp(7)});
  EventBatch batch;
  EXPECT_FALSE(*tracker.finish_batch(batch));

  registry.set_first_buffered(std::nullopt);
  ASSERT_TRUE(*tracker.finish_batch(batch));
  EXPECT_TRUE(batch.verdict.value().complete);
}

TEST(VerdictTrackerTest, UnopenedSuccessorCountsAsClosedThroughItsFloor) {
  VerdictTracker tracker({}, Timestamp::max(), true);
  VerdictTracker::Source successor(tracker, "c/s", false, {}, Timestamp::max());
  successor.set_floor(make_timestamp(9));
  EventBatch batch;
  ASSERT_TRUE(*tracker.finish_batch(batch));
  EXPECT_EQ(batch.complete_through, make_timestamp(9));
}

TEST(VerdictTrackerTest, EventInsideAReportedRangeIsDataLoss) {
  VerdictTracker tracker({}, Timestamp::max(), true);
  VerdictTracker::Source source(tracker, "c/s", false, {}, Timestamp::max());
  source.record_progress({kEnd}, kEnd);
  EventBatch batch;
  ASSERT_TRUE(*tracker.finish_batch(batch));
  batch.events.push_back({kEnd - 1ns, "c/s", "late"});
  EXPECT_EQ(tracker.finish_batch(batch).error().code, ErrorCode::kDataLoss);
}

}  // namespace
}  // namespace storylog
