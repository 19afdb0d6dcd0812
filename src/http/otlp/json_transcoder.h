#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "storylog/result.h"

namespace storylog::http::otlp {

struct TranscodedRequest {
  std::string message;
  uint64_t omitted_record_count = 0;  // The log records that have a value of the wrong type.
  std::optional<Error> first_record_error;
};

// Converts an ExportLogsServiceRequest from OTLP/JSON to Protocol Buffers, without the fields that schema.h lacks. It
// accepts what normalize_json repairs. A syntax error, or a wrong type outside the log records, is kInvalidArgument.
Result<TranscodedRequest> transcode_json_request(std::string_view text);

}  // namespace storylog::http::otlp
