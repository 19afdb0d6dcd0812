// Describes messages as a set of lines, each of which is one fact that a released client depends on. A compatible
// change therefore only adds lines.
#pragma once

#include <boost/core/demangle.hpp>
#include <regex>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "core/serialization.h"

namespace storylog {

using DescriptionLines = std::set<std::string>;

class ProtocolDescription {
 public:
  // Also adds the reply, and the types of the fields.
  template <typename Struct>
  std::string add_struct() {
    const std::string name = get_type_name<Struct>();
    if (!lines_.insert("struct " + name).second) return name;
    if constexpr (requires { typename Struct::Reply; }) {
      add_line(fmt::format("method {} {} {}", Struct::kMethod, name, add_struct<typename Struct::Reply>()));
    } else if constexpr (requires { Struct::kMethod; }) {
      add_line(fmt::format("method {} {} one-way", Struct::kMethod, name));
    }
    const Struct sample{};
    serialization::visit_fields(sample, [&]<typename T>(uint32_t number, const char* field_name, const T& /*field*/) {
      add_line(fmt::format("field {} {} {} {}", name, number, field_name, add_type<T>()));
    });
    return name;
  }

  void add_line(std::string line) { lines_.insert(std::move(line)); }
  const DescriptionLines& get_lines() const { return lines_; }

  // Returns one message for each line of `recorded` that no longer holds, and for each value without a gate that a
  // recorded enum has gained.
  std::vector<std::string> list_incompatibilities(const DescriptionLines& recorded) const {
    std::vector<std::string> messages;
    for (const std::string& line : recorded) {
      if (!lines_.contains(line)) messages.push_back("changed or removed: " + line);
    }
    for (const auto& [enum_line, value_line] : ungated_values_) {
      if (recorded.contains(enum_line) && !recorded.contains(value_line))
        messages.push_back("added without get_value_gate: " + value_line);
    }
    return messages;
  }

 private:
  template <typename T>
  static std::string get_type_name() {
    return std::regex_replace(boost::core::demangle(typeid(T).name()), std::regex(R"((\w+|\([^)]*\))::| )"), "");
  }

  // The compiler prints an enumerator by name, and any other value as a number.
  template <auto kValue>
  static std::string_view get_signature() {
    return __PRETTY_FUNCTION__;
  }

  template <typename Enum, size_t... kValues>
  std::string add_enum(std::index_sequence<kValues...> /*values*/) {
    static_assert(sizeof(Enum) == 1);
    const std::string name = get_type_name<Enum>();
    if (!lines_.insert("enum " + name).second) return name;
    static const std::regex kEnumerator(R"(kValue = [^;\]]*::(k\w+)[;\]])");
    const std::array signatures = {get_signature<static_cast<Enum>(kValues)>()...};
    for (size_t value = 0; value < signatures.size(); ++value) {
      std::cmatch match;
      if (!std::regex_search(signatures[value].begin(), signatures[value].end(), match, kEnumerator)) continue;
      const std::string line = fmt::format("value {} {} {}", name, value, match.str(1));
      add_line(line);
      if (get_required_version(static_cast<Enum>(value)) == kBaseClusterVersion)
        ungated_values_.emplace_back("enum " + name, line);
    }
    return name;
  }

  template <typename T>
  std::string add_type() {
    using serialization::kIsInstance;
    if constexpr (kIsInstance<T, std::optional>) {
      return "optional " + add_type<typename T::value_type>();
    } else if constexpr (kIsInstance<T, std::vector>) {
      return "repeated " + add_type<typename T::value_type>();
    } else if constexpr (kIsInstance<T, std::map>) {
      return fmt::format("map {} {}", add_type<typename T::key_type>(), add_type<typename T::mapped_type>());
    } else if constexpr (kIsInstance<T, Identifier>) {
      return add_type<decltype(T::value)>();
    } else if constexpr (std::is_same_v<T, std::string>) {
      return "bytes";
    } else if constexpr (std::is_same_v<T, Timestamp>) {
      return "timestamp";
    } else if constexpr (std::is_same_v<T, Duration>) {
      return "duration";
    } else if constexpr (std::is_same_v<T, bool> || std::is_same_v<T, double>) {
      return get_type_name<T>();
    } else if constexpr (std::is_integral_v<T>) {
      return fmt::format("{}int{}", std::is_signed_v<T> ? "s" : "u", 8 * sizeof(T));
    } else if constexpr (std::is_enum_v<T>) {
      return add_enum<T>(std::make_index_sequence<256>());
    } else {
      return add_struct<T>();
    }
  }

  DescriptionLines lines_;
  std::vector<std::pair<std::string, std::string>> ungated_values_;  // The lines of the enum and of the value.
};

}  // namespace storylog
