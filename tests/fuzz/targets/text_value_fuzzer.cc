// Timestamps, durations, sizes, addresses and the other values of arguments and settings.
#include "client/threaded/endpoint.h"
#include "core/names.h"
#include "core/text_values.h"
#include "fuzz/targets/fuzz_target.h"
#include "json/base64.h"
#include "storage/segment/segment_file.h"
#include "storylog/read.h"

namespace storylog::fuzz {
namespace {

template <typename T>
bool check_value(std::string_view text) {
  T value{};
  if (!parse_value(text, value)) return false;
  T parsed_again{};
  STORYLOG_CHECK(parse_value(format_value(value), parsed_again) && parsed_again == value);
  return true;
}

bool check_timestamp(std::string_view text) {
  const Result<Timestamp> timestamp = parse_timestamp(text);
  if (timestamp) STORYLOG_CHECK(*parse_timestamp(format_timestamp(*timestamp)) == *timestamp);
  return parse_time_bound(text).has_value();
}

bool check_base64(std::string_view text) {
  STORYLOG_CHECK(*decode_base64(encode_base64(text)) == text);
  return decode_base64(text).has_value();
}

}  // namespace

std::string generate_seed(ValueGenerator& generator) {
  return generator.draw_choice({"2027-01-08T01:02:03.5+05:30", "2261-12-31t23:59:59Z", "1799370123000000000",
                                "now-1.5h", "36525d", "0.25ms", "64MiB", "1e-3", "true", "a:1, [::1]:7400",
                                "chronicle/story", "aGk=", "00000000000000ab.segments"});
}

bool check_input(std::string_view input) {
  check_value<std::vector<std::string>>(input);
  return std::max({check_value<bool>(input), check_value<uint64_t>(input), check_value<double>(input),
                   check_value<Duration>(input), check_timestamp(input), check_base64(input),
                   parse_endpoint(input).has_value(), validate_story_path(input).has_value(),
                   parse_segment_file_name(input) != SegmentFileId{}});
}

}  // namespace storylog::fuzz
