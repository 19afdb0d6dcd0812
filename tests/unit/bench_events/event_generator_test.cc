#include "bench/events/event_generator.h"

#include <gtest/gtest.h>
#include <lz4.h>
#include <zstd.h>

#include <set>

namespace storylog::bench {
namespace {

constexpr uint32_t kWriterCount = 20;

PayloadHeader make_header(uint32_t event_index) {
  return {event_index % kWriterCount, event_index / kWriterCount, std::chrono::microseconds(event_index * 977)};
}

std::string generate_block(const EventGeneratorOptions& options) {
  EventGenerator generator(options);
  std::string block;
  for (uint32_t index = 0; index < 128; ++index) block += generator.generate_event(0, make_header(index)).event.payload;
  return block;
}

double compute_zstd_ratio(const std::string& block) {
  std::string output(ZSTD_compressBound(block.size()), '\0');
  return static_cast<double>(block.size()) /
         static_cast<double>(ZSTD_compress(output.data(), output.size(), block.data(), block.size(), 1));
}

double compute_lz4_ratio(const std::string& block) {
  const int size_bytes = static_cast<int>(block.size());
  std::string output(LZ4_compressBound(size_bytes), '\0');
  return static_cast<double>(size_bytes) /
         LZ4_compress_default(block.data(), output.data(), size_bytes, static_cast<int>(output.size()));
}

TEST(EventGenerator, CompressesLikeRealEvents) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const std::string block = generate_block({.seed = seed});
    EXPECT_NEAR(compute_zstd_ratio(block), 4.6, 0.6);
    EXPECT_NEAR(compute_lz4_ratio(block), 2.6, 0.3);
  }
}

TEST(EventGenerator, IncompressibleOptionDefeatsCompression) {
  EXPECT_LT(compute_zstd_ratio(generate_block({.is_incompressible = true})), 1.1);
}

TEST(EventGenerator, GeneratesDistinctEventsWithTheRequestedSizeAndKindShare) {
  constexpr uint32_t kEventCount = 20'000;
  EventGenerator generator;
  std::set<std::string> bodies;
  double total_bytes = 0;
  double rare_count = 0;
  for (uint32_t index = 0; index < kEventCount; ++index) {
    const NewEvent event = generator.generate_event(0, make_header(index)).event;
    bodies.emplace(event.payload.substr(kPayloadHeaderBytes));
    total_bytes += static_cast<double>(event.payload.size());
    rare_count += event.kind == kRareKind ? 1 : 0;
  }
  EXPECT_EQ(bodies.size(), kEventCount);
  EXPECT_NEAR(total_bytes / kEventCount, 1024, 16);
  EXPECT_NEAR(rare_count / kEventCount, 0.01, 0.003);
}

TEST(EventGenerator, RespectsSizeLimits) {
  for (const size_t payload_bytes : {kMinPayloadBytes, kMaxPayloadBytes}) {
    EventGenerator generator({.payload_bytes = payload_bytes});
    for (uint32_t index = 0; index < 20; ++index) {
      const NewEvent event = generator.generate_event(0, make_header(index)).event;
      EXPECT_LE(event.payload.size(), kMaxPayloadBytes);
      EXPECT_TRUE(parse_payload_header(event.kind, event.run_id, event.payload));
    }
  }
}

TEST(PayloadHeader, RoundTripsAndDetectsEveryChangedByte) {
  EventGenerator generator;
  const PayloadHeader header{0xabcdef, 0x123456789a, std::chrono::microseconds(0xfedcba98765432)};
  const GeneratedEvent generated = generator.generate_event(3, header);
  const NewEvent& event = generated.event;
  const PayloadHeader parsed = parse_payload_header(event.kind, event.run_id, event.payload).value();
  EXPECT_EQ(parsed.writer_index, header.writer_index);
  EXPECT_EQ(parsed.sequence, header.sequence);
  EXPECT_EQ(parsed.send_time, header.send_time);
  EXPECT_EQ(parsed.checksum, generated.checksum);

  EXPECT_FALSE(parse_payload_header("other", event.run_id, event.payload));
  EXPECT_FALSE(parse_payload_header(event.kind, "other", event.payload));
  for (size_t index = 0; index < event.payload.size(); ++index) {
    std::string payload(event.payload);
    payload[index] ^= 0x20;
    EXPECT_FALSE(parse_payload_header(event.kind, event.run_id, payload)) << index;
    EXPECT_FALSE(parse_payload_header(event.kind, event.run_id, event.payload.substr(0, index))) << index;
  }
}

}  // namespace
}  // namespace storylog::bench
