#include "http/query.h"

namespace storylog::http {

Result<void> Query::parse_parameter(const std::string& text, TimeBound& value) {
  // The '+' of "now+1s" or of a UTC offset is a space if the client did not percent-encode it.
  constexpr size_t kDateSeparatorIndex = 10;
  std::string restored_text = text;
  if (const size_t index = text.rfind(' '); index != std::string::npos && index != kDateSeparatorIndex) {
    restored_text[index] = '+';
  }
  const Result<TimeBound> bound = parse_time_bound(restored_text);
  if (!bound) return bound.error();
  value = *bound;
  return {};
}

}  // namespace storylog::http
