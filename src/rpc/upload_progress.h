#pragma once

#include <cstdint>

namespace storylog {

// How many request bytes the server's host has received. A request that waits behind an upload is late, but its server
// is not silent.
struct UploadProgress {
  int64_t acknowledged_bytes = 0;  // Only differences have a meaning.
  uint64_t pending_bytes = 0;

  // Returns whether an upload that was pending at the time of `earlier` has advanced since.
  bool has_advanced_since(const UploadProgress& earlier) const {
    return earlier.pending_bytes > 0 && acknowledged_bytes > earlier.acknowledged_bytes;
  }
};

}  // namespace storylog
