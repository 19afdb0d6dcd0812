// Finds members of JSON payloads by path.
//
// A member's path is its name, preceded by the names of the enclosing objects and a dot after each. So "eval.loss" is
// the path in both {"eval":{"loss":1}} and {"eval.loss":1}. Nothing inside an array has a path.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace storylog {

constexpr size_t kMaxMemberPathBytes = 256;

// A member's path, in two parts so that it need not be copied.
struct MemberPath {
  std::string_view prefix;  // Empty, or ends with a dot.
  std::string_view name;

  size_t get_size() const { return prefix.size() + name.size(); }
  bool operator==(std::string_view path) const {
    return path.size() == get_size() && path.ends_with(name) && path.starts_with(prefix);
  }
};

class NumberVisitor {
 public:
  virtual ~NumberVisitor() = default;

  // `text` is a JSON number. Both arguments are valid only during the call.
  virtual void visit_number(const MemberPath& path, std::string_view text) = 0;
  // For NaN, Infinity and -Infinity: bare as Python writes them, or as a string with a tab after it.
  virtual void visit_non_finite_number(const MemberPath& path) = 0;
};

// Visits each numeric member whose path has at most kMaxMemberPathBytes. Returns false, perhaps after some visits,
// unless `payload` is a JSON object, of any depth. A byte order mark is accepted.
bool scan_payload_numbers(std::string_view payload, NumberVisitor& visitor);

// Returns the nearest double to a JSON number, with a positive zero, or nothing if it overflows.
std::optional<double> convert_json_number(std::string_view text);

// Appends an object with only the members of `payload` at `paths`, in their order and with their source text. It is {}
// if scan_payload_numbers would refuse `payload`.
void append_reduced_payload(std::string& output, std::string_view payload, const std::vector<std::string>& paths);

}  // namespace storylog
