#include "schema/claim_event.h"

#include <gmock/gmock.h>

#include "core/format.h"
#include "core/hash.h"

namespace storylog {
namespace {

constexpr Timestamp kStamp(1'800'000'000s);

std::optional<ClaimEvent> decode_payload(std::string_view operation_id, std::string_view payload,
                                         std::string_view kind = kClaimKind, std::string_view run_id = "run") {
  return decode_claim_event({kStamp, "chronicle/story", operation_id, kind, run_id, payload});
}

void expect_round_trip(const ClaimEvent& event, const std::string& operation_id) {
  const std::string payload = encode_claim_event(event, operation_id, kStamp);
  const std::string run_id = event.type == ClaimEventType::kCheckpoint ? "" : event.record.run_id;
  const std::optional<ClaimEvent> decoded =
      decode_payload(operation_id, payload, get_claim_event_kind(event.type), run_id);
  ASSERT_TRUE(decoded) << payload;
  EXPECT_EQ(decoded.value().type, event.type) << payload;
  EXPECT_EQ(decoded.value().record, event.record) << payload;
  EXPECT_EQ(decoded.value().payload, event.payload) << payload;
}

std::string format_step_id(int number) { return format_finish_id("job").substr(0, 39) + std::to_string(number); }

TEST(ClaimEventTest, TakeHasTheSpecifiedPayload) {
  const ClaimEvent take{.record = {.id = "job",
                                   .owner = "agent",
                                   .nonce = "n",
                                   .taken_at = kStamp,
                                   .payload_id = "job",
                                   .updated_at = kStamp,
                                   .lease = 30s,
                                   .lease_start = kStamp,
                                   .lease_clock = 5ns},
                        .payload = R"({"rate":1})"};
  EXPECT_EQ(encode_claim_event(take, "job", kStamp),
            R"({"owner":"agent","nonce":"n","id":"job","action":"take","generation":1,"format":2,"lease":"30s",)"
            R"("lease_clock":"5","payload":{"rate":1}})");
  expect_round_trip(take, "job");
}

TEST(ClaimEventTest, EveryTypeKeepsTheWholeState) {
  ClaimRecord record{.id = R"(job "1")",
                     .owner = "agent é",
                     .generation = 1'800'000'000'000'001,
                     .nonce = "n",
                     .run_id = "run",
                     .pool = "gpus",
                     .taken_at = kStamp - 9s,
                     .payload_id = "take",
                     .updated_at = kStamp - 1ns,
                     .lease = 1'000'000'001ns,
                     .lease_start = kStamp - 2s,
                     .lease_clock = -3s,
                     .fenced_until = kStamp + 1s,
                     .result_kind = "exit",
                     .extended_at = kStamp,
                     .is_kept_alive = true,
                     .unreleased_generations = {0, 1'800'000'000'000'000}};
  using enum ClaimEventType;
  for (const ClaimEventType type : {kTake, kPendingTake, kRenewal, kRelease, kCheckpoint}) {
    for (const ClaimPhase phase : {ClaimPhase::kTaken, ClaimPhase::kReleased, ClaimPhase::kRevoked}) {
      record.phase = phase;
      expect_round_trip({type, record}, "event");
    }
  }
  record.phase = ClaimPhase::kFinished;
  record.finished_at = kStamp;
  expect_round_trip({kFinish, record}, "finish");
  for (const std::string result : {"", "text", "[1, 2]", " 1", "\"quoted\"", "\xff"}) {
    record.result_id = "finish";
    record.result_hash = compute_hash64(result);
    expect_round_trip({kFinish, record, result}, "finish");
    for (const ClaimEventType type : {kFinishReference, kCheckpoint}) expect_round_trip({type, record}, "event");
  }
}

TEST(ClaimEventTest, ReadsATakeOfTheFirstRelease) {
  const ClaimEvent take = decode_payload("job", R"({"owner":"agent","nonce":"0"})").value();
  EXPECT_TRUE(is_unleased_first_take(take, "job"));
  EXPECT_EQ(
      take.record,
      (ClaimRecord{
          .id = "job", .owner = "agent", .nonce = "0", .run_id = "run", .taken_at = kStamp, .updated_at = kStamp}));
}

TEST(ClaimEventTest, ReadsALegacyFinish) {
  const std::string payload =
      fmt::format(R"({{"owner":"agent","nonce":"0","id":"job","action":"finish","generation":2,)"
                  R"("take_step":"3","taken_at":"{}","payload":0.5}})",
                  format_timestamp(kStamp - 1s));
  const ClaimRecord record = decode_payload(format_step_id(7), payload).value().record;
  EXPECT_EQ(std::tie(record.phase, record.generation, record.taken_at, record.payload_id),
            std::tuple(ClaimPhase::kFinished, 2, kStamp - 1s, format_step_id(3)));
  EXPECT_EQ(std::tie(record.finished_at, record.result_id, record.result_hash),
            std::tuple(kStamp, format_step_id(7), compute_hash64("0.5")));
  EXPECT_FALSE(decode_payload("another-id/7", payload));
}

TEST(ClaimEventTest, ReadsTheStateBeforeALegacyConditionalTake) {
  const std::string time = format_timestamp(kStamp - 5s);
  const ClaimEvent take =
      decode_payload(format_step_id(1),
                     fmt::format(R"({{"owner":"new","nonce":"0","id":"job","action":"take","generation":2,)"
                                 R"("previous":{{"owner":"old","action":"take","generation":1,"take_step":"0",)"
                                 R"("taken_at":"{0}","lease":"1s","timestamp":"{0}","run_id":"old-run"}},)"
                                 R"("lease":"3s","lease_delay":"2s","unchanged_since":"{0}","kinds":["probe"]}})",
                                 time))
          .value();
  EXPECT_EQ(take.record.lease_start, kStamp + 2s);
  EXPECT_EQ(take.legacy.value().unchanged_since, kStamp - 5s);
  EXPECT_THAT(take.legacy.value().kinds, testing::ElementsAre("probe"));
  EXPECT_EQ(take.legacy.value().previous, (ClaimRecord{.id = "job",
                                                       .owner = "old",
                                                       .run_id = "old-run",
                                                       .taken_at = kStamp - 5s,
                                                       .payload_id = "job",
                                                       .updated_at = kStamp,
                                                       .lease = 1s,
                                                       .lease_start = kStamp - 5s}));
}

TEST(ClaimEventTest, YieldsNoMemberThatAnEventCannotHold) {
  const std::string text(1000, 'x');
  EXPECT_FALSE(decode_payload("job", fmt::format(R"({{"owner":"agent","nonce":"0","run_id":"{}"}})", text)));
  EXPECT_EQ(decode_payload("job", fmt::format(R"({{"owner":"agent","nonce":"{}"}})", text)).value().record.nonce, "");
}

TEST(ClaimEventTest, IgnoresOtherEvents) {
  EXPECT_FALSE(decode_payload("job", R"({"owner":"agent","nonce":"0"})", "probe"));
  EXPECT_FALSE(decode_payload("job", R"({"owner":"agent","nonce":"0"})", kClaimRenewalKind));
  for (const char* payload :
       {"", R"({"owner":"agent"})", R"({"owner":"","nonce":"0"})", R"({"owner":"agent","nonce":"0","action":"steal"})",
        R"({"owner":"agent","nonce":"0","format":2})"})
    EXPECT_FALSE(decode_payload("job", payload)) << payload;
}

}  // namespace
}  // namespace storylog
