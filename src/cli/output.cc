#include "cli/output.h"

#include <unistd.h>
#include <utf8cpp/utf8.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>

#include "cli/deferred_interrupt.h"
#include "core/format.h"
#include "core/units.h"
#include "json/json_forms.h"

namespace storylog::cli {
namespace {

constexpr size_t kSmallWriteBytes = 4 * kKiB;
constexpr size_t kLargeWriteBytes = 512 * kKiB;

bool is_terminal(int descriptor) { return ::isatty(descriptor) != 0; }

bool is_control_character(uint32_t code_point) {
  return code_point < 0x20 || (code_point >= 0x7f && code_point < 0xa0);
}

void append_escaped_utf8(std::string& output, std::string_view valid_text) {
  for (const char* position = valid_text.begin(); position != valid_text.end();) {
    const char* start = position;
    const uint32_t code_point = utf8::unchecked::next(position);
    if (code_point == '\n') {
      output += "\\n";
    } else if (is_control_character(code_point)) {
      output += fmt::format("\\u{:04x}", code_point);
    } else {
      output.append(start, position);
    }
  }
}

ExitStatus get_exit_status(ErrorCode code) {
  if (code == ErrorCode::kOutsideAcceptanceWindow || code == ErrorCode::kOperationIdConflict ||
      code == ErrorCode::kLeaseLost) {
    return ExitStatus::kRefused;
  }
  return code == ErrorCode::kOutcomeUnknown ? ExitStatus::kOutcomeUnknown : ExitStatus::kError;
}

void exit_on_write_error() {
  if (std::ferror(stdout) == 0) return;
  std::perror("storylog: cannot write to standard output");
  std::_Exit(static_cast<int>(ExitStatus::kError));
}

}  // namespace

std::string escape_for_terminal(std::string_view text) {
  std::string output;
  while (true) {
    const size_t valid_size_bytes = utf8::find_invalid(text.begin(), text.end()) - text.begin();
    append_escaped_utf8(output, text.substr(0, valid_size_bytes));
    if (valid_size_bytes == text.size()) return output;
    output += fmt::format("\\x{:02x}", static_cast<uint8_t>(text[valid_size_bytes]));
    text.remove_prefix(valid_size_bytes + 1);
  }
}

Output::Output(bool is_json_requested) : is_json_(is_json_requested || !is_terminal(STDOUT_FILENO)) {}

void Output::write_line(std::string_view line) {
  // After a signal, the writes are small, so that a slow consumer shows progress. A large one fits the enlarged pipe.
  while (!line.empty()) {
    const size_t max_bytes = DeferredInterrupt::is_pending() ? kSmallWriteBytes : kLargeWriteBytes;
    const std::string_view part = line.substr(0, max_bytes);
    std::fwrite(part.data(), 1, part.size(), stdout);
    line.remove_prefix(part.size());
    DeferredInterrupt::record_progress();
  }
  std::fputc('\n', stdout);
  exit_on_write_error();
}

void Output::write_json(const json::object& object) { write_line(serialize_json(object)); }

void Output::write_result(const json::object& object, std::string_view text) {
  is_json_ ? write_json(object) : write_line(escape_for_terminal(text));
}

void Output::write_table(Table table) {
  std::vector<size_t> widths;
  for (auto& row : table) {
    widths.resize(std::max(widths.size(), row.size()));
    for (size_t column = 0; column < row.size(); ++column) {
      row[column] = escape_for_terminal(row[column]);
      widths[column] = std::max<size_t>(widths[column], utf8::distance(row[column].begin(), row[column].end()));
    }
  }
  for (const auto& row : table) {
    std::string line;
    for (size_t column = 0; column < row.size(); ++column) line += fmt::format("{:{}}  ", row[column], widths[column]);
    write_line(line.erase(line.find_last_not_of(' ') + 1));
  }
}

void Output::flush() {
  std::fflush(stdout);
  exit_on_write_error();
}

ExitStatus Output::report_error(const Error& error, const json::object& details) {
  std::string text = fmt::format("{}", error);
  for (const auto& [key, value] : details) {
    text += fmt::format(" {}={}", std::string_view(key), json::serialize(value));
  }
  if (is_json_) write_json(encode_error(error, details));
  // A user who redirects only standard output must still see the error.
  if (!is_json_ || (is_terminal(STDERR_FILENO) && !is_terminal(STDOUT_FILENO))) {
    fmt::print(stderr, "storylog: {}\n", escape_for_terminal(text));
  }
  return get_exit_status(error.code);
}

ExitStatus Output::report_usage_error(std::string message) {
  report_error({ErrorCode::kInvalidArgument, std::move(message)});
  return ExitStatus::kUsage;
}

}  // namespace storylog::cli
