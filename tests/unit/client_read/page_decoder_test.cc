#include "client/read/sources/page_decoder.h"

#include <gtest/gtest.h>

#include "core/zstd_frame.h"

namespace storylog {
namespace {

// The attachment is one frame with three records of equal size, whose operation ids and kinds are "a", "b" and "c".
class PageDecoderTest : public testing::Test {
 protected:
  PageDecoderTest() {
    std::string content;
    for (const char* name : {"a", "b", "c"}) append_event_record(content, {{}, name, name, "run", "payload"});
    record_size_ = content.size() / 3;
    append_zstd_frame(frame_, content);
    request_.max_bytes = kMiB;
  }

  RecordLocation locate_record(uint32_t index, int64_t timestamp) const {
    return {make_timestamp(timestamp), 0, static_cast<uint32_t>(frame_.size()), index * record_size_, record_size_};
  }

  // Returns the operation id and timestamp of each event, or "error".
  std::string decode_events(const std::vector<RecordLocation>& locations) const {
    ReadShardReply reply;
    reply.next_position = {make_timestamp(9)};
    reply.record_locations = view_array<RecordLocation>(locations);
    const Result<SharedBytes> records = decode_page(request_, reply, SharedBytes(std::string(frame_)));
    if (!records) return "error";
    std::string text;
    for (const EventView event : EventRecords(records->view()))
      text += std::string(event.operation_id) + std::to_string(event.timestamp.time_since_epoch().count());
    return text;
  }

  ReadShardRequest request_;
  std::string frame_;
  uint32_t record_size_ = 0;
};

TEST_F(PageDecoderTest, ExtractsAllOrSomeRecordsOfAFrameInAnyOrder) {
  EXPECT_EQ(decode_events({locate_record(0, 1), locate_record(1, 2), locate_record(2, 3)}), "a1b2c3");
  EXPECT_EQ(decode_events({locate_record(0, 1), locate_record(2, 2), locate_record(1, 3)}), "a1c2b3");
  EXPECT_EQ(decode_events({locate_record(0, 1), locate_record(1, 2)}), "a1b2");
}

TEST_F(PageDecoderTest, OrdersEqualTimestampsByOperationId) {
  EXPECT_EQ(decode_events({locate_record(1, 1), locate_record(0, 1)}), "a1b1");
}

TEST_F(PageDecoderTest, AppliesTheRangeTheSizeLimitAndTheFilter) {
  const std::vector locations{locate_record(0, 1), locate_record(1, 2), locate_record(2, 3)};
  EXPECT_EQ(decode_events({locate_record(0, 1), locate_record(1, 9)}), "a1");
  request_.max_bytes = 2 * record_size_;
  EXPECT_EQ(decode_events(locations), "a1b2");
  request_.max_bytes = kMiB;
  request_.filter.kinds = {"b"};
  EXPECT_EQ(decode_events(locations), "b2");
}

TEST_F(PageDecoderTest, RejectsLocationsThatDivideAFrameInsideARecord) {
  std::vector locations{locate_record(0, 1), locate_record(1, 2), locate_record(2, 3)};
  ++locations[0].size;
  ++locations[1].content_offset;
  --locations[1].size;
  EXPECT_EQ(decode_events(locations), "error");
  EXPECT_EQ(decode_events({locate_record(3, 1)}), "error");
}

}  // namespace
}  // namespace storylog
