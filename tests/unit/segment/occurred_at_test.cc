#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "core/units.h"
#include "storage/segment/block_codec.h"

namespace storylog {
namespace {

constexpr Timestamp kStart = make_timestamp(1'800'000'000'000'000'000);
constexpr size_t kEventCount = 128;

// Returns the size of the block, after checking that it decodes to `events`.
size_t check_round_trip(const std::vector<EventView>& events) {
  std::vector<const EventView*> pointers(events.size());
  std::ranges::transform(events, pointers.begin(), [](const EventView& event) { return &event; });
  std::string bytes;
  const SegmentBlock block = append_block(bytes, pointers);
  std::vector<char> buffer(block.record_bytes);
  std::vector<EventView> decoded_events;
  EXPECT_TRUE(decode_block(block, bytes, {}, buffer, decoded_events));
  EXPECT_EQ(decoded_events, events);
  return bytes.size();
}

TEST(OccurredAtTest, BlockPreservesEveryValue) {
  const std::vector<std::optional<Timestamp>> values = {
      std::nullopt,     kStart,           kStart + 1ns,          kStart - 1000h,      Timestamp(),
      Timestamp::min(), Timestamp::max(), make_timestamp(-1000), make_timestamp(-616)};
  std::vector<EventView> events;
  for (const auto& first : values) {
    for (const auto& second : values) {
      events.push_back({kStart + events.size() * 1ms, "id", "", "", "", first});
      events.push_back({kStart + events.size() * 1ms, "id", "", "", "", second});
    }
  }
  check_round_trip(events);
}

TEST(OccurredAtTest, DefaultTimesTakeUnderFourBytes) {
  std::mt19937_64 random(1);  // NOLINT(*-msc51-cpp, *-msc32-c)
  for (const Duration mean_interval : std::initializer_list<Duration>{10us, 20ms, 1s}) {
    for (const bool is_spooled : {false, true}) {
      std::vector<EventView> events;
      Timestamp time = kStart;
      for (size_t index = 0; index < kEventCount; ++index) {
        time += Duration(random() % (2 * mean_interval.count()));
        const Timestamp stamp = is_spooled ? kStart + 1h + Duration(index) : time + Duration(random() % 20'000'000);
        events.push_back({stamp, "id", "", "", "", std::chrono::floor<std::chrono::microseconds>(time)});
      }
      const size_t size_bytes = check_round_trip(events);
      for (EventView& event : events) event.occurred_at.reset();
      EXPECT_LT(size_bytes - check_round_trip(events), 4 * kEventCount) << mean_interval.count() << " " << is_spooled;
    }
  }
}

}  // namespace
}  // namespace storylog
