#include "json/raw_event_decoder.h"

#include <gmock/gmock.h>

namespace storylog {
namespace {

using testing::HasSubstr;

TEST(RawEventDecoderTest, KeepsTheTextOfAnyValue) {
  RawEventDecoder decoder({});
  for (const std::string payload :
       {R"({"b": 1.10,  "payload": "\u00e9"})", R"([{"a":1}])", R"("a\n")", "1e999", "null"}) {
    const std::string line = " " + payload + "\t\r";
    const Result<NewEvent> event = decoder.decode_event(line);
    ASSERT_TRUE(event) << event.error().message;
    EXPECT_THAT(*event, testing::FieldsAre(payload, "", "", std::nullopt, std::nullopt, std::nullopt, std::nullopt));
  }
}

TEST(RawEventDecoderTest, NormalizesNonFiniteNumbersAndUnpairedSurrogates) {
  RawEventDecoder decoder({.run_id = "a.run"});
  const Result<NewEvent> event = decoder.decode_event(R"({"loss": NaN, "a": {"run": "\ud83d"}} )");
  ASSERT_TRUE(event) << event.error().message;
  EXPECT_EQ(event->payload, "{\"loss\": \"NaN\"\t, \"a\": {\"run\": \"\\ufffd\"}}");
  EXPECT_EQ(event->run_id, "\uFFFD");
  EXPECT_EQ(decoder.decode_event(R"({"": NaN})")->payload, "{\"\": \"NaN\"\t}");
}

TEST(RawEventDecoderTest, RefusesAnOperationIdWithAnUnpairedSurrogate) {
  RawEventDecoder decoder({.operation_id = "id"});
  const Result<NewEvent> event = decoder.decode_event(R"({"id": "\ud800"})");
  ASSERT_FALSE(event);
  EXPECT_THAT(event.error().message, HasSubstr("unpaired surrogate"));
  EXPECT_EQ(decoder.decode_event(R"({"id": "a", "text": "\ud800"})")->operation_id, "a");
}

TEST(RawEventDecoderTest, FindsMembersByPathAndForgetsThemAtTheNextLine) {
  RawEventDecoder decoder({.kind = "log.level", .run_id = "job.run.id", .operation_id = "job.step"});
  const std::vector<std::tuple<std::string, std::string, std::string, std::optional<std::string>>> cases = {
      {R"({"log":{"level":"info"},"job":{"step":1.50,"run":{"id":-7}}})", "info", "-7", "1.50"},
      {R"({"log.level":"a","log":{"level":"b"},"job":{"run.id":"null"}})", "a", "null", std::nullopt},
      {R"({"log":{"level":"b"},"log.level":"a","job.run":{"id":"true"},"job.step":null})", "a", "true", std::nullopt},
      {R"({"log":"{\"level\":\"a\"}","job":[{"step":1}],"level":"a","":{"":1},"jo":{"step":1}})", "", "", std::nullopt},
      {R"({"job":{"step":1,"step":2}})", "", "", "2"},
  };
  for (const auto& [line, kind, run_id, operation_id] : cases) {
    const Result<NewEvent> event = decoder.decode_event(line);
    ASSERT_TRUE(event) << line << event.error().message;
    EXPECT_THAT(*event, testing::FieldsAre(line, kind, run_id, operation_id, std::nullopt, std::nullopt, std::nullopt));
  }
}

TEST(RawEventDecoderTest, InfersTheUnitOfAUnixTime) {
  RawEventDecoder decoder({.occurred_at = "t"});
  const std::vector<std::pair<std::string, int64_t>> cases = {
      {"1800000000", 0},
      {"1.8e9", 0},
      {"1800000000.1234567891", 123456789},
      {R"("1800000000.5")", 500000000},
      {"1800000000123", 123000000},
      {"1800000000123.5", 123500000},
      {"1800000000123456", 123456000},
      {"1800000000123456789", 123456789},
      {R"("2027-01-15T09:00:00.25+01:00")", 250000000},
  };
  for (const auto& [value, fraction_ns] : cases) {
    const std::string line = R"({"t":)" + value + "}";
    const Result<NewEvent> event = decoder.decode_event(line);
    ASSERT_TRUE(event) << line << event.error().message;
    EXPECT_EQ(event->occurred_at, make_timestamp(1'800'000'000'000'000'000 + fraction_ns)) << line;
  }
}

TEST(RawEventDecoderTest, NamesTheCauseOfAFailure) {
  RawEventDecoder decoder({.run_id = "run", .occurred_at = "t"});
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"({"run":"a","loss":)", "invalid JSON at column 19"},
      {R"({"run":"a"}{"run":"b"})", "expected nothing after the object"},
      {R"({"loss":NaN} x)", "invalid JSON at column 9"},
      {R"([{"run":"a"}])", "expected an object"},
      {"{\"run\":\"\xff\"}", "not UTF-8"},
      {R"({"run":true})", R"(field "run" must be a string or a number)"},
      {R"({"run":{}})", R"(field "run" must be a string or a number)"},
      {R"({"t":12.5})", R"(field "t": 12.5 is not a Unix time)"},
      {R"({"t":NaN})", "not a Unix time"},
      {R"({"t":99999999999})", "outside the years"},
      {R"({"t":"2027-01-15T09:00:00"})", "RFC 3339 with an offset"},
  };
  for (const auto& [line, message] : cases) {
    const Result<NewEvent> event = decoder.decode_event(line);
    ASSERT_FALSE(event) << line;
    EXPECT_THAT(event.error().message, HasSubstr(message));
  }
  for (const char* line : {"plain text", "1 2", R"({"a":1} x)", "[1,"})
    EXPECT_FALSE(RawEventDecoder({}).decode_event(line));
}

}  // namespace
}  // namespace storylog
