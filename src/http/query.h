#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/format.h"
#include "core/text_values.h"
#include "core/tier_name.h"
#include "http/protocol/request_target.h"
#include "storylog/read.h"

namespace storylog::http {

// Converts query parameters to values, and keeps the first error.
class Query {
 public:
  explicit Query(decltype(RequestTarget::parameters) parameters) : parameters_(std::move(parameters)) {}

  // Leaves `value` unchanged if the parameter is absent.
  template <typename T>
  void read_value(std::string_view name, T& value) {
    const auto parameter = parameters_.find(name);
    if (parameter == parameters_.end() || !result_) return;
    if (parameter->second.size() > 1) {
      result_ = make_error(ErrorCode::kInvalidArgument, "parameter {} appears more than once", name);
    } else if (const Result<void> parsed = parse_parameter(parameter->second.front(), value); !parsed) {
      result_ = make_error(ErrorCode::kInvalidArgument, "parameter {}: {}", name, parsed.error().message);
    }
  }

  // Returns the values of a repeatable parameter.
  std::vector<std::string> list_values(const std::string& name) { return parameters_[name]; }

  const Result<void>& get_result() const { return result_; }

 private:
  static Result<void> parse_parameter(const std::string& text, TimeBound& value);

  template <typename T>
  static Result<void> parse_parameter(const std::string& text, T& value) {
    return parse_value(text, value);
  }

  template <typename T>
  static Result<void> parse_parameter(const std::string& text, std::optional<T>& value) {
    return parse_parameter(text, value.emplace());
  }

  decltype(RequestTarget::parameters) parameters_;
  Result<void> result_;
};

}  // namespace storylog::http
