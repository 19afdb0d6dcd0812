#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <utility>
#include <variant>
#include <vector>

#include "storylog/time_types.h"

namespace storylog {

// The numeric values are part of the wire format.
enum class ErrorCode : uint8_t {
  kOutsideAcceptanceWindow = 1,
  kOperationIdConflict = 2,
  kOutcomeUnknown = 3,
  kOverloaded = 4,
  kUnavailable = 5,
  kNotFound = 6,
  kExpired = 7,
  kDataLoss = 8,
  kInvalidArgument = 9,
  kUnauthenticated = 10,
  kPermissionDenied = 11,
  kLeaseLost = 12,
  kQuotaExceeded = 13,
  kIncompatibleVersion = 14,
};

// Returns the public name of `code`, such as "NOT_FOUND".
std::string_view get_error_name(ErrorCode code);

// The range [start, end) may lack events that were stored.
struct LostRange {
  std::string story;  // "CHRONICLE/STORY", or "CHRONICLE" if whole stories of it may be missing.
  Timestamp start;
  Timestamp end;
};

struct Error {
  ErrorCode code = ErrorCode::kUnavailable;
  std::string message;
  std::vector<LostRange> lost_ranges{};  // Of a read that fails with kDataLoss.
};

// A value, or the error that prevented it. Accessing the absent alternative throws.
template <typename T, typename E = Error>
class [[nodiscard]] Result {
 public:
  template <typename U = T,
            typename = std::enable_if_t<std::is_convertible_v<U, T> && !std::is_same_v<std::decay_t<U>, Result>>>
  Result(U&& value) : state_(std::in_place_index<0>, std::forward<U>(value)) {}
  Result(E error) : state_(std::in_place_index<1>, std::move(error)) {}

  bool has_value() const { return state_.index() == 0; }
  explicit operator bool() const { return has_value(); }

  T& operator*() & { return std::get<0>(state_); }
  const T& operator*() const& { return std::get<0>(state_); }
  T operator*() && { return std::get<0>(std::move(state_)); }
  T* operator->() { return &std::get<0>(state_); }
  const T* operator->() const { return &std::get<0>(state_); }
  const E& error() const { return std::get<1>(state_); }

 private:
  std::variant<T, E> state_;
};

template <typename E>
class [[nodiscard]] Result<void, E> {
 public:
  Result() = default;
  Result(E error) : error_(std::move(error)) {}

  bool has_value() const { return !error_; }
  explicit operator bool() const { return has_value(); }
  const E& error() const { return error_.value(); }

 private:
  std::optional<E> error_;
};

}  // namespace storylog
