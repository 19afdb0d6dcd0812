#pragma once

#include <string_view>

#include "storylog/result.h"

namespace storylog::http {

enum class Status {
  kOk = 200,
  kMultiStatus = 207,
  kPermanentRedirect = 308,
  kBadRequest = 400,
  kUnauthorized = 401,
  kForbidden = 403,
  kNotFound = 404,
  kMethodNotAllowed = 405,
  kConflict = 409,
  kGone = 410,
  kContentTooLarge = 413,
  kUnsupportedMediaType = 415,
  kUnprocessableEntity = 422,
  kTooManyRequests = 429,
  kInternalServerError = 500,
  kServiceUnavailable = 503,
  kGatewayTimeout = 504,
};

// The mapping that docs/user/http.md specifies.
Status get_error_status(ErrorCode code);
// Returns whether an append that failed with `code` can succeed when it is sent again.
bool is_transient(ErrorCode code);
std::string_view get_reason_phrase(Status status);

}  // namespace storylog::http
