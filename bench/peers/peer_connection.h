#pragma once

#include <memory>
#include <optional>
#include <string>

#include "runtime/runtime.h"

namespace storylog::bench {

// A connection that splits its input into frames. The drivers measure healthy peers, so losing it ends the process.
class PeerConnection {
 public:
  PeerConnection(Runtime& runtime, const Address& address);
  virtual ~PeerConnection() = default;

 protected:
  void write_bytes(std::string_view bytes) { connection_->write(bytes, {}); }
  // Handles the first frame and removes it from `input`, or returns false if it is incomplete.
  virtual bool consume_frame(std::string_view& input) = 0;

 private:
  const std::unique_ptr<Connection> connection_;
  std::string input_;
};

// Each removes a CRLF-terminated item from `input`, or returns nothing if it is incomplete.
std::optional<std::string_view> take_line(std::string_view& input);
std::optional<std::string_view> take_bytes(std::string_view& input, size_t size_bytes);

// Returns the value of the leading digits, or zero if there are none.
uint64_t parse_leading_integer(std::string_view text);

}  // namespace storylog::bench
