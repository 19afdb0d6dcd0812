#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>
#include <system_error>
#include <utility>

#include "core/format.h"

namespace storylog {

// Owns a file descriptor. A negative value, as a failed system call returns, means none.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (value_ >= 0) ::close(value_);
  }

  explicit operator bool() const { return value_ >= 0; }
  int get() const { return value_; }

 private:
  int value_ = -1;
};

inline std::string describe_errno(int error_number = errno) { return std::generic_category().message(error_number); }

// Converts errno to the error "cannot <operation> <subject>: <reason>", with the code that FileSystem specifies.
inline Error make_errno_error(std::string_view operation, std::string_view subject) {
  ErrorCode code = ErrorCode::kUnavailable;
  if (errno == ENOENT) code = ErrorCode::kNotFound;
  if (errno == ENOSPC || errno == EDQUOT) code = ErrorCode::kOverloaded;
  return make_error(code, "cannot {} {}: {}", operation, subject, describe_errno());
}

}  // namespace storylog
