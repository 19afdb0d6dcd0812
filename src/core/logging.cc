#include "core/logging.h"

#include <spdlog/logger.h>
#include <spdlog/sinks/stdout_sinks.h>

#include <array>
#include <atomic>
#include <cstdlib>

namespace storylog {
namespace {

std::atomic<LogLevel> minimum_level = LogLevel::kOff;
thread_local std::function<void(LogLevel, std::string_view)> thread_sink;

spdlog::logger create_logger() {
  spdlog::logger logger("storylog", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  logger.set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
  logger.set_level(spdlog::level::debug);
  return logger;
}

}  // namespace

void set_log_level(LogLevel level) { minimum_level = level; }

bool is_log_enabled(LogLevel level) { return level >= minimum_level.load(std::memory_order_relaxed); }

void set_thread_log_sink(std::function<void(LogLevel, std::string_view)> sink) { thread_sink = std::move(sink); }

void write_log(LogLevel level, std::string_view message) {
  if (thread_sink) return thread_sink(level, message);
  static constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                         spdlog::level::err};
  static spdlog::logger logger = create_logger();
  logger.log(kLevels.at(static_cast<size_t>(level)), spdlog::string_view_t(message));
}

void abort_on_failed_check(const char* file, int line, const char* condition, std::string_view message) {
  fmt::print(stderr, "{}:{}: check failed: {} {}\n", file, line, condition, message);
  std::abort();
}

}  // namespace storylog
