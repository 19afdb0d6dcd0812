// The public JSON forms of results. Those that occur once per event are appended as text, without a newline.
#pragma once

#include <string>

#include "json/json.h"
#include "storylog/read.h"

namespace storylog {

// An absent kind or run id is null. A payload that is not UTF-8 becomes "payload_base64".
void append_event_json(std::string& output, const Event& event);
// Returns a capacity that suffices for the JSON forms of typical `events`.
size_t estimate_json_bytes(const std::vector<Event>& events);
void append_acknowledgement_json(std::string& output, const Acknowledgement& acknowledgement);

// Replaces invalid UTF-8, which an error message may quote.
std::string serialize_json(const json::object& object);

json::array encode_lost_ranges(const std::vector<LostRange>& ranges);
json::object encode_verdict(const Verdict& verdict);
json::object encode_progress_mark(const EventBatch& batch);
// Returns {"error": ..., "message": ...} with the members of `details`.
json::object encode_error(const Error& error, const json::object& details = {});
// Returns the members that the JSON form of `error` has besides "error" and "message".
json::object encode_error_details(const AppendError& error);

}  // namespace storylog
