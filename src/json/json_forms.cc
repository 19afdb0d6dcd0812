#include "json/json_forms.h"

#include <utf8cpp/utf8.h>

#include "core/names.h"
#include "json/base64.h"
#include "json/json_string.h"

namespace storylog {
namespace {

// A timestamp has no character that needs an escape.
void append_timestamp(std::string& output, Timestamp timestamp) {
  output.append(1, '"').append(format_timestamp(timestamp)).append(1, '"');
}

void append_optional_string(std::string& output, std::string_view text) {
  if (!text.empty()) return append_json_string(output, text);
  output += "null";
}

json::array encode_strings(const std::vector<std::string>& strings) {
  json::array array;
  for (const std::string& text : strings) array.emplace_back(text);
  return array;
}

void add_lost_ranges(json::object& object, const std::vector<LostRange>& ranges) {
  if (!ranges.empty()) object["lost_ranges"] = encode_lost_ranges(ranges);
}

}  // namespace

json::array encode_lost_ranges(const std::vector<LostRange>& ranges) {
  json::array array;
  for (const LostRange& range : ranges) {
    array.push_back(json::object{
        {"story", range.story}, {"start", format_timestamp(range.start)}, {"end", format_timestamp(range.end)}});
  }
  return array;
}

void append_event_json(std::string& output, const Event& event) {
  append_timestamp(output += R"({"timestamp":)", event.timestamp);
  append_json_string(output += R"(,"story":)", event.story);
  append_json_string(output += R"(,"operation_id":)", event.operation_id);
  append_optional_string(output += R"(,"kind":)", event.kind);
  append_optional_string(output += R"(,"run_id":)", event.run_id);
  if (event.occurred_at) append_timestamp(output += R"(,"occurred_at":)", *event.occurred_at);
  if (is_valid_utf8(event.payload)) {
    append_json_string(output += R"(,"payload":)", event.payload);
  } else {
    append_json_string(output += R"(,"payload_base64":)", encode_base64(event.payload));
  }
  output += event.provisional ? R"(,"provisional":true})" : "}";
}

size_t estimate_json_bytes(const std::vector<Event>& events) {
  constexpr size_t kHeaderBytes = 256;
  size_t size_bytes = 0;
  for (const Event& event : events) size_bytes += kHeaderBytes + event.payload.size() * 5 / 4;
  return size_bytes;
}

void append_acknowledgement_json(std::string& output, const Acknowledgement& acknowledgement) {
  append_json_string(output += R"({"timestamp":)", format_timestamp(acknowledgement.timestamp));
  append_json_string(output += R"(,"operation_id":)", acknowledgement.operation_id);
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
  add_lost_ranges(object, verdict.lost_ranges);
  return object;
}

json::object encode_progress_mark(const EventBatch& batch) {
  json::object object{{"complete_through", format_timestamp(batch.complete_through)}, {"cursor", batch.cursor}};
  if (!batch.skipped_stories.empty()) object["skipped_stories"] = encode_strings(batch.skipped_stories);
  add_lost_ranges(object, batch.lost_ranges);
  return object;
}

json::object encode_error(const Error& error, const json::object& details) {
  json::object object{{"error", get_error_name(error.code)}, {"message", error.message}};
  add_lost_ranges(object, error.lost_ranges);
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
