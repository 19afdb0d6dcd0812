#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <utility>

#include "core/units.h"
#include "runtime/runtime.h"

namespace storylog::rpc {

// Finds the progress of a slow upload from samples of a connection's unacknowledged bytes. Performs no I/O.
// An offset counts the bytes that were written to the connection.
class UploadTracker {
 public:
  // Exceeds the delay of an acknowledgement, so that an upload that one interval has not finished is slow.
  static constexpr Duration kSampleInterval = 50ms;

  // Returns the offset of the end of the write.
  int64_t record_write(size_t size_bytes) { return written_offset_ += static_cast<int64_t>(size_bytes); }
  // The server has answered the request that ends at `offset`.
  void record_delivery(int64_t offset) { delivered_offset_ = std::max(delivered_offset_, offset); }

  // Less than TCP's initial window leaves at once, and is not worth a system call.
  bool needs_samples() const { return is_slow_ || written_offset_ - delivered_offset_ >= kMinSampledBytes; }
  bool is_delivered(int64_t offset) const { return offset <= delivered_offset_; }
  void start_interval() { interval_offset_ = written_offset_; }

  // Ends the interval. If a slow upload has advanced, returns the offset from which it did.
  std::optional<int64_t> add_sample(size_t unacknowledged_bytes) {
    const int64_t previous_offset = delivered_offset_;
    record_delivery(written_offset_ - static_cast<int64_t>(unacknowledged_bytes));
    const bool was_slow = std::exchange(is_slow_, delivered_offset_ < interval_offset_);
    if (delivered_offset_ == previous_offset || !(was_slow || is_slow_)) return std::nullopt;
    return previous_offset;
  }

 private:
  static constexpr int64_t kMinSampledBytes = 14 * kKiB;

  int64_t written_offset_ = 0;
  int64_t delivered_offset_ = 0;  // The server's host has at least the bytes before it.
  int64_t interval_offset_ = 0;   // written_offset_ at the start of the interval.
  bool is_slow_ = false;          // At the last sample.
};

}  // namespace storylog::rpc
