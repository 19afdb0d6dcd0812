#pragma once

#include <zlib.h>

#include <deque>
#include <string>
#include <string_view>

#include "http/protocol/request.h"
#include "storylog/result.h"

namespace storylog::http {

// Decompresses a stream of one or more gzip members. The caller bounds the output of each step.
class GzipDecoder {
 public:
  GzipDecoder();
  GzipDecoder(const GzipDecoder& other);
  GzipDecoder& operator=(const GzipDecoder&) = delete;
  ~GzipDecoder();

  void add_bytes(std::string_view bytes);
  // Returns whether decode_bytes can make progress without more input.
  bool has_pending_bytes() const { return !input_.empty() || has_pending_output_; }
  // Returns whether the input that was decoded so far ends with a member whose checksum is correct.
  bool is_complete() const { return is_complete_; }
  size_t get_buffer_bytes() const { return input_bytes_; }
  // Requires has_pending_bytes(). Corrupt input is kInvalidArgument.
  Result<std::string> decode_bytes(size_t max_output_bytes);

 private:
  z_stream stream_{};
  std::deque<std::string> input_;  // No element is empty.
  size_t input_bytes_ = 0;
  bool has_pending_output_ = false;
  bool is_complete_ = false;
};

// Returns whether the body has the Content-Encoding gzip. Any other encoding is kInvalidArgument.
Result<bool> is_gzip_encoded(const Request& request);

}  // namespace storylog::http
