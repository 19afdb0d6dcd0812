#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

namespace storylog::http {

// A request line and its header fields.
struct Request {
  std::string method;
  std::string target;
  std::map<std::string, std::string, std::less<>> headers;  // Names are lower case. Repeated fields are joined.
  std::optional<uint64_t> body_size_bytes;                  // Absent if the body is chunked.
  bool is_version_1_1 = true;
  bool keeps_alive = false;

  std::optional<std::string_view> find_header(std::string_view name) const {
    const auto header = headers.find(name);
    if (header == headers.end()) return std::nullopt;
    return header->second;
  }
};

}  // namespace storylog::http
