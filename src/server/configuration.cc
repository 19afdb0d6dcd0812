#include "server/configuration.h"

#include <toml++/toml.h>

#include <algorithm>

#include "core/format.h"
#include "core/logging.h"
#include "core/text_values.h"

namespace storylog {
namespace {

template <typename T>
Result<void> parse_value_in_range(std::string_view text, std::string_view range, T& value) {
  if (auto result = parse_value(text, value); !result || range.empty()) return result;
  const size_t separator_index = range.find("..");
  T min{};
  T max{};
  STORYLOG_CHECK(
      parse_value(range.substr(0, separator_index), min) && parse_value(range.substr(separator_index + 2), max),
      "range={}", range);
  if (min <= value && value <= max) return {};
  return make_error(ErrorCode::kInvalidArgument, "'{}' is outside the range {}", text, range);
}

Result<void> assign_setting(std::span<const Setting> settings, std::string_view key, const Result<std::string>& text) {
  const auto setting = std::ranges::find(settings, key, &Setting::key);
  if (setting == settings.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown setting '{}'; see 'storylog server --list-settings'", key);
  }
  const auto parse_field = [&](auto* field) { return parse_value_in_range(*text, setting->range, *field); };
  const Result<void> result = text ? std::visit(parse_field, setting->field) : text.error();
  if (!result) return make_error(ErrorCode::kInvalidArgument, "setting {}: {}", key, result.error().message);
  return {};
}

Result<std::string> convert_to_text(const toml::node& node) {
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return fmt::to_string(integer->get());
  if (const auto* number = node.as_floating_point()) return format_value(number->get());
  if (const auto* flag = node.as_boolean()) return format_value(flag->get());
  const toml::array* array = node.as_array();
  if (array == nullptr || (!array->empty() && !array->is_homogeneous<std::string>())) {
    return make_error(ErrorCode::kInvalidArgument, "expected a string, a number, a boolean or an array of strings");
  }
  std::vector<std::string> elements;
  for (const toml::node& element : *array) elements.push_back(element.as_string()->get());
  return format_value(elements);
}

// Appends a message to `problems` for each setting that is invalid.
void apply_table(std::span<const Setting> settings, const toml::table& table, const std::string& key_prefix,
                 std::string_view path, std::vector<std::string>& problems) {
  for (const auto& [name, node] : table) {
    const std::string key = key_prefix + std::string(name.str());
    if (node.is_table()) {
      apply_table(settings, *node.as_table(), key + '.', path, problems);
    } else if (auto result = assign_setting(settings, key, convert_to_text(node)); !result) {
      problems.push_back(fmt::format("{}:{}: {}", path, node.source().begin.line, result.error().message));
    }
  }
}

}  // namespace

Result<void> apply_assignment(std::span<const Setting> settings, std::string_view assignment) {
  const size_t separator_index = assignment.find('=');
  if (separator_index == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "setting '{}' is not KEY=VALUE", assignment);
  }
  return assign_setting(settings, assignment.substr(0, separator_index),
                        std::string(assignment.substr(separator_index + 1)));
}

Result<void> apply_toml(std::span<const Setting> settings, std::string_view document, std::string_view path) {
  try {
    std::vector<std::string> problems;
    apply_table(settings, toml::parse(document), "", path, problems);
    if (problems.empty()) return {};
    return make_error(ErrorCode::kInvalidArgument, "{}", fmt::join(problems, "; "));
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line, error.description());
  }
}

std::string format_setting_value(const Setting& setting) {
  return std::visit([](const auto* field) { return format_value(*field); }, setting.field);
}

}  // namespace storylog
