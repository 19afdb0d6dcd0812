#include "json/json_forms.h"

#include <gtest/gtest.h>

#include "json/event_decoder.h"

namespace storylog {
namespace {

TEST(JsonFormsTest, EncodesAProvisionalBinaryEvent) {
  std::string text;
  append_event_json(text, {make_timestamp(4), "c/s", "a\"b", "k", "", "\xff", true});
  EXPECT_EQ(text, R"({"timestamp":"1970-01-01T00:00:00.000000004Z","story":"c/s","operation_id":"a\"b",)"
                  R"("kind":"k","run_id":null,"payload_base64":"/w==","provisional":true})");
}

TEST(JsonFormsTest, PreservesEveryPayloadByte) {
  EventDecoder decoder("c/s");
  for (int byte = 0; byte < 256; ++byte) {
    const std::string payload = std::string(byte, 'x') + std::string(5000, static_cast<char>(byte)) + "é";
    std::string text;
    append_event_json(text, {.story = "c/s", .operation_id = "id", .payload = payload});
    const Result<NewEvent> event = decoder.decode_event(text);
    ASSERT_TRUE(event) << event.error().message;
    EXPECT_EQ(event->payload, payload);
  }
}

}  // namespace
}  // namespace storylog
