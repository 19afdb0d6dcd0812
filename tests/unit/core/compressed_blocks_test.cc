#include "core/compressed_blocks.h"

#include <gtest/gtest.h>

#include "core/bytes.h"
#include "core/format.h"
#include "core/hash.h"
#include "core/units.h"

namespace storylog {
namespace {

std::string compress_content(std::string_view content) {
  std::string blocks;
  append_compressed_blocks(blocks, content);
  return blocks;
}

std::string make_text(size_t size_bytes) {
  std::string text;
  while (text.size() < size_bytes) text += fmt::format(R"({{"kind": "checkpoint", "step": {}}})", text.size());
  return text.substr(0, size_bytes);
}

TEST(CompressedBlocks, RoundTripsEverySizeClass) {
  for (const size_t size_bytes : {size_t{0}, size_t{1}, kKiB, 63 * kKiB, 63 * kKiB + 1, kMiB}) {
    const std::string text = make_text(size_bytes);
    EXPECT_EQ(*decompress_blocks(compress_content(text), size_bytes), text);
  }
  EXPECT_LT(compress_content(make_text(kMiB)).size(), kMiB / 2);
}

TEST(CompressedBlocks, StoresIncompressibleContentAsIs) {
  std::string content;
  while (content.size() < 100 * kKiB) content += view_bytes(compute_hash64(view_bytes(content.size())));
  EXPECT_EQ(compress_content(content).size(), content.size() + 8);
  EXPECT_EQ(*decompress_blocks(compress_content(content) + compress_content("tail"), kMiB), content + "tail");
}

TEST(CompressedBlocks, RejectsTruncatedOversizedAndMalformedInput) {
  std::string blocks = compress_content(make_text(kKiB));
  for (size_t size = 1; size < blocks.size(); ++size) EXPECT_FALSE(decompress_blocks(blocks.substr(0, size), kMiB));
  EXPECT_FALSE(decompress_blocks(blocks, kKiB - 1));
  blocks[0] ^= 1;
  EXPECT_FALSE(decompress_blocks(blocks, kMiB));
}

}  // namespace
}  // namespace storylog
