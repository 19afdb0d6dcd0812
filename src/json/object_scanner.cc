#include "json/object_scanner.h"

#include <boost/json/basic_parser_impl.hpp>

#include <algorithm>
#include <cstdint>

#include "core/format.h"
#include "core/names.h"
#include "json/json_normalizer.h"
#include "json/json_string.h"

namespace storylog {
namespace {

constexpr std::string_view kWhitespace = " \t\r\n";
constexpr size_t kMaxNestingDepth = 1000;

// A Boost.JSON handler that ignores everything except the content of strings, and that only on request.
struct StringCollector {
  // NOLINTBEGIN(readability-identifier-naming)
  static constexpr size_t max_object_size = SIZE_MAX;
  static constexpr size_t max_array_size = SIZE_MAX;
  static constexpr size_t max_key_size = SIZE_MAX;
  static constexpr size_t max_string_size = SIZE_MAX;
  // NOLINTEND(readability-identifier-naming)

  bool is_collecting = false;
  std::string content;

  bool on_string_part(boost::json::string_view part, const auto&...) {
    if (is_collecting) content.append(part.data(), part.size());
    return true;
  }
  bool on_string(boost::json::string_view part, const auto&...) { return on_string_part(part); }

  static bool on_document_begin(const auto&...) { return true; }
  static bool on_document_end(const auto&...) { return true; }
  static bool on_object_begin(const auto&...) { return true; }
  static bool on_object_end(const auto&...) { return true; }
  static bool on_array_begin(const auto&...) { return true; }
  static bool on_array_end(const auto&...) { return true; }
  static bool on_key_part(boost::json::string_view, const auto&...) { return true; }
  static bool on_key(boost::json::string_view, const auto&...) { return true; }
  static bool on_number_part(boost::json::string_view, const auto&...) { return true; }
  static bool on_int64(auto, boost::json::string_view, const auto&...) { return true; }
  static bool on_uint64(auto, boost::json::string_view, const auto&...) { return true; }
  static bool on_double(auto, boost::json::string_view, const auto&...) { return true; }
  static bool on_bool(const auto&...) { return true; }
  static bool on_null(const auto&...) { return true; }
  static bool on_comment_part(boost::json::string_view, const auto&...) { return true; }
  static bool on_comment(boost::json::string_view, const auto&...) { return true; }
};

}  // namespace

struct ObjectScanner::ValueParser {
  boost::json::basic_parser<StringCollector> parser{boost::json::parse_options{.max_depth = kMaxNestingDepth}};
};

ObjectScanner::ObjectScanner(std::string lenient_name)
    : value_parser_(std::make_unique<ValueParser>()), lenient_name_(std::move(lenient_name)) {}

ObjectScanner::~ObjectScanner() = default;

Result<void> ObjectScanner::scan_object(std::string_view text, const MemberHandler& on_member) {
  text_ = remaining_ = text;
  skip_whitespace();
  if (!consume_token('{')) return make_syntax_error("expected an object");
  if (!consume_token('}')) {
    do {
      if (Result<void> scanned = scan_member(on_member); !scanned) return scanned;
    } while (consume_token(','));
    if (!consume_token('}')) return make_syntax_error("expected ',' or '}'");
  }
  if (!remaining_.empty()) return make_syntax_error("expected nothing after the object");
  return {};
}

Result<void> ObjectScanner::validate_value(std::string_view text) {
  text_ = remaining_ = text;
  skip_whitespace();
  if (const Result<std::string_view> value = scan_value(); !value) return value.error();
  if (!remaining_.empty()) return make_syntax_error("expected nothing after the value");
  return {};
}

Result<void> ObjectScanner::scan_member(const MemberHandler& on_member) {
  if (!remaining_.starts_with('"')) return make_syntax_error("expected a field name in double quotes");
  const Result<std::string_view> name = scan_value();
  if (!name) return name.error();
  member_name_ = *name;
  if (!consume_token(':')) return make_syntax_error("expected ':'");
  const std::string_view source = remaining_;
  const Result<std::string_view> value = scan_value();
  if (value) return on_member({member_name_, *value, source.starts_with('"')});
  if (lenient_name_.empty() || member_name_ != lenient_name_) return value.error();
  const std::optional<JsonMember> member = scan_normalized_value(source);
  return member ? on_member(*member) : value.error();
}

std::optional<JsonMember> ObjectScanner::scan_normalized_value(std::string_view source) {
  const bool is_string = source.starts_with('"');
  remaining_ = normalized_value_ = normalize_json(source);
  const Result<std::string_view> value = scan_value();
  if (!value || !remaining_.empty()) return std::nullopt;
  remaining_ = source;
  skip_whitespace();
  return JsonMember{member_name_, is_string ? *value : normalized_value_, is_string};
}

Result<std::string_view> ObjectScanner::scan_value() {
  auto& parser = value_parser_->parser;
  StringCollector& collector = parser.handler();
  if (const std::optional<size_t> size_bytes = try_decode_json_string(remaining_, collector.content)) {
    remaining_.remove_prefix(*size_bytes);
    skip_whitespace();
    return collector.content;
  }
  parser.reset();
  collector.is_collecting = remaining_.starts_with('"');
  collector.content.clear();

  boost::json::error_code error;
  const std::string_view source =
      remaining_.substr(0, parser.write_some(false, remaining_.data(), remaining_.size(), error));
  remaining_.remove_prefix(source.size());
  if (error) return make_syntax_error(error.message());
  if (collector.is_collecting) return collector.content;
  return source.substr(0, source.find_last_not_of(kWhitespace) + 1);
}

bool ObjectScanner::consume_token(char token) {
  if (!remaining_.starts_with(token)) return false;
  remaining_.remove_prefix(1);
  skip_whitespace();
  return true;
}

void ObjectScanner::skip_whitespace() {
  remaining_.remove_prefix(std::min(remaining_.find_first_not_of(kWhitespace), remaining_.size()));
}

Error ObjectScanner::make_syntax_error(std::string_view cause) const {
  if (!is_valid_utf8(text_) || text_.find('\0') != std::string_view::npos) cause = "the input is not UTF-8 text";
  return make_error(ErrorCode::kInvalidArgument, "invalid JSON at column {}: {}", text_.size() - remaining_.size() + 1,
                    cause);
}

}  // namespace storylog
