// Cursors: the input as text, and as the bytes behind a valid checksum.
#include <boost/algorithm/hex.hpp>

#include "client/read/read_position.h"
#include "fuzz/event_generation.h"
#include "fuzz/targets/fuzz_target.h"

namespace storylog::fuzz {

std::string generate_seed(ValueGenerator& generator) {
  return serialize_versioned(
      ReadPosition{draw_event_timestamp(generator), generator.draw_bytes(5), generator.draw_bytes(5)});
}

bool check_input(std::string_view input) {
  Result<ReadPosition> position = decode_cursor(input);
  if (!position) {
    position = decode_cursor(boost::algorithm::hex_lower(std::string(input).append(view_bytes(compute_hash32(input)))));
  }
  if (!position) return false;
  STORYLOG_CHECK(*decode_cursor(encode_cursor(*position)) == *position);
  STORYLOG_CHECK(get_story_position(*position, "a/a").timestamp >= position->timestamp);
  return true;
}

}  // namespace storylog::fuzz
