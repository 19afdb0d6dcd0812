#include "keeper/entry_format.h"

#include "core/compressed_blocks.h"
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
  EXPECT_EQ(builder.take_content(kMiB).get_stored_bytes().view(), kPayload);
  EXPECT_TRUE(builder.take_content(kMiB).payload.empty());
}

TEST(EntryFormatTest, ReusesTheClientsCompressedBlocks) {
  const SharedBytes body(std::string(10 * kKiB, 'x'));
  std::string blocks;
  append_compressed_blocks(blocks, body.view());
  EntryBuilder builder;
  builder.add_section({.body = body});
  builder.add_section({.body = body, .compressed_body = SharedBytes(blocks)});
  builder.add_section({.body = body});
  const EntryContent content = builder.take_content(kMiB);
  EXPECT_THAT(content.compressed_payload.view(), testing::HasSubstr(blocks));
  EXPECT_EQ(*decompress_blocks(content.compressed_payload.view(), kMiB), content.payload.view());
}

TEST(EntryFormatTest, RefusesATruncatedPayloadAndAnUnknownVersion) {
  EXPECT_EQ(parse_entry_payload(kPayload)->at(0).shard, ShardId{7});
  for (size_t size = 2; size < kPayload.size(); ++size) EXPECT_FALSE(parse_entry_payload(kPayload.substr(0, size)));
  EXPECT_THAT(parse_entry_payload("\x02").error().message, testing::HasSubstr("format_version=2"));
}

}  // namespace
}  // namespace storylog::keeper
