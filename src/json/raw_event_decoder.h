#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>

#include "json/object_scanner.h"
#include "storylog/event.h"

namespace storylog {

// The members of a payload that supply the event's other fields. A path such as "log.level" selects the member with
// that name, or else "level" within "log". An empty path selects nothing.
struct RawFieldPaths {
  std::string kind;
  std::string run_id;
  std::string operation_id;
  std::string occurred_at;

  bool operator==(const RawFieldPaths&) const = default;
};

// Decodes plain JSON Lines, in which each line is a payload. The payload keeps its text, apart from the surrounding
// whitespace and normalize_json. With any path, a line must be an object. A missing or null member leaves its field
// unset.
class RawEventDecoder {
 public:
  explicit RawEventDecoder(const RawFieldPaths& paths);

  // The result is valid until the next call, and while `line` is. Every failure is kInvalidArgument.
  Result<NewEvent> decode_event(std::string_view line);

 private:
  enum FieldIndex { kKind, kRunId, kOperationId, kOccurredAt, kFieldCount };

  struct Field {
    std::string path;
    std::string_view remaining_path;  // Within `parent_text`.
    std::string_view parent_text;     // The next object to scan. Empty once the search has ended.
    bool is_present = false;
    bool is_scalar = false;  // A string or a number.
    std::string text;
  };

  Result<void> scan_line(std::string_view line);
  Result<void> scan_parent(std::string_view parent_text);
  std::optional<std::string_view> find_value(FieldIndex index) const;

  bool has_paths_;
  std::array<Field, kFieldCount> fields_;
  ObjectScanner scanner_;
  std::string normalized_line_;
};

}  // namespace storylog
