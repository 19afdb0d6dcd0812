#pragma once

#include <cstdint>
#include <string>

namespace storylog {

// The token that a client presents on its connections. It may change while they are open. Thread-safe.
class TokenSource {
 public:
  virtual ~TokenSource() = default;

  // Starts at 1, and rises with each change of the token. It does not block.
  virtual uint64_t get_version() const = 0;
  // Returns the frame of a TokenNotice that is at least as new as the last result of get_version.
  virtual std::string encode_notice() const = 0;
  // Looks for a new token at once, because a node has refused the current one. It may read a file.
  virtual void reload_token() = 0;
};

}  // namespace storylog
