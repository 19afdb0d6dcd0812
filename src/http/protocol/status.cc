#include "http/protocol/status.h"

#include <ostream>
// Must follow <ostream>, which it uses without including it.
#include <boost/beast/http/status.hpp>

namespace storylog::http {

Status get_error_status(ErrorCode code) {
  switch (code) {
    case ErrorCode::kInvalidArgument:
      return Status::kBadRequest;
    case ErrorCode::kUnauthenticated:
      return Status::kUnauthorized;
    case ErrorCode::kPermissionDenied:
    case ErrorCode::kQuotaExceeded:
      return Status::kForbidden;
    case ErrorCode::kNotFound:
      return Status::kNotFound;
    case ErrorCode::kOperationIdConflict:
    case ErrorCode::kLeaseLost:
    case ErrorCode::kIncompatibleVersion:
      return Status::kConflict;
    case ErrorCode::kExpired:
      return Status::kGone;
    case ErrorCode::kOutsideAcceptanceWindow:
      return Status::kUnprocessableEntity;
    case ErrorCode::kOverloaded:
      return Status::kTooManyRequests;
    case ErrorCode::kUnavailable:
      return Status::kServiceUnavailable;
    case ErrorCode::kOutcomeUnknown:
      return Status::kGatewayTimeout;
    case ErrorCode::kDataLoss:
      break;
  }
  return Status::kInternalServerError;
}

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kOverloaded || code == ErrorCode::kOutcomeUnknown;
}

std::string_view get_reason_phrase(Status status) {
  return obsolete_reason(static_cast<boost::beast::http::status>(status));
}

}  // namespace storylog::http
