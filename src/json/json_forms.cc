#include "json/json_forms.h"

#include <utf8cpp/utf8.h>
#include <boost/json/serializer.hpp>

#include <array>

#include "core/names.h"
#include "core/units.h"
#include "json/base64.h"

namespace storylog {
namespace {

void append_string(std::string& output, std::string_view text) {
  json::serializer serializer;
  serializer.reset(json::string_view(text));
  std::array<char, 4 * kKiB> buffer;
  while (!serializer.done()) output += std::string_view(serializer.read(buffer.data(), buffer.size()));
}

void append_optional_string(std::string& output, std::string_view text) {
  if (!text.empty()) return append_string(output, text);
  output += "null";
}

// Vectorizes, unlike the UTF-8 check.
bool is_ascii(std::string_view text) {
  uint8_t combined_bits = 0;
  for (const char byte : text) combined_bits |= static_cast<uint8_t>(byte);
  return combined_bits < 0x80;
}

json::array encode_strings(const std::vector<std::string>& strings) {
  json::array array;
  for (const std::string& text : strings) array.emplace_back(text);
  return array;
}

}  // namespace

void append_event_json(std::string& output, const Event& event) {
  append_string(output += R"({"timestamp":)", format_timestamp(event.timestamp));
  append_string(output += R"(,"story":)", event.story);
  append_string(output += R"(,"operation_id":)", event.operation_id);
  append_optional_string(output += R"(,"kind":)", event.kind);
  append_optional_string(output += R"(,"run_id":)", event.run_id);
  if (is_ascii(event.payload) || is_valid_utf8(event.payload)) {
    append_string(output += R"(,"payload":)", event.payload);
  } else {
    append_string(output += R"(,"payload_base64":)", encode_base64(event.payload));
  }
  output += event.provisional ? R"(,"provisional":true})" : "}";
}

void append_acknowledgement_json(std::string& output, const Acknowledgement& acknowledgement) {
  append_string(output += R"({"timestamp":)", format_timestamp(acknowledgement.timestamp));
  append_string(output += R"(,"operation_id":)", acknowledgement.operation_id);
  output += acknowledgement.duplicate ? R"(,"duplicate":true})" : R"(,"duplicate":false})";
}

std::string serialize_json(const json::object& object) { return utf8::replace_invalid(json::serialize(object)); }

json::object encode_verdict(const Verdict& verdict) {
  json::object object{{"verdict", verdict.complete ? "complete" : "incomplete"},
                      {"start", format_timestamp(verdict.start)},
                      {"end", format_timestamp(verdict.end)},
                      {"complete_through", format_timestamp(verdict.complete_through)},
                      {"closes_at", nullptr}};
  if (verdict.closes_at) object["closes_at"] = format_timestamp(*verdict.closes_at);
  if (!verdict.overdue_keepers.empty()) object["overdue_keepers"] = encode_strings(verdict.overdue_keepers);
  if (!verdict.skipped_stories.empty()) object["skipped_stories"] = encode_strings(verdict.skipped_stories);
  return object;
}

json::object encode_progress_mark(const EventBatch& batch) {
  return {{"complete_through", format_timestamp(batch.complete_through)}, {"cursor", batch.cursor}};
}

json::object encode_claim(const Claim& claim) {
  return {{"won", claim.won}, {"owner", claim.owner}, {"timestamp", format_timestamp(claim.timestamp)}};
}

json::object encode_error(const Error& error, const json::object& details) {
  json::object object{{"error", get_error_name(error.code)}, {"message", error.message}};
  for (const auto& [key, value] : details) object[key] = value;
  return object;
}

json::object encode_error_details(const AppendError& error) {
  json::object details;
  if (!error.operation_id.empty()) details["operation_id"] = error.operation_id;
  if (error.timestamp) details["timestamp"] = format_timestamp(*error.timestamp);
  return details;
}

}  // namespace storylog
