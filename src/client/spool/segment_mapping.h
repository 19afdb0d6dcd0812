#pragma once

#include <unistd.h>

#include <memory>
#include <string>

namespace storylog::client {

// Retains a segment file without a descriptor, so that its events can be sent even if the file is removed.
class SegmentMapping {
 public:
  // Returns null if the file cannot be mapped, or if the process has too many SegmentMappings.
  static std::unique_ptr<SegmentMapping> map_file(const std::string& path);

  explicit SegmentMapping(void* address);
  SegmentMapping(const SegmentMapping&) = delete;
  SegmentMapping& operator=(const SegmentMapping&) = delete;
  ~SegmentMapping();

  // Returns the copy that replaces the removed file, and to which the caller may append. `size_bytes` is the segment's
  // current size. Returns null, and sets errno, on failure.
  std::string* load_copy(size_t size_bytes);
  // The file is then outdated, even if it gets its path again.
  bool has_copy() const { return !copy_.empty(); }

 private:
  const pid_t process_id_ = ::getpid();
  void* address_;
  size_t mapped_bytes_ = 1;
  std::string copy_;
};

}  // namespace storylog::client
