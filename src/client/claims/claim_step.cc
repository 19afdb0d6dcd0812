#include "client/claims/claim_step.h"

#include <algorithm>
#include <array>
#include <bit>

#include "core/event_record.h"
#include "core/format.h"
#include "core/hash.h"
#include "core/names.h"
#include "core/text_values.h"
#include "json/base64.h"
#include "json/claim_json.h"
#include "json/json_string.h"
#include "json/object_scanner.h"

namespace storylog::client {
namespace {

constexpr std::string_view kPayloadPrefix = R"({"owner":)";
constexpr std::array<std::string_view, 4> kActionNames = {"take", "renew", "release", "finish"};
constexpr std::string_view kCheckpointName = "checkpoint";
constexpr int kMinProbeExponent = 20;
// A search tries this many multiples before the expiry time, of each power of two from about 134 ms up.
constexpr StepNumber kAnchorMultipleCount = 8;
constexpr int kMinAnchorExponent = 27;
constexpr int kMaxProbeExponent = 62;

void append_member(std::string& output, std::string_view name, std::string_view text) {
  append_json_string(output += fmt::format(R"(,"{}":)", name), text);
}

// Returns whether `payload` is a JSON value other than a string, which ObjectScanner returns unchanged.
bool is_embeddable(const std::string& payload) {
  bool is_unchanged = false;
  const Result<void> scanned = ObjectScanner().scan_object(R"({"":)" + payload + "}", [&](const JsonMember& member) {
    is_unchanged = !member.is_string && member.text == payload;
    return Result<void>();
  });
  return scanned && is_unchanged;
}

void append_payload(std::string& output, const std::string& payload) {
  if (!is_valid_utf8(payload)) return append_member(output, "payload_base64", encode_base64(payload));
  if (!is_embeddable(payload)) return append_member(output, "payload", payload);
  output.append(R"(,"payload":)").append(payload);
}

void append_lease(std::string& output, const ClaimStep& step) {
  if (step.lease) append_member(output, "lease", format_duration(*step.lease));
  if (step.lease_delay != Duration()) append_member(output, "lease_delay", format_duration(step.lease_delay));
}

void append_action(std::string& output, const ClaimStep& step) {
  append_member(output, "action",
                step.is_checkpoint ? kCheckpointName : kActionNames.at(static_cast<size_t>(step.action)));
  output += fmt::format(R"(,"generation":{})", step.generation);
}

void append_take_reference(std::string& output, const ClaimStep& step) {
  append_member(output, "take_step", fmt::to_string(step.take_number));
  append_member(output, "taken_at", format_timestamp(step.take_timestamp));
}

void append_previous_step(std::string& output, const ClaimStep& step) {
  append_json_string(output.append(R"(,"previous":)").append(kPayloadPrefix), step.owner);
  append_action(output, step);
  append_take_reference(output, step);
  append_lease(output, step);
  append_member(output, "timestamp", format_timestamp(step.timestamp));
  append_member(output, "run_id", step.run_id);
  output += '}';
}

Result<void> decode_member(const JsonMember& member, ClaimStep& step) {
  const auto [name, text] = std::pair(member.name, member.text);
  if (name == "owner") return parse_value(text, step.owner);
  if (name == "id") return parse_value(text, step.claim_id);
  if (name == "generation") return parse_value(text, step.generation);
  if (name == "lease") return parse_value(text, step.lease);
  if (name == "lease_delay") return parse_value(text, step.lease_delay);
  if (name == "number_base") return parse_value(text, step.number_base);
  if (name == "unchanged_since") return assign_result(parse_timestamp(text), step.unchanged_since);
  if (name == "kinds") return assign_result(decode_string_list(member), step.kinds);
  if (name == "take_step") return parse_value(text, step.take_number);
  if (name == "taken_at") return assign_result(parse_timestamp(text), step.take_timestamp);
  if (name == "payload") return parse_value(text, step.payload);
  if (name == "payload_base64") return assign_result(decode_base64(text), step.payload);
  if (name != "action") return {};
  step.is_checkpoint = text == kCheckpointName;
  if (step.is_checkpoint) return {};
  const auto* action = std::ranges::find(kActionNames, text);
  if (action == kActionNames.end()) return make_error(ErrorCode::kInvalidArgument, "unknown action {:?}", text);
  step.action = static_cast<ClaimAction>(action - kActionNames.begin());
  return {};
}

Result<void> decode_previous_step(std::string_view object, ClaimStep& step) {
  const auto previous = std::make_shared<ClaimStep>();
  step.previous = previous;
  return ObjectScanner().scan_object(object, [&](const JsonMember& member) {
    if (member.name == "timestamp") return assign_result(parse_timestamp(member.text), previous->timestamp);
    return member.name == "run_id" ? parse_value(member.text, previous->run_id) : decode_member(member, *previous);
  });
}

}  // namespace

StepNumber ClaimStep::compute_next_number() const {
  const auto time = static_cast<StepNumber>(get_nanoseconds(timestamp));
  if (number < kLastConsecutiveStep) return number + 1;
  const StepNumber base = std::max(number, number_base);
  if (time <= base) return base + 1;
  // The number with the most trailing zero bits in (base, time].
  return time & ~(std::bit_floor(base ^ time) - 1);
}

Timestamp ClaimStep::compute_anchor_time() const { return std::min(timestamp, compute_max_anchor_time(number)); }

Timestamp compute_max_anchor_time(StepNumber number) {
  constexpr auto kMaxNumber = static_cast<StepNumber>(INT64_MAX);
  if (number <= kLastConsecutiveStep || number > kMaxNumber) return Timestamp::max();
  const int exponent = std::countr_zero(number);
  // The chain has passed the preceding multiple, and is found from there.
  if (exponent < kMinAnchorExponent)
    return make_timestamp(static_cast<int64_t>(number >> kMinAnchorExponent << kMinAnchorExponent));
  if (((kMaxNumber - number) >> exponent) < kAnchorMultipleCount) return Timestamp::max();
  return make_timestamp(static_cast<int64_t>(number + (kAnchorMultipleCount << exponent) - 1));
}

std::string format_step_id(std::string_view claim_id, StepNumber number) {
  if (number == 0) return std::string(claim_id);
  const Hash128 hash = compute_hash128(claim_id);
  return fmt::format("{}{:016x}{:016x}/{}", kClaimStepPrefix, hash.high, hash.low, number);
}

void add_step_numbers_around(Timestamp time, Timestamp end, uint64_t multiple_count, std::vector<StepNumber>& numbers) {
  for (int exponent = kMinProbeExponent; exponent <= kMaxProbeExponent; ++exponent) {
    const StepNumber first = static_cast<StepNumber>(get_nanoseconds(time)) >> exponent;
    const StepNumber last = std::min(first + multiple_count, static_cast<StepNumber>(get_nanoseconds(end)) >> exponent);
    for (StepNumber multiple = std::max<StepNumber>(first, 1); multiple <= last; ++multiple)
      numbers.push_back(multiple << exponent);
  }
}

void add_anchor_numbers(Timestamp created_at, Timestamp min_expiry, Timestamp max_expiry,
                        std::vector<StepNumber>& numbers) {
  for (int exponent = kMinAnchorExponent; exponent <= kMaxProbeExponent; ++exponent) {
    const auto get_multiple = [&](Timestamp time) {
      return static_cast<StepNumber>(get_nanoseconds(time)) >> exponent;
    };
    const StepNumber first = std::max(get_multiple(min_expiry), kAnchorMultipleCount) - kAnchorMultipleCount + 1;
    for (StepNumber multiple = std::max(first, get_multiple(created_at)); multiple <= get_multiple(max_expiry) + 1;
         ++multiple)
      numbers.push_back(multiple << exponent);
  }
}

std::string encode_step(const ClaimStep& step, std::string_view nonce) {
  std::string output(kPayloadPrefix);
  append_json_string(output, step.owner);
  append_member(output, "nonce", nonce);
  if (step.number != 0) append_member(output, "id", step.claim_id);
  if (step.number != 0 || step.generation != 1) append_action(output, step);
  if (!step.is_checkpoint && step.action != ClaimAction::kTake) append_take_reference(output, step);
  if (step.number_base != 0) append_member(output, "number_base", fmt::to_string(step.number_base));
  if (step.previous) append_previous_step(output, *step.previous);
  append_lease(output, step);
  if (step.unchanged_since) append_member(output, "unchanged_since", format_timestamp(*step.unchanged_since));
  if (!step.kinds.empty())
    output.append(R"(,"kinds":)").append(json::serialize(json::array(step.kinds.begin(), step.kinds.end())));
  if (step.payload) append_payload(output, *step.payload);
  return output + '}';
}

std::optional<ClaimStep> decode_step(const Event& event) {
  if (event.kind != kClaimKind || !event.payload.starts_with(kPayloadPrefix)) return std::nullopt;
  ClaimStep step{.timestamp = event.timestamp, .run_id = std::string(event.run_id)};
  bool has_nonce = false;
  const Result<void> scanned = ObjectScanner().scan_object(event.payload, [&](const JsonMember& member) {
    has_nonce |= member.name == "nonce";
    return member.name == "previous" ? decode_previous_step(member.text, step) : decode_member(member, step);
  });
  if (!scanned || !has_nonce || !validate_owner(step.owner) || (step.generation == 0 && !step.is_checkpoint))
    return std::nullopt;
  if (step.claim_id.empty()) {
    step.claim_id = event.operation_id;
  } else if (!parse_value(event.operation_id.substr(event.operation_id.rfind('/') + 1), step.number) ||
             format_step_id(step.claim_id, step.number) != event.operation_id) {
    return std::nullopt;
  }
  if (step.is_take()) {
    step.take_number = step.number;
    step.take_timestamp = step.timestamp;
  }
  return step;
}

Result<void> validate_owner(std::string_view owner) {
  if (owner.empty()) return Error{ErrorCode::kInvalidArgument, "owner is empty"};
  if (std::ranges::any_of(owner, [](unsigned char byte) { return byte < ' '; })) {
    return Error{ErrorCode::kInvalidArgument, "owner contains a control character"};
  }
  return validate_text_field("owner", owner);
}

}  // namespace storylog::client
