#pragma once

#include <map>
#include <memory>

#include "runtime/file_system.h"
#include "storage/streamed_content.h"

namespace storylog {

class IncrementalHash;

// The first bytes of a new segment file, which are on the local disk instead of in memory. Blocking. Only its const
// methods are thread-safe.
//
// Invariant: a read yields the bytes that were added, or fails. So damage on the disk never gets into a checksum.
class StoredPrefix {
 public:
  // The prefix starts at `file_offset` of `file`.
  StoredPrefix(std::shared_ptr<File> file, uint64_t file_offset);
  ~StoredPrefix();

  Result<void> write_bytes(std::string_view bytes);
  // Like write_bytes, for bytes that the file already has.
  void add_bytes(std::string_view bytes);

  uint64_t get_size_bytes() const { return size_bytes_; }
  // Returns compute_hash64 of the prefix followed by `rest`. It does not block.
  uint64_t compute_hash(std::string_view rest) const;
  // Any failure is kUnavailable.
  Result<std::string> read_range(uint64_t offset, uint64_t size_bytes) const;
  // Returns the prefix followed by `rest`, and refers to both.
  StreamedContent make_content(std::string_view rest) const;

 private:
  struct Part {
    uint64_t offset = 0;
    uint64_t checksum = 0;
  };

  const std::shared_ptr<File> file_;
  const uint64_t file_offset_;
  uint64_t size_bytes_ = 0;
  std::map<uint64_t, Part> parts_;  // By end.
  const std::unique_ptr<IncrementalHash> hash_;
};

using StoredPrefixPointer = std::shared_ptr<const StoredPrefix>;

// Like verify_checksum. It reads `content` in chunks if that exceeds kMaxResidentBytes.
Result<void> verify_streamed_checksum(std::string_view subject, const StreamedContent& content,
                                      uint64_t expected_checksum);

}  // namespace storylog
