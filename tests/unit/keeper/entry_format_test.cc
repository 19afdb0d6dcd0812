#include "keeper/state/entry_format.h"

#include "core/zstd_frame.h"
#include "unit/keeper/keeper_fixture.h"

namespace storylog::keeper {
namespace {

using std::string_view_literals::operator""sv;  // NOLINT(misc-unused-using-decls)

constexpr std::string_view kPayload =
    "\x01"
    "\x01\x07\0\0\0\0\0\0\0\x11\0\0\0\x09\0\0\0\0\0\0\0"
    "\0\0\0\0\0\0\0\x80\x01\0\0\0\x01\0\0ip"sv;

TEST(EntryFormatTest, WritesTheDocumentedLayout) {
  EntryBuilder builder;
  builder.add_section(
      {SectionType::kEvents, ShardId{7}, encode_events({{.operation_id = "i", .payload = "p"}}), make_timestamp(9)});
  EXPECT_EQ(builder.take_content().get_stored_bytes().view(), kPayload);
  EXPECT_TRUE(builder.take_content().payload.empty());
}

TEST(EntryFormatTest, WritesDigestsInTheDocumentedLayout) {
  const EventDigest digest{{1, 2}, 3, 4, 0, 1, 0, 5, 6};
  std::string frames;
  append_zstd_frame(frames, "common");
  append_zstd_frame(frames, "rare");
  const std::string body = encode_compressed_events(std::array{digest}, frames);
  EXPECT_EQ(body, std::string("\x01\0\0\0"
                              "\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\x03\0\0\0\0\0\0\0\x04\0\0\x40\x05\0\x06\0"sv) +
                      frames);
  EXPECT_EQ(view_bytes(EventDigest{.needs_id_record = 1}).substr(24, 4), "\0\0\0\x80"sv);
  EXPECT_EQ(view_bytes(EventDigest{.is_skipped = 1})[27], '\x20');
  EXPECT_EQ(view_bytes(EventDigest{.needs_id_record = 1})[27], '\x80');
  EXPECT_EQ(view_bytes(parse_compressed_events(body)->digests.at(0)), view_bytes(digest));
  EXPECT_EQ(*decompress_zstd_frame(parse_compressed_events(body)->frames[1]), "rare");
  for (size_t size = 0; size < body.size(); ++size) EXPECT_FALSE(parse_compressed_events(body.substr(0, size)));
}

TEST(EntryFormatTest, WritesEventGroupsInTheDocumentedLayout) {
  const std::array<EventDigest, 4> digests{{{}, {.is_skipped = 1}, {}, {}}};
  std::string frame;
  append_zstd_frame(frame, "records");
  const std::string body = encode_grouped_events(std::array{EventGroup{7, 2}, EventGroup{8, 1}}, digests, frame);
  EXPECT_EQ(body, std::string("\x02\0\x07\0\0\0\0\0\0\0\x02\0\x08\0\0\0\0\0\0\0\x01\0"sv) +
                      encode_compressed_events(digests, frame));
  EXPECT_EQ(parse_grouped_events(body)->run_kind_hashes, (std::vector<uint64_t>{7, 7, 8}));
  for (size_t size = 0; size < body.size(); ++size) EXPECT_FALSE(parse_grouped_events(body.substr(0, size)));
  for (const uint16_t event_count : {2, 4})
    EXPECT_FALSE(parse_grouped_events(encode_grouped_events(std::array{EventGroup{7, event_count}}, digests, frame)));
}

TEST(EntryFormatTest, RefusesATruncatedPayloadAndAnUnknownVersion) {
  EXPECT_EQ(parse_entry_payload(kPayload)->at(0).shard, ShardId{7});
  for (size_t size = 2; size < kPayload.size(); ++size) EXPECT_FALSE(parse_entry_payload(kPayload.substr(0, size)));
  EXPECT_THAT(parse_entry_payload("\x02").error().message, testing::HasSubstr("format_version=2"));
}

}  // namespace
}  // namespace storylog::keeper
