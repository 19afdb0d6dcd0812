#include "json/raw_event_decoder.h"

#include <charconv>

#include "core/format.h"
#include "json/json_normalizer.h"

namespace storylog {
namespace {

std::string_view remove_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r\n";
  text.remove_prefix(std::min(text.size(), text.find_first_not_of(kWhitespace)));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

// Other tools choose the unit of a Unix time, which follows from its magnitude for the years 1974 to 2261.
Result<Timestamp> parse_time_of_any_unit(std::string_view text) {
  constexpr double kMinSeconds = 1e8;
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  if (error != std::errc() || end != text.end()) return parse_timestamp(text);
  if (!(number >= kMinSeconds && number < 1e19)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a Unix time from 1974 on", text.substr(0, kMaxNameBytes));
  }
  size_t fraction_size = 9;  // The number of decimal places of a nanosecond.
  for (double limit = kMinSeconds * 1000; fraction_size > 0 && number >= limit; limit *= 1000) fraction_size -= 3;
  // The digits are shifted as text, because a double has too few of them for nanoseconds.
  std::string digits =
      text.find_first_of("eE") == std::string_view::npos ? std::string(text) : fmt::format("{:f}", number);
  const size_t integer_size = std::min(digits.find('.'), digits.size());
  digits.erase(integer_size, 1).resize(integer_size + fraction_size, '0');
  return parse_timestamp(digits);
}

}  // namespace

RawEventDecoder::RawEventDecoder(const RawFieldPaths& paths)
    : has_paths_(paths != RawFieldPaths()),
      fields_{{{paths.kind}, {paths.run_id}, {paths.operation_id}, {paths.occurred_at}}} {}

Result<NewEvent> RawEventDecoder::decode_event(std::string_view line) {
  if (const Result<void> scanned = scan_line(line); scanned) {
    line = remove_whitespace(line);
  } else {
    std::string_view remaining_text = remove_whitespace(line);
    line = normalized_line_ = normalize_json(remaining_text);
    if (!remaining_text.empty() || !scan_line(line)) return scanned.error();
    // The replacement could make different ids equal, and an event would then count as another one's retry.
    if (find_value(kOperationId).value_or("").find("\uFFFD") != std::string_view::npos) {
      return make_error(ErrorCode::kInvalidArgument, "field {:?} has an unpaired surrogate or U+FFFD",
                        fields_[kOperationId].path);
    }
  }
  for (const Field& field : fields_) {
    if (field.is_present && !field.is_scalar)
      return make_error(ErrorCode::kInvalidArgument, "field {:?} must be a string or a number", field.path);
  }
  NewEvent event{.payload = line,
                 .kind = find_value(kKind).value_or(""),
                 .run_id = find_value(kRunId).value_or(""),
                 .operation_id = find_value(kOperationId)};
  if (const std::optional<std::string_view> text = find_value(kOccurredAt)) {
    const Result<Timestamp> time = parse_time_of_any_unit(*text);
    if (!time)
      return make_error(ErrorCode::kInvalidArgument, "field {:?}: {}", fields_[kOccurredAt].path, time.error().message);
    event.occurred_at = *time;
  }
  return event;
}

Result<void> RawEventDecoder::scan_line(std::string_view line) {
  if (!has_paths_) return scanner_.validate_value(line);
  for (Field& field : fields_) {
    field.is_present = false;
    field.remaining_path = field.path;
    field.parent_text = field.path.empty() ? std::string_view() : line;
  }
  if (Result<void> scanned = scan_parent(line); !scanned) return scanned;
  for (const Field& field : fields_) {
    while (!field.parent_text.empty()) {
      if (Result<void> scanned = scan_parent(field.parent_text); !scanned) return scanned;
    }
  }
  return {};
}

// Advances the search of every field whose next object is `parent_text`.
Result<void> RawEventDecoder::scan_parent(std::string_view parent_text) {
  std::array<std::string_view, kFieldCount> paths;
  for (size_t index = 0; index < kFieldCount; ++index) {
    if (fields_[index].parent_text.data() != parent_text.data()) continue;
    paths[index] = fields_[index].remaining_path;
    fields_[index].parent_text = {};
  }
  return scanner_.scan_object(parent_text, [this, &paths](const JsonMember& member) {
    for (size_t index = 0; index < kFieldCount; ++index) {
      Field& field = fields_[index];
      const std::string_view path = paths[index];
      if (path.empty() || !path.starts_with(member.name)) continue;
      if (path.size() == member.name.size()) {
        field.is_present = member.is_string || member.text != "null";
        field.is_scalar = member.is_string || member.text.find_first_of("{[tf") != 0;
        field.text = member.text;
        field.parent_text = {};
      } else if (!field.is_present && path[member.name.size()] == '.' && !member.is_string && member.text[0] == '{') {
        field.remaining_path = path.substr(member.name.size() + 1);
        field.parent_text = member.text;
      }
    }
    return Result<void>();
  });
}

std::optional<std::string_view> RawEventDecoder::find_value(FieldIndex index) const {
  const Field& field = fields_.at(index);
  if (!field.is_present) return std::nullopt;
  return field.text;
}

}  // namespace storylog
