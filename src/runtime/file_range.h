#pragma once

#include <string>

#include "core/format.h"
#include "core/units.h"
#include "runtime/file_system.h"

namespace storylog {

// Like File::read, for a size that a disk or a peer has supplied. The size of the file bounds the allocation.
inline Result<std::string> read_file_range(File& file, uint64_t offset, uint64_t size_bytes) {
  constexpr uint64_t kMaxUncheckedBytes = 8 * kMiB;  // Saves most reads a system call.
  if (size_bytes > kMaxUncheckedBytes) {
    const Result<uint64_t> file_bytes = file.get_size();
    if (!file_bytes) return file_bytes.error();
    if (size_bytes > *file_bytes)
      return make_error(ErrorCode::kDataLoss, "size_bytes={} exceeds the file's {} bytes", size_bytes, *file_bytes);
  }
  std::string bytes(size_bytes, '\0');
  if (auto read = file.read(offset, bytes); !read) return read.error();
  return bytes;
}

}  // namespace storylog
