#include "storylog/result.h"

namespace storylog {

std::string_view get_error_name(ErrorCode code) {
  switch (code) {
    case ErrorCode::kOutsideAcceptanceWindow:
      return "OUTSIDE_ACCEPTANCE_WINDOW";
    case ErrorCode::kOperationIdConflict:
      return "OPERATION_ID_CONFLICT";
    case ErrorCode::kOutcomeUnknown:
      return "OUTCOME_UNKNOWN";
    case ErrorCode::kOverloaded:
      return "OVERLOADED";
    case ErrorCode::kUnavailable:
      return "UNAVAILABLE";
    case ErrorCode::kNotFound:
      return "NOT_FOUND";
    case ErrorCode::kExpired:
      return "EXPIRED";
    case ErrorCode::kDataLoss:
      return "DATA_LOSS";
    case ErrorCode::kInvalidArgument:
      return "INVALID_ARGUMENT";
    case ErrorCode::kUnauthenticated:
      return "UNAUTHENTICATED";
    case ErrorCode::kPermissionDenied:
      return "PERMISSION_DENIED";
    case ErrorCode::kLeaseLost:
      return "LEASE_LOST";
    case ErrorCode::kQuotaExceeded:
      return "QUOTA_EXCEEDED";
    case ErrorCode::kIncompatibleVersion:
      return "INCOMPATIBLE_VERSION";
  }
  return "UNRECOGNIZED_ERROR";
}

}  // namespace storylog
