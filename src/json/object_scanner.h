#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "storylog/result.h"

namespace storylog {

// A member of a JSON object.
struct JsonMember {
  std::string_view name;
  std::string_view text;  // The content of a string, or the source text of any other value.
  bool is_string = false;
};

// Validates a JSON object and lists its members without converting their values, so that numbers keep all digits.
class ObjectScanner {
 public:
  using MemberHandler = std::function<Result<void>(const JsonMember&)>;

  // The value of the member `lenient_name` may need normalize_json, and is reported in its normalized form.
  explicit ObjectScanner(std::string lenient_name = {});
  ~ObjectScanner();

  // Stops at the first error of `on_member`. A syntax error is kInvalidArgument and names its column.
  Result<void> scan_object(std::string_view text, const MemberHandler& on_member);
  // Accepts one JSON value of any type, with the same errors.
  Result<void> validate_value(std::string_view text);

 private:
  struct ValueParser;

  Result<void> scan_member(const MemberHandler& on_member);
  Result<std::string_view> scan_value();
  std::optional<JsonMember> scan_normalized_value(std::string_view source);
  bool consume_token(char token);
  void skip_whitespace();
  Error make_syntax_error(std::string_view cause) const;

  std::unique_ptr<ValueParser> value_parser_;
  std::string lenient_name_;
  std::string normalized_value_;
  std::string_view text_;
  std::string_view remaining_;
  std::string member_name_;
};

}  // namespace storylog
