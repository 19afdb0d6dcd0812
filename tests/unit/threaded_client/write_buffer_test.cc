#include <gtest/gtest.h>

#include <future>

#include "core/units.h"
#include "unreachable_client.h"

namespace storylog {
namespace {

Error wait_for_callback_error(const Writer& writer) {
  const auto result = std::make_shared<std::promise<AppendResult>>();
  std::future<AppendResult> future = result->get_future();
  writer.append({"payload"}, [result](AppendResult value) { result->set_value(std::move(value)); });
  return future.get().error();
}

TEST(WriteBufferTest, AnOrderedWriterFailsTheCallbacksAfterATimeoutUntilItIsFlushed) {
  const Client client = create_unreachable_client({});
  const Writer writer = client.story("lab/run").writer({.timeout = 1ms});
  for (int round_index = 0; round_index < 2; ++round_index) {
    EXPECT_TRUE(wait_for_callback_error(writer).message.starts_with("the append timed out"));
    EXPECT_EQ(wait_for_callback_error(writer).message, "the event was not sent, because an earlier one timed out");
    EXPECT_TRUE(writer.flush());
  }
}

TEST(WriteBufferTest, DirectAppendsAreNotRefusedForTheirTotalSize) {
  const Client client = create_unreachable_client({});
  const Story story = client.story("lab/run");
  const std::string payload(kMiB, 'x');
  std::atomic<size_t> result_count = 0;
  for (size_t index = 0; index < 260; ++index) story.append({payload}, 5min, [&](const auto&) { ++result_count; });
  EXPECT_EQ(result_count, 0);
  EXPECT_TRUE(client.close(0s));
}

}  // namespace
}  // namespace storylog
