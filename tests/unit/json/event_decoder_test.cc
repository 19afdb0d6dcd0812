#include "json/event_decoder.h"

#include <gmock/gmock.h>

namespace storylog {
namespace {

TEST(EventDecoderTest, DecodesEveryFieldAndForgetsThemAtTheNextEvent) {
  EventDecoder decoder("c/s");
  Result<NewEvent> event = decoder.decode_event(
      R"( {"kind":"k", "run_id" : "r","operation_id":"\u00e9","story":"c/s","timestamp":1800000000000000001,"occurred_at":"1970-01-01T00:00:00.000000007Z","payload":"a\n\"b\""} )");
  ASSERT_TRUE(event) << event.error().message;
  EXPECT_THAT(*event, testing::FieldsAre("a\n\"b\"", "k", "r", "é", make_timestamp(1800000000000000001), std::nullopt,
                                         make_timestamp(7)));

  event = decoder.decode_event(R"({"payload_base64":"/wA=","kind":null})");
  ASSERT_TRUE(event);
  EXPECT_THAT(*event, testing::FieldsAre(std::string("\xff\0", 2), "", "", std::nullopt, std::nullopt, std::nullopt,
                                         std::nullopt));
}

TEST(EventDecoderTest, KeepsTheSourceTextOfOtherPayloads) {
  EventDecoder decoder("c/s");
  for (const std::string& payload : std::vector<std::string>{
           "0", "0.10", "-0", "1e999", "123456789012345678901234567890", "null", "true", R"([1.0, "\u00e9}"])",
           R"({"b": 1,  "a": {"b": 2}, "b": 3})", std::string(200, '[') + std::string(200, ']')}) {
    for (const char* suffix : {"}", " }\r", R"(,"kind":"k"})"}) {
      const Result<NewEvent> event = decoder.decode_event(R"({"payload": )" + payload + suffix);
      ASSERT_TRUE(event) << payload << event.error().message;
      EXPECT_EQ(event->payload, payload);
    }
  }
}

TEST(EventDecoderTest, NormalizesNonFiniteNumbersAndUnpairedSurrogatesInPayloads) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"NaN", "\"NaN\"\t"},
      {R"({"a": [Infinity, -Infinity], "NaN": "\"NaN]"})",
       "{\"a\": [\"Infinity\"\t, \"-Infinity\"\t], \"NaN\": \"\\\"NaN]\"}"},
      {R"("\ude00a\ud83d\ude00\uD83D")", "\uFFFDa\U0001F600\uFFFD"},
      {R"(["\\ud83d", "\ud83d"])", R"(["\\ud83d", "\ufffd"])"},
  };
  EventDecoder decoder("c/s");
  for (const auto& [payload, expected_payload] : cases) {
    const Result<NewEvent> event = decoder.decode_event(R"({"payload": )" + payload + R"( ,"kind":"k"})");
    ASSERT_TRUE(event) << payload << event.error().message;
    EXPECT_EQ(event->payload, expected_payload);
    EXPECT_EQ(event->kind, "k");
  }
}

TEST(EventDecoderTest, NamesTheCauseOfEachError) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"payload":1,"runid":"r"})", R"(unknown field "runid")"},
      {R"({"payload":1,"payload":2})", "appears twice"},
      {R"({"payload":1,"run_id":42})", R"("run_id" must be a string)"},
      {R"({"kind":"k"})", "exactly one of"},
      {R"({"payload":"a","payload_base64":"YQ=="})", "exactly one of"},
      {R"({"payload_base64":"*"})", "not valid base64"},
      {R"({"payload":1,"story":"c/other"})", "c/s"},
      {R"({"payload":1,"timestamp":"yesterday"})", "yesterday"},
      {R"({"payload":NaNs})", "invalid JSON"},
      {R"({"payload":[NaN,]})", "invalid JSON"},
      {R"({"payload":NaN,"operation_id":NaN})", "column 31"},
      {R"({"payload":"\ud83d","operation_id":"\ud83d"})", "invalid JSON"},
      {R"({"payload":01})", "invalid JSON"},
      {R"({"payload":1,})", "field name"},
      {R"({"payload":1}{"payload":2})", "nothing after"},
      {R"({"payload":"a)", "invalid JSON"},
      {R"({"payload":)", "invalid JSON"},
      {"[1]", "expected an object"},
      {"{\"payload\":\"\xe9t\xe9 2027\"}", "UTF-8"},
      {R"({"payload":)" + std::string(100000, '['), "too deep"},
  };
  EventDecoder decoder("c/s");
  for (const auto& [text, expected_cause] : cases) {
    const Result<NewEvent> event = decoder.decode_event(text);
    ASSERT_FALSE(event) << text;
    EXPECT_EQ(event.error().code, ErrorCode::kInvalidArgument);
    EXPECT_THAT(event.error().message, testing::HasSubstr(expected_cause));
  }
  EXPECT_TRUE(decoder.decode_event(R"({"payload":1})"));
}

}  // namespace
}  // namespace storylog
