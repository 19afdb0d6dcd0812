#include "json/summary_json.h"

#include <array>
#include <charconv>
#include <cmath>

#include "json/json_forms.h"
#include "json/json_string.h"

namespace storylog {
namespace {

// Writes the shortest text that parses as `value`, without an exponent if it is an integer that double represents
// exactly.
void append_number(std::string& output, const std::optional<double>& value) {
  if (!value || !std::isfinite(*value)) {
    output += "null";
    return;
  }
  std::array<char, 32> text{};
  const bool is_integer = std::abs(*value) <= 0x1p53 && std::trunc(*value) == *value;
  const std::to_chars_result result = is_integer ? std::to_chars(text.begin(), text.end(), static_cast<int64_t>(*value))
                                                 : std::to_chars(text.begin(), text.end(), *value);
  output.append(text.begin(), result.ptr);
}

void append_group_member(std::string& output, std::string_view prefix, const std::optional<std::string>& value) {
  if (!value) return;
  output += prefix;
  value->empty() ? void(output += "null") : append_json_string(output, *value);
  output += ',';
}

}  // namespace

void append_summary_row_json(std::string& output, const SummaryRow& row, const std::vector<std::string>& fields) {
  output += '{';
  append_group_member(output, R"("story":)", row.story);
  append_group_member(output, R"("run_id":)", row.run_id);
  append_group_member(output, R"("kind":)", row.kind);
  if (row.bucket_start) append_group_member(output, R"("bucket_start":)", format_timestamp(*row.bucket_start));
  (output += R"("count":)") += std::to_string(row.count);
  append_json_string(output += R"(,"first_timestamp":)", format_timestamp(row.first_timestamp));
  append_json_string(output += R"(,"last_timestamp":)", format_timestamp(row.last_timestamp));
  output += R"(,"fields":{)";
  for (size_t index = 0; index < fields.size(); ++index) {
    const FieldSummary& field = row.fields[index];
    if (index > 0) output += ',';
    append_json_string(output, fields[index]);
    (output += R"(:{"count":)") += std::to_string(field.count);
    append_number(output += R"(,"first":)", field.first);
    append_number(output += R"(,"last":)", field.last);
    append_number(output += R"(,"min":)", field.min);
    append_number(output += R"(,"max":)", field.max);
    append_number(output += R"(,"sum":)", field.sum);
    output += '}';
  }
  output += "}}";
}

json::object encode_summary_verdict(const Summary& summary) {
  json::object object = encode_verdict(summary.verdict);
  object["row_count"] = summary.row_count;
  return object;
}

}  // namespace storylog
