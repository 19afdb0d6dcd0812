#include "json/claim_json.h"

#include <algorithm>
#include <array>
#include <set>

#include "core/format.h"
#include "core/names.h"
#include "core/text_values.h"
#include "json/base64.h"

namespace storylog {
namespace {

constexpr std::array<std::string_view, 4> kStateNames = {"free", "held", "expired", "finished"};

json::value encode_optional_text(const std::string& text) { return text.empty() ? json::value() : json::value(text); }

json::value encode_optional_time(Timestamp time) {
  return time == Timestamp() ? json::value() : json::value(format_timestamp(time));
}

void add_bytes(json::object& object, const std::string& name, const std::optional<std::string>& bytes) {
  if (!bytes) {
    object[name] = nullptr;
  } else if (is_valid_utf8(*bytes)) {
    object[name] = *bytes;
  } else {
    object[name + "_base64"] = encode_base64(*bytes);
  }
}

std::vector<std::string_view> list_required_fields(ClaimAction action) {
  if (action == ClaimAction::kTake) return {"operation_id", "owner"};
  return {"operation_id", "owner", "generation"};
}

std::vector<std::string_view> list_fields(ClaimAction action) {
  std::vector<std::string_view> fields = list_required_fields(action);
  if (action == ClaimAction::kTake)
    fields.insert(fields.end(), {"lease", "unchanged_since", "kinds", "run_ids", "pool", "limit", "run_id", "payload",
                                 "payload_base64"});
  if (action == ClaimAction::kRenew) fields.emplace_back("lease");
  if (action == ClaimAction::kFinish) fields.insert(fields.end(), {"result", "result_base64", "kind"});
  return fields;
}

Result<void> decode_field(const JsonMember& member, ClaimHolder& holder, ClaimOptions& options,
                          std::optional<std::string>& result_kind) {
  const auto [name, text] = std::pair(member.name, member.text);
  if (name == "generation") return parse_value(text, holder.generation);
  if (name == "lease")
    return parse_value(member.is_string ? std::string(text) : fmt::format("{}s", text), options.lease);
  if (name == "unchanged_since") return assign_result(parse_timestamp(text), options.unchanged_since);
  if (name == "kinds") return assign_result(decode_string_list(member), options.kinds);
  if (name == "run_ids") return assign_result(decode_string_list(member), options.run_ids);
  if (name == "limit") return parse_value(text, options.limit);
  const bool is_payload = name.starts_with("payload") || name.starts_with("result");
  if (is_payload && options.payload) return Error{ErrorCode::kInvalidArgument, "text and base64 exclude each other"};
  if (is_payload && !name.ends_with("_base64")) return parse_value(text, options.payload);
  if (!member.is_string) return Error{ErrorCode::kInvalidArgument, "expected a string"};
  if (is_payload) return assign_result(decode_base64(text), options.payload);
  if (name == "run_id") return parse_value(text, options.run_id);
  if (name == "pool") return parse_value(text, options.pool);
  if (name == "kind") return parse_value(text, result_kind);
  return parse_value(text, name == "owner" ? holder.owner : holder.operation_id);
}

}  // namespace

std::string_view get_claim_state_name(ClaimState state) { return kStateNames.at(static_cast<size_t>(state)); }

Result<std::vector<ClaimState>> parse_claim_states(const std::vector<std::string>& names) {
  std::vector<ClaimState> states;
  for (const std::string& name : names) {
    const auto* known_name = std::ranges::find(kStateNames, name);
    if (known_name == kStateNames.end())
      return make_error(ErrorCode::kInvalidArgument, "unknown state {:?}; the states are {}", name,
                        fmt::join(kStateNames, ", "));
    states.push_back(static_cast<ClaimState>(known_name - kStateNames.begin()));
  }
  return states;
}

json::object encode_claim_status(const ClaimStatus& status) {
  json::object object{{"operation_id", status.operation_id},
                      {"state", get_claim_state_name(status.state)},
                      {"owner", encode_optional_text(status.owner)},
                      {"generation", status.generation},
                      {"timestamp", encode_optional_time(status.timestamp)},
                      {"expires_at", encode_optional_time(status.expires_at.value_or(Timestamp()))},
                      {"run_id", encode_optional_text(status.run_id)}};
  add_bytes(object, "payload", status.payload);
  add_bytes(object, "result", status.result);
  object["complete"] = status.complete;
  return object;
}

json::object encode_claim(const Claim& claim) {
  json::object object{{"won", claim.won}, {"stale", claim.stale}, {"pool_full", claim.pool_full}};
  for (const auto& [key, value] : encode_claim_status(claim)) object[key] = value;
  return object;
}

json::object encode_claim_list_verdict(const ClaimList& list) {
  return {{"complete", list.complete}, {"complete_through", format_timestamp(list.complete_through)}};
}

Result<void> decode_claim_request(std::string_view text, ClaimAction action, ClaimHolder& holder, ClaimOptions& options,
                                  std::optional<std::string>& result_kind) {
  const std::vector<std::string_view> fields = list_fields(action);
  std::set<std::string, std::less<>> present_fields;
  Result<void> scanned = ObjectScanner().scan_object(text, [&](const JsonMember& member) -> Result<void> {
    if (std::ranges::count(fields, member.name) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown field {:?}; the fields are {}", member.name,
                        fmt::join(fields, ", "));
    }
    if (!member.is_string && member.text == "null") return {};
    if (!present_fields.emplace(member.name).second)
      return make_error(ErrorCode::kInvalidArgument, "field {:?} appears twice", member.name);
    const Result<void> decoded = decode_field(member, holder, options, result_kind);
    if (decoded) return {};
    return make_error(ErrorCode::kInvalidArgument, "field {:?}: {}", member.name, decoded.error().message);
  });
  if (!scanned) return scanned;
  for (const std::string_view field : list_required_fields(action)) {
    if (!present_fields.contains(field)) return make_error(ErrorCode::kInvalidArgument, "field {:?} is missing", field);
  }
  return {};
}

Result<std::vector<std::string>> decode_string_list(const JsonMember& member) {
  json::error_code error;
  const json::value list = member.is_string ? json::value() : json::parse(member.text, error);
  if (!list.is_array() || !std::ranges::all_of(list.get_array(), &json::value::is_string))
    return Error{ErrorCode::kInvalidArgument, "expected an array of strings"};
  std::vector<std::string> strings;
  for (const json::value& element : list.get_array()) strings.emplace_back(element.get_string());
  return strings;
}

}  // namespace storylog
