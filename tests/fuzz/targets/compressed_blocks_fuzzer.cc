// The compressed form of log entries and read pages.
#include "core/compressed_blocks.h"
#include "fuzz/targets/fuzz_target.h"

namespace storylog::fuzz {

std::string generate_seed(ValueGenerator& generator) {
  std::string blocks;
  while (generator.draw_bool()) append_compressed_blocks(blocks, generator.draw_bytes(400));
  if (generator.draw_bool(0.1)) append_compressed_blocks(blocks, std::string(generator.draw_integer(0, 140'000), 'x'));
  return blocks;
}

bool check_input(std::string_view input) {
  constexpr uint32_t kMaxContentBytes = 150'000;
  const Result<std::string> content = decompress_blocks(input, kMaxContentBytes);
  if (!content) return false;
  STORYLOG_CHECK(content->size() <= kMaxContentBytes);
  std::string blocks;
  append_compressed_blocks(blocks, *content);
  STORYLOG_CHECK(*decompress_blocks(blocks, content->size()) == *content);
  return true;
}

}  // namespace storylog::fuzz
