// Diagnostic messages on standard error, and invariant checks. Thread-safe.
#pragma once

#include <functional>
#include <string_view>

#include "core/format.h"

namespace storylog {

enum class LogLevel { kDebug, kInfo, kWarning, kError, kOff };

// The default is kOff, so that the client library prints nothing. Servers set a level at start-up.
void set_log_level(LogLevel level);
bool is_log_enabled(LogLevel level);

// Redirects the calling thread's messages to `sink`; an empty function restores standard error.
void set_thread_log_sink(std::function<void(LogLevel, std::string_view)> sink);

void write_log(LogLevel level, std::string_view message);
[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition, std::string_view message);

}  // namespace storylog

// Usage: STORYLOG_LOG(kInfo, "partition={} activated epoch={}", partition, epoch);
#define STORYLOG_LOG(level, ...)                                                        \
  (::storylog::is_log_enabled(::storylog::LogLevel::level)                              \
       ? ::storylog::write_log(::storylog::LogLevel::level, ::fmt::format(__VA_ARGS__)) \
       : void())

// Aborts if an invariant is violated, in release builds too. A format string and arguments may follow.
#define STORYLOG_CHECK(condition, ...) \
  ((condition)                         \
       ? void()                        \
       : ::storylog::abort_on_failed_check(__FILE_NAME__, __LINE__, #condition, ::fmt::format("" __VA_ARGS__)))
