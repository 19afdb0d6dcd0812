#pragma once
#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>
#include <chrono>
#include <cstdlib>
#include <string>
namespace storylog {
inline double trace_now() { return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count(); }
inline int get_variant() { char c = '0'; const int fd = open("/tmp/scale-variant", O_RDONLY); if (fd >= 0) { (void)!read(fd, &c, 1); close(fd); } return c - '0'; }
inline void trace_write(std::string_view tag, double ms, const std::string& text) {
  static const int fd = getenv("TRACE_FILE") ? open(getenv("TRACE_FILE"), O_WRONLY | O_APPEND | O_CREAT, 0644) : -1;
  const std::string line = fmt::format("{:.3f}\t{}\t{}\t{:.0f}\t{}\n", trace_now(), getpid(), tag, ms, text);
  if (fd >= 0) (void)!write(fd, line.data(), line.size());
}
}
#define TRACE(tag, limit, value, ...) do { const double v_ = (value); if (v_ >= (limit)) { static thread_local double t_ = 0, m_ = 0; const double n_ = ::storylog::trace_now(); if (n_ - t_ > 0.02 || v_ > 1.1 * m_ + 1) { t_ = n_; m_ = v_; ::storylog::trace_write(tag, v_, fmt::format(__VA_ARGS__)); } } } while (0)
