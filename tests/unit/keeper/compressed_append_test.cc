#include <random>

#include "client/read/sources/page_decoder.h"
#include "core/compressed_batch.h"
#include "core/zstd_frame.h"
#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

// Every 50th event has the kind "rare".
std::vector<TestEvent> make_batch(std::string_view prefix) {
  std::mt19937 random(1);
  std::vector<TestEvent> events = make_events(prefix, 100);
  for (size_t index = 0; index < events.size(); ++index) {
    events[index].kind = index % 50 == 7 ? "rare" : "common";
    events[index].payload = fmt::format("{:.<{}}", random(), 200 + index);
  }
  return events;
}

class CompressedAppendTest : public KeeperFixture {
 protected:
  Result<AppendReply> send_compressed(std::string batch) {
    AppendRequest request = make_append_request();
    request.is_compressed = true;
    return wait_for_reply(send_request(get_leader_index(kFirstPartition), request, SharedBytes(std::move(batch))));
  }

  std::vector<EventOutcome> append_batch(const std::vector<TestEvent>& events) {
    std::vector<EventOutcome> outcomes = list_outcomes(*send_compressed(compress_batch(encode_events(events).view())));
    for (size_t index = 0; index < events.size(); ++index) {
      if (outcomes.at(index).first != AppendStatus::kStored) continue;
      stored_events_.emplace_back(events[index]).timestamp = outcomes[index].second;
    }
    return outcomes;
  }

  Result<SharedBytes> decode_reply(const ReadShardRequest& request, ReadShardReply& reply,
                                   const SharedBytes& attachment) {
    if (!is_large_page(reply, attachment)) return decode_page(request, reply, attachment);
    std::optional<Result<SharedBytes>> page;
    decode_large_page(session_, request, reply, attachment, {},
                      [&](const ReadShardReply& refined, Result<SharedBytes> records) {
                        reply = refined;
                        page = std::move(records);
                      });
    simulator_.run_until([&] { return page.has_value(); });
    return page.value();
  }

  std::string read_records(ReadShardRequest request) {
    std::string records;
    while (request.position.timestamp < request.end) {
      const auto response = send_read(request);
      ReadShardReply reply = *wait_for_reply(response);
      received_bytes_ += response->attachment.size();
      const SharedBytes page = *decode_reply(request, reply, response->attachment);
      EXPECT_TRUE(page.size() <= request.max_bytes || *count_event_records(page.view()) == 1);
      records.append(page.view());
      if (std::exchange(request.position, reply.next_position) >= reply.next_position) break;
    }
    return records;
  }

  void expect_stored_events(uint32_t max_page_bytes, const EventFilter& filter = {}) {
    simulator_.run_for(4 * kWindow);
    std::vector<TestEvent> events = stored_events_;
    std::ranges::sort(events, {}, [](const TestEvent& event) { return std::tie(event.timestamp, event.operation_id); });
    ReadShardRequest request = make_read_request();
    request.end = events.back().timestamp + 1ns;
    request.filter = filter;
    request.max_bytes = max_page_bytes;
    std::erase_if(events, [&](const TestEvent& event) { return !matches_filter(filter, event.kind, ""); });
    received_bytes_ = 0;
    EXPECT_EQ(read_records(request), encode_events(events).view()) << max_page_bytes;
  }

  Session session_{simulator_.start_process("reader"), {"coordinator:1"}};
  std::vector<TestEvent> stored_events_;
  size_t received_bytes_ = 0;
};

