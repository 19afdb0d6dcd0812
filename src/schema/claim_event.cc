#include "schema/claim_event.h"

#include <algorithm>
#include <array>
#include <charconv>

#include "core/format.h"
#include "core/hash.h"
#include "core/logging.h"
#include "core/names.h"
#include "core/stored_format.h"
#include "core/text_values.h"
#include "json/base64.h"
#include "json/claim_json.h"
#include "json/json_string.h"
#include "json/object_scanner.h"

namespace storylog {
namespace {

constexpr std::string_view kPayloadPrefix = R"({"owner":)";
constexpr uint64_t kFormatVersion = StoredFormat{.name = "claim event", .base_version = 2}.get_ungated_version();
// In the order of ClaimEventType.
constexpr std::array<std::string_view, 7> kActionNames = {"take",   "pending-take",     "renew",     "release",
                                                          "finish", "finish-reference", "checkpoint"};
// In the order of ClaimPhase, which starts at 1.
constexpr std::array<std::string_view, 4> kPhaseNames = {"taken", "released", "finished", "revoked"};

// The members of a payload of any release. An absent one has a default that depends on the others.
struct PayloadMembers {
  uint64_t format_version = 1;
  ClaimEventType type = ClaimEventType::kTake;
  ClaimRecord record;
  bool has_nonce = false;
  std::optional<ClaimPhase> phase;
  std::optional<std::string> run_id;
  std::optional<std::string> payload_id;
  std::optional<Timestamp> taken_at;
  std::optional<Timestamp> updated_at;
  std::optional<Timestamp> lease_start;
  std::optional<std::string> payload;
  // Only before version 2.
  uint64_t take_number = 0;
  Duration lease_delay{};
  Timestamp timestamp;
  std::optional<std::string> previous;
  LegacyClaimStep legacy;
};

std::string format_step_id(std::string_view claim_id, const auto& step) {
  const Hash128 hash = compute_hash128(claim_id);
  return fmt::format("{}{:016x}{:016x}/{}", kClaimStepPrefix, hash.high, hash.low, step);
}

bool is_take(ClaimEventType type) { return type == ClaimEventType::kTake || type == ClaimEventType::kPendingTake; }

ClaimPhase get_implied_phase(ClaimEventType type) {
  if (type == ClaimEventType::kFinish || type == ClaimEventType::kFinishReference) return ClaimPhase::kFinished;
  return type == ClaimEventType::kRelease ? ClaimPhase::kReleased : ClaimPhase::kTaken;
}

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

template <typename Enum>
Result<Enum> parse_name(std::string_view text, const auto& names, int first_value) {
  const auto* name = std::ranges::find(names, text);
  if (name == names.end()) return make_error(ErrorCode::kInvalidArgument, "unknown name {:?}", text);
  return static_cast<Enum>(name - names.begin() + first_value);
}

// The limit keeps the sum of a clock and a lease from overflowing.
Result<Duration> parse_lease_clock(std::string_view text) {
  int64_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  if (error == std::errc() && end == text.end() && count >= -kMaxClaimLease.count() && count <= kMaxClaimLease.count())
    return Duration(count);
  return make_error(ErrorCode::kInvalidArgument, "invalid lease_clock {:?}", text);
}

Result<std::vector<uint64_t>> decode_generations(const JsonMember& member) {
  const Result<std::vector<std::string>> texts = decode_string_list(member);
  if (!texts) return texts.error();
  if (texts->size() > kMaxUnreleasedGenerationCount)
    return make_error(ErrorCode::kInvalidArgument, "{} has {} elements", member.name, texts->size());
  std::vector<uint64_t> generations;
  for (const std::string& text : *texts) {
    if (auto parsed = parse_value(text, generations.emplace_back()); !parsed) return parsed.error();
  }
  return generations;
}

Result<void> decode_legacy_member(const JsonMember& member, PayloadMembers& members) {
  const auto [name, text] = std::pair(member.name, member.text);
  if (name == "take_step") return parse_value(text, members.take_number);
  if (name == "lease_delay") return parse_value(text, members.lease_delay);
  if (name == "timestamp") return assign_result(parse_timestamp(text), members.timestamp);
  if (name == "previous") return parse_value(text, members.previous);
  if (name == "unchanged_since") return assign_result(parse_timestamp(text), members.legacy.unchanged_since);
  if (name == "kinds") return assign_result(decode_string_list(member), members.legacy.kinds);
  return {};
}

Result<void> decode_member(const JsonMember& member, PayloadMembers& members) {
  const auto [name, text] = std::pair(member.name, member.text);
  ClaimRecord& record = members.record;
  members.has_nonce |= name == "nonce";
  if (name == "owner") return parse_value(text, record.owner);
  if (name == "nonce") return parse_value(text, record.nonce);
  if (name == "id") return parse_value(text, record.id);
  if (name == "action") return assign_result(parse_name<ClaimEventType>(text, kActionNames, 0), members.type);
  if (name == "generation") return parse_value(text, record.generation);
  if (name == "format") return parse_value(text, members.format_version);
  if (name == "taken_at") return assign_result(parse_timestamp(text), members.taken_at);
  if (name == "lease") return parse_value(text, record.lease);
  if (name == "lease_clock") return assign_result(parse_lease_clock(text), record.lease_clock);
  if (name == "lease_start") return assign_result(parse_timestamp(text), members.lease_start);
  if (name == "phase") return assign_result(parse_name<ClaimPhase>(text, kPhaseNames, 1), members.phase);
  if (name == "run_id") return parse_value(text, members.run_id);
  if (name == "pool") return parse_value(text, record.pool);
  if (name == "updated_at") return assign_result(parse_timestamp(text), members.updated_at);
  if (name == "fenced_until") return assign_result(parse_timestamp(text), record.fenced_until);
  if (name == "payload_id") return parse_value(text, members.payload_id);
  if (name == "finished_at") return assign_result(parse_timestamp(text), record.finished_at);
  if (name == "result_id") return parse_value(text, record.result_id);
  if (name == "result_hash") return parse_value(text, record.result_hash);
  if (name == "result_kind") return parse_value(text, record.result_kind);
  if (name == "extended_at") return assign_result(parse_timestamp(text), record.extended_at);
  if (name == "kept_alive") return parse_value(text, record.is_kept_alive);
  if (name == "evictable") return parse_value(text, record.is_evictable);
  if (name == "unreleased") return assign_result(decode_generations(member), record.unreleased_generations);
  if (name == "payload") return parse_value(text, members.payload);
  if (name == "payload_base64") return assign_result(decode_base64(text), members.payload);
  return decode_legacy_member(member, members);
}

std::optional<PayloadMembers> decode_members(std::string_view object) {
  PayloadMembers members;
  const Result<void> scanned =
      ObjectScanner().scan_object(object, [&](const JsonMember& member) { return decode_member(member, members); });
  if (!scanned || !validate_claim_owner(members.record.owner) || members.record.lease > kMaxClaimLease ||
      members.lease_delay > kMaxClaimLease)
    return std::nullopt;
  // Any writer could store such an event before release 0.5.0, and the leader repeats these members in its own.
  ClaimRecord& record = members.record;
  for (const std::string& text : {record.id, record.pool, record.result_id, record.result_kind,
                                  members.run_id.value_or(""), members.payload_id.value_or("")}) {
    if (!validate_text_field("member", text)) return std::nullopt;
  }
  if (!validate_text_field("nonce", record.nonce)) record.nonce.clear();
  return members;
}

void set_result(ClaimRecord& record, const Event& event, const std::optional<std::string>& result) {
  record.finished_at = event.timestamp;
  if (!result) return;
  record.result_id = event.operation_id;
  record.result_hash = compute_hash64(*result);
}

// `event` is the newest one of the claim, and `members` are those of its payload or of the member `previous`.
ClaimRecord make_legacy_record(const PayloadMembers& members, const std::string& claim_id, const Event& event) {
  ClaimRecord record = members.record;
  record.id = claim_id;
  record.is_evictable = false;
  record.phase = get_implied_phase(members.type);
  record.run_id = members.run_id.value_or(std::string(event.run_id));
  record.taken_at = members.taken_at.value_or(event.timestamp);
  record.payload_id = members.take_number == 0 ? claim_id : format_step_id(claim_id, members.take_number);
  record.updated_at = event.timestamp;
  if (record.lease) record.lease_start = members.timestamp + members.lease_delay;
  return record;
}

std::optional<ClaimEvent> decode_legacy_step(PayloadMembers members, const Event& event) {
  const std::string claim_id = members.record.id.empty() ? std::string(event.operation_id) : members.record.id;
  uint64_t number = 0;
  if (!members.record.id.empty() &&
      (!parse_value(event.operation_id.substr(event.operation_id.rfind('/') + 1), number) ||
       (number == 0 ? claim_id : format_step_id(claim_id, number)) != event.operation_id))
    return std::nullopt;
  const ClaimEventType type = members.type;
  if (event.kind != kClaimKind || type == ClaimEventType::kPendingTake || type == ClaimEventType::kFinishReference ||
      (members.record.generation == 0 && type != ClaimEventType::kCheckpoint))
    return std::nullopt;
  members.timestamp = event.timestamp;
  if (type == ClaimEventType::kTake) {
    members.take_number = number;
    members.taken_at.reset();
  }
  ClaimEvent step{type, make_legacy_record(members, claim_id, event), members.payload, members.legacy};
  if (type == ClaimEventType::kTake && !step.payload) step.record.payload_id.clear();
  if (type == ClaimEventType::kFinish) set_result(step.record, event, step.payload);
  if (!members.previous) return step;
  const std::optional<PayloadMembers> previous = decode_members(*members.previous);
  if (!previous) return std::nullopt;
  step.legacy->previous = make_legacy_record(*previous, claim_id, event);
  return step;
}

}  // namespace

std::string_view get_claim_event_kind(ClaimEventType type) {
  return type == ClaimEventType::kRenewal || type == ClaimEventType::kCheckpoint ? kClaimRenewalKind : kClaimKind;
}

std::string format_finish_id(std::string_view claim_id) { return format_step_id(claim_id, 0); }

std::string format_release_id(std::string_view claim_id) { return format_step_id(claim_id, "release"); }

std::string encode_claim_event(const ClaimEvent& event, std::string_view operation_id, Timestamp timestamp) {
  STORYLOG_CHECK(!event.legacy);
  const ClaimRecord& record = event.record;
  std::string output(kPayloadPrefix);
  const auto append_time = [&](std::string_view name, Timestamp time, Timestamp default_time) {
    if (time != default_time) append_member(output, name, format_timestamp(time));
  };
  append_json_string(output, record.owner);
  append_member(output, "nonce", record.nonce);
  append_member(output, "id", record.id);
  append_member(output, "action", kActionNames.at(static_cast<size_t>(event.type)));
  output += fmt::format(R"(,"generation":{},"format":{})", record.generation, kFormatVersion);
  if (record.phase != get_implied_phase(event.type))
    append_member(output, "phase", kPhaseNames.at(static_cast<size_t>(record.phase) - 1));
  if (event.type == ClaimEventType::kCheckpoint) append_member(output, "run_id", record.run_id);
  if (!record.pool.empty()) append_member(output, "pool", record.pool);
  append_time("taken_at", record.taken_at, timestamp);
  append_time("updated_at", record.updated_at, timestamp);
  append_time("fenced_until", record.fenced_until, Timestamp());
  append_time("extended_at", record.extended_at, Timestamp());
  if (record.is_kept_alive) output += R"(,"kept_alive":true)";
  if (record.is_evictable) output += R"(,"evictable":true)";
  if (!record.unreleased_generations.empty())
    output += fmt::format(R"(,"unreleased":["{}"])", fmt::join(record.unreleased_generations, R"(",")"));
  if (!record.result_kind.empty()) append_member(output, "result_kind", record.result_kind);
  if (record.lease) {
    append_member(output, "lease", format_duration(*record.lease));
    append_time("lease_start", record.lease_start, timestamp);
    append_member(output, "lease_clock", fmt::to_string(record.lease_clock.count()));
  }
  if (record.payload_id != (is_take(event.type) && event.payload ? operation_id : ""))
    append_member(output, "payload_id", record.payload_id);
  if (event.type != ClaimEventType::kFinish) {
    append_time("finished_at", record.finished_at, Timestamp());
    if (!record.result_id.empty()) {
      append_member(output, "result_id", record.result_id);
      append_member(output, "result_hash", fmt::to_string(record.result_hash));
    }
  }
  if (event.payload) append_payload(output, *event.payload);
  return output + '}';
}

std::optional<ClaimEvent> decode_claim_event(const Event& event) {
  if (!is_claim_kind(event.kind) || !event.payload.starts_with(kPayloadPrefix)) return std::nullopt;
  std::optional<PayloadMembers> members = decode_members(event.payload);
  if (!members || !members->has_nonce) return std::nullopt;
  if (members->format_version < kFormatVersion) return decode_legacy_step(std::move(*members), event);
  ClaimEvent decoded{members->type, std::move(members->record), std::move(members->payload)};
  ClaimRecord& record = decoded.record;
  record.run_id = members->run_id.value_or(std::string(event.run_id));
  if (event.kind != get_claim_event_kind(decoded.type) || record.id.empty()) return std::nullopt;
  record.phase = members->phase.value_or(get_implied_phase(decoded.type));
  record.taken_at = members->taken_at.value_or(event.timestamp);
  record.updated_at = members->updated_at.value_or(event.timestamp);
  if (record.lease) record.lease_start = members->lease_start.value_or(event.timestamp);
  record.payload_id =
      members->payload_id.value_or(std::string(is_take(decoded.type) && decoded.payload ? event.operation_id : ""));
  if (decoded.type == ClaimEventType::kFinish) set_result(record, event, decoded.payload);
  return decoded;
}

bool is_unleased_first_take(const ClaimEvent& event, std::string_view operation_id) {
  return event.type == ClaimEventType::kTake && operation_id == event.record.id && !event.record.lease &&
         !(event.legacy && event.legacy->unchanged_since);
}

ClaimStatus make_claim_status(const ReportedClaim& claim, Timestamp lost_through) {
  const ClaimRecord& record = claim.record;
  ClaimStatus status{.operation_id = record.id, .state = claim.state, .generation = record.generation};
  status.complete = record.updated_at >= lost_through;
  if (claim.state == ClaimState::kFree) return status;
  if (record.phase != ClaimPhase::kReleased) status.owner = record.owner;
  status.timestamp = record.taken_at;
  status.run_id = record.run_id;
  if (record.phase == ClaimPhase::kReleased) {
    status.expires_at = record.fenced_until;
  } else if (record.lease && record.phase != ClaimPhase::kFinished) {
    status.expires_at = std::max(record.lease_start + *record.lease, record.fenced_until);
  }
  return status;
}

Result<void> validate_claim_owner(std::string_view owner) {
  if (owner.empty()) return Error{ErrorCode::kInvalidArgument, "owner is empty"};
  if (std::ranges::any_of(owner, [](unsigned char byte) { return byte < ' '; }))
    return Error{ErrorCode::kInvalidArgument, "owner contains a control character"};
  return validate_text_field("owner", owner);
}

}  // namespace storylog
