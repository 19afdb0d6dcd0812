#include "client/read/sources/page_buffer.h"

#include <gtest/gtest.h>

#include <list>

#include "schema/protocol/read_messages.h"

namespace storylog {
namespace {

class PageBufferTest : public testing::Test {
 protected:
  void add_sources(size_t count) {
    while (buffers_.size() < count)
      buffers_.emplace_back(tracker_, usage_, "c/s", 1, StoryPosition{}, Timestamp::max()).allow_large_pages();
  }

  VerdictTracker tracker_{{}, Timestamp::max(), true};
  ReadUsage usage_{.page_bytes = kMiB, .request_memory = [this](size_t min_bytes) {
                     usage_.max_buffered_bytes = std::max(usage_.max_buffered_bytes, min_bytes);
                   }};
  std::list<PageBuffer> buffers_;
};

TEST_F(PageBufferTest, ReservedBudgetLetsSixteenShardsPrefetchFullPages) {
  add_sources(16);
  const std::string payload(kMiB, 'x');
  std::string records;
  for (const char* operation_id : {"a", "b", "c"})
    append_event_record(records, {.timestamp = Timestamp(1s), .operation_id = operation_id, .payload = payload});
  const SharedBytes page(std::move(records));
  for (PageBuffer& buffer : buffers_) ASSERT_TRUE(buffer.append_page(page, {Timestamp(2s)}, Timestamp(3s)));
  for (PageBuffer& buffer : buffers_) EXPECT_FALSE(buffer.should_fetch());

  buffers_.front().reserve_prefetch_budget();
  for (PageBuffer& buffer : buffers_) {
    EXPECT_TRUE(buffer.should_fetch());
    EXPECT_EQ(buffer.get_page_size_bytes(), kMaxPageBytes);
  }
}

TEST_F(PageBufferTest, ReservedBudgetIsBounded) {
  add_sources(1000);
  buffers_.front().reserve_prefetch_budget();
  EXPECT_EQ(usage_.max_buffered_bytes, 480 * kMiB);
}

}  // namespace
}  // namespace storylog