TEST_F(CompressedAppendTest, ServesTheClientsFramesInPagesOfAnySize) {
  append_batch(make_batch("first"));
  stored_events_.push_back({"uncompressed", append_events({{"uncompressed"}}).at(0).second});
  append_batch(make_batch("second"));
  restart_follower(kFirstPartition);
  for (const uint32_t max_page_bytes : {1, 1000, 30'000, 1'000'000}) expect_stored_events(max_page_bytes);
  EXPECT_LT(received_bytes_, encode_events(stored_events_).size() / 4);
}

TEST_F(CompressedAppendTest, SendsOnlyTheLastEventOfEachKindForLatest) {
  std::vector<TestEvent> events = make_batch("first");
  append_batch({events[0]});  // The next batch thus starts with a duplicate, which is in no event group.
  append_batch(events);
  const TestEvent last_rare = stored_events_.at(57);
  TestEvent last_common{.operation_id = "uncompressed", .kind = "common"};
  last_common.timestamp = append_events({last_common}).at(0).second;
  restart_follower(kFirstPartition);
  simulator_.run_for(4 * kWindow);
  ReadShardRequest request = make_read_request();
  request.selection.mode = SelectionMode::kLatest;
  request.end = last_common.timestamp + 1ns;
  EXPECT_EQ(read_records(request), encode_events({last_rare, last_common}).view());
  request.end = last_common.timestamp;
  EXPECT_EQ(read_records(request), encode_events({last_rare, stored_events_.back()}).view());
}

TEST_F(CompressedAppendTest, ServesASmallBatchAsTheClientsOneFrame) {
  size_t sent_bytes = 0;
  for (const size_t event_count : {2, 8, 1}) {
    std::vector<TestEvent> events = make_batch(fmt::format("batch-{}-", event_count));
    events.resize(event_count);
    const std::string batch = compress_batch(encode_events(events).view());
    EXPECT_EQ(*decompress_zstd_frame(batch), encode_events(events).view());
    sent_bytes += batch.size();
    append_batch(events);
  }
  restart_follower(kFirstPartition);
  expect_stored_events(kMiB, {.kinds = {"rare"}});
  for (const uint32_t max_page_bytes : {1, 1000, 1'000'000}) expect_stored_events(max_page_bytes);
  EXPECT_EQ(received_bytes_, sent_bytes);
}

TEST_F(CompressedAppendTest, DecodesALargePageInParts) {
  for (size_t index = 0; index < 120; ++index) append_batch(make_batch(fmt::format("batch-{}-", index)));
  expect_stored_events(kMaxPageBytes);
  EXPECT_GT(received_bytes_, 100 * kKiB);
}

TEST_F(CompressedAppendTest, SendsOnlyTheFramesOfRareKindsForAFilterOnOne) {
  append_batch(make_batch("id"));
  expect_stored_events(kMiB);
  const size_t unfiltered_bytes = received_bytes_;
  expect_stored_events(kMiB, {.kinds = {"rare"}});
  EXPECT_LT(received_bytes_, unfiltered_bytes / 8);
}

TEST_F(CompressedAppendTest, ANewLeaderFindsDuplicatesAndConflictsFromTheDigests) {
  std::vector<TestEvent> events = make_batch("id");
  std::vector<EventOutcome> expected = convert_to_duplicates(append_batch(events));
  change_leader(kFirstPartition, 1);
  events[3].payload += "changed";
  expected[3].first = AppendStatus::kConflict;
  events[5].operation_id = "new";
  const std::vector<EventOutcome> outcomes = append_batch(events);
  expected[5] = {AppendStatus::kStored, stored_events_.back().timestamp};
  EXPECT_EQ(outcomes, expected);
  expect_stored_events(kMiB);
}

TEST_F(CompressedAppendTest, KeepsTheFramesOfABatchWithDuplicatesAndConflicts) {
  std::vector<TestEvent> events = make_batch("id");
  const std::vector<EventOutcome> originals = append_batch({events[0], events[7], events[40], events[99]});
  events[40].payload += "changed";
  events[60] = events[59];
  std::vector<EventOutcome> outcomes = append_batch(events);
  EXPECT_EQ(outcomes[40], EventOutcome(AppendStatus::kConflict, originals[2].second));
  EXPECT_EQ(stored_events_.size(), 99);

  change_leader(kFirstPartition, 1);
  for (auto& [status, timestamp] : outcomes) {
    if (status == AppendStatus::kStored) status = AppendStatus::kDuplicate;
  }
  EXPECT_EQ(append_batch(events), outcomes);
  expect_stored_events(kMiB, {.kinds = {"rare"}});
  for (const uint32_t max_page_bytes : {1, 1'000'000}) expect_stored_events(max_page_bytes);
  EXPECT_LT(received_bytes_, encode_events(stored_events_).size() / 4);
}

TEST_F(CompressedAppendTest, OrdersBatchesWithAndBeforeSuppliedTimestamps) {
  std::vector<TestEvent> events = make_batch("supplied");
  events[10].timestamp = events[20].timestamp = simulator_.get_time() + kWindow;
  append_batch(events);
  EXPECT_LT(append_batch(make_batch("stamped")).back().second, events[10].timestamp);
  for (const uint32_t max_page_bytes : {1, 1'000'000}) expect_stored_events(max_page_bytes);
}

TEST_F(CompressedAppendTest, RefusesATruncatedOrOversizedBatch) {
  const std::string batch = compress_batch(encode_events(make_batch("id")).view());
  EXPECT_THAT(send_compressed(batch.substr(0, batch.size() - 1)), IsError(ErrorCode::kInvalidArgument));
  const TestEvent large_event{.operation_id = "id", .payload = std::string(kMaxPayloadBytes, 'x')};
  EXPECT_THAT(send_compressed(compress_batch(encode_events({large_event, large_event}).view())),
              IsError(ErrorCode::kInvalidArgument));
}

TEST_F(CompressedAppendTest, TheClientRefusesLocationsOutsideTheAttachment) {
  append_batch(make_batch("id"));
  simulator_.run_for(3 * kWindow);
  const auto response = send_read(make_read_request());
  ReadShardReply reply = *wait_for_reply(response);
  for (size_t size = 0; size < response->attachment.size(); ++size) {
    EXPECT_THAT(decode_reply(make_read_request(), reply, response->attachment.substr(0, size)),
                IsError(ErrorCode::kDataLoss));
  }
}

}  // namespace
}  // namespace storylog::keeper
