#pragma once

#include <memory>
#include <string_view>

#include "core/units.h"
#include "http/protocol/request.h"
#include "storylog/result.h"

namespace storylog::http {

constexpr size_t kMaxHeaderBytes = 64 * kKiB;

// Parses one HTTP/1 request incrementally. It does not buffer the body.
class RequestParser {
 public:
  struct Part {
    enum class Type { kIncomplete, kHeader, kBody, kEnd };

    Type type = Type::kIncomplete;
    std::string_view body;  // A part of the input.
  };

  RequestParser();
  ~RequestParser();

  // Removes the consumed bytes from `input`. After kIncomplete, the next call passes the rest again, with more bytes.
  Result<Part> parse_part(std::string_view& input);

  // Valid after kHeader.
  const Request& get_request() const;

 private:
  class Implementation;

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace storylog::http
