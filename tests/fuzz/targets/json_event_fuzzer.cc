// JSON Lines of events to append. The first byte is the size of each read.
#include "fuzz/targets/fuzz_target.h"
#include "json/event_decoder.h"
#include "json/event_splitter.h"
#include "json/json_forms.h"

namespace storylog::fuzz {
namespace {

constexpr const char* kStory = "a/b";
constexpr size_t kMaxLineBytes = 2000;

std::vector<std::string> split_lines(std::string_view stream, size_t read_size_bytes) {
  std::vector<std::string> lines;
  EventSplitter splitter(kMaxLineBytes, [&](uint64_t /*line_number*/, const Result<std::string_view>& line) {
    lines.emplace_back(line ? *line : line.error().message);
  });
  for (size_t offset = 0; offset < stream.size(); offset += read_size_bytes) {
    splitter.add_bytes(stream.substr(offset, read_size_bytes));
  }
  splitter.finish_input();
  return lines;
}

// The output of a replay is valid input for an append.
void check_round_trip(const NewEvent& event) {
  const Event stored{event.timestamp.value_or(Timestamp()),
                     kStory,
                     event.operation_id.value_or("id"),
                     event.kind,
                     event.run_id,
                     event.payload};
  std::string line;
  append_event_json(line, stored);
  STORYLOG_CHECK(json::parse(line).is_object());
  EventDecoder decoder(kStory);
  const NewEvent decoded = *decoder.decode_event(line);
  STORYLOG_CHECK(decoded.payload == stored.payload && decoded.kind == stored.kind && decoded.run_id == stored.run_id);
  STORYLOG_CHECK(decoded.operation_id == stored.operation_id && decoded.timestamp == stored.timestamp);
}

}  // namespace

std::string generate_seed(ValueGenerator& generator) {
  std::string input(1, static_cast<char>(generator.draw_integer(0, 2)));
  do {
    input +=
        generator.draw_choice({R"({"payload":"\u00e9\ud83d\ude00\n","kind":"k","run_id":null})",
                               R"({"payload": {"a": [1e9, -0.5, true, null]}, "story": "a/b", "timestamp": 17})",
                               R"({"payload_base64":"/wA=","operation_id":"x","timestamp":"2027-01-08T01:02:03Z"})",
                               "\xef\xbb\xbf{\"payload\":12}"});
    input += generator.draw_choice({"\n", "\r\n\r\n"});
  } while (generator.draw_bool(0.1));
  return input;
}

bool check_input(std::string_view input) {
  if (input.empty()) return false;
  const std::vector<std::string> lines = split_lines(input.substr(1), input.size());
  STORYLOG_CHECK(lines == split_lines(input.substr(1), load_value<uint8_t>(input.data()) + 1));
  EventDecoder decoder(kStory);
  EventDecoder raw_decoder(kStory, RawFieldPaths{"kind", "payload.a", "payload.a.b", "timestamp"});
  bool are_all_valid = true;
  for (const std::string& line : lines) {
    const Result<NewEvent> event = decoder.decode_event(line);
    STORYLOG_CHECK(event.has_value() == EventDecoder(kStory).decode_event(line).has_value(),
                   "earlier lines had an effect");
    if (event) check_round_trip(*event);
    const Result<NewEvent> raw_event = raw_decoder.decode_event(line);
    STORYLOG_CHECK(!raw_event || ObjectScanner().validate_value(raw_event->payload));
    are_all_valid = are_all_valid && event;
  }
  return are_all_valid;
}

}  // namespace storylog::fuzz
