#include "storage/object_store/s3_credentials.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <boost/algorithm/string/trim.hpp>

#include <algorithm>
#include <map>
#include <optional>
#include <sstream>

#include "core/format.h"
#include "core/secret_file.h"
#include "core/units.h"

namespace storylog::s3 {
namespace {

// `name_prefix` locates the values for the error message.
Result<Credentials> validate_credentials(Credentials credentials, std::string_view name_prefix) {
  const auto is_visible = [](char character) { return character > ' ' && character <= '~'; };
  for (const auto& [name, value] : {std::pair{"access_key_id", &credentials.access_key_id},
                                    {"secret_access_key", &credentials.secret_access_key},
                                    {"session_token", &credentials.session_token}}) {
    if (std::ranges::all_of(*value, is_visible) && (!value->empty() || value == &credentials.session_token)) continue;
    return make_error(ErrorCode::kInvalidArgument, "{}{} must be non-empty ASCII without whitespace", name_prefix,
                      name);
  }
  return credentials;
}

using Properties = std::map<std::string, std::string>;

// A comment starts with '#' or ';', at the start of the line or after whitespace.
void remove_comment(std::string& line) {
  for (size_t index = line.find_first_of("#;"); index != std::string::npos;
       index = line.find_first_of("#;", index + 1)) {
    if (index == 0 || line[index - 1] == ' ' || line[index - 1] == '\t') line.resize(index);
  }
}

// Accepts what the AWS command line or an AWS SDK accepts, which general INI parsers do not: names in any case, ':' for
// '=', comments after values, repeated sections and names (the last value counts), and nested properties.
Result<Properties> parse_section(const std::string& text, const std::string& profile_name,
                                 std::string_view file_setting) {
  std::optional<Properties> properties;
  bool is_selected = false;
  size_t property_indent = std::string::npos;  // A line with a larger indent continues the last property.
  std::istringstream stream(text);
  std::string line;
  for (size_t line_number = 1; std::getline(stream, line); ++line_number) {
    remove_comment(line);
    const size_t indent = line.find_first_not_of(" \t");
    boost::trim(line);
    if (line.empty()) continue;
    if (const size_t end = line.find(']'); line.starts_with('[') && end != std::string::npos) {
      is_selected = boost::trim_copy(line.substr(1, end - 1)) == profile_name;
      if (is_selected && !properties) properties.emplace();
      property_indent = std::string::npos;
    } else if (is_selected && indent <= property_indent) {
      const size_t separator_index = line.find_first_of("=:");
      if (separator_index == std::string::npos)
        return make_error(ErrorCode::kInvalidArgument, "{}, line {}: expected NAME = VALUE", file_setting, line_number);
      property_indent = indent;
      properties.value()[boost::to_lower_copy(boost::trim_copy(line.substr(0, separator_index)))] =
          boost::trim_copy(line.substr(separator_index + 1));
    }
  }
  if (!properties) return make_error(ErrorCode::kInvalidArgument, "{} has no section [{}]", file_setting, profile_name);
  return *properties;
}

Result<Credentials> parse_profile(const std::string& text, const std::string& profile_name,
                                  std::string_view file_setting) {
  Result<Properties> section = parse_section(text, profile_name, file_setting);
  if (!section) return section.error();
  Properties& properties = *section;
  for (const char* name : {"role_arn", "credential_process", "sso_session", "sso_start_url"}) {
    if (!properties.contains(name) || properties.contains("aws_access_key_id")) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "{}: section [{}] has {}, which is not supported; it needs aws_access_key_id and "
                      "aws_secret_access_key",
                      file_setting, profile_name, name);
  }
  properties.try_emplace("aws_session_token", properties["aws_security_token"]);
  return validate_credentials(
      {properties["aws_access_key_id"], properties["aws_secret_access_key"], properties["aws_session_token"]},
      fmt::format("{}: aws_", file_setting));
}

}  // namespace

Result<Credentials> load_credentials(const S3Options& options) {
  if (options.credentials_file.empty()) {
    return validate_credentials({options.access_key_id, options.secret_access_key},
                                fmt::format("{}.s3.", options.section));
  }
  const std::string file_setting = fmt::format("{}.s3.credentials_file", options.section);
  const Result<std::string> text = read_secret_file(file_setting, options.credentials_file, 64 * kKiB);
  return text ? parse_profile(*text, options.profile, file_setting) : text.error();
}

}  // namespace storylog::s3
