#include "client/spool/segment_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <atomic>

#include "client/spool/spool_io.h"
#include "runtime/linux/file_descriptor.h"

namespace storylog::client {
namespace {

constexpr size_t kMaxMappingCount = 16384;  // A quarter of the default vm.max_map_count.

std::atomic<size_t>& get_mapping_count() {
  static std::atomic<size_t> count = 0;
  return count;
}

}  // namespace

std::unique_ptr<SegmentMapping> SegmentMapping::map_file(const std::string& path) {
  if (get_mapping_count() >= kMaxMappingCount) return nullptr;
  // A mapping retains the locks of its open file description, so it needs one without locks.
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  void* address = file ? ::mmap(nullptr, 1, PROT_READ, MAP_SHARED, file.get(), 0) : MAP_FAILED;
  return address == MAP_FAILED ? nullptr : std::make_unique<SegmentMapping>(address);
}

SegmentMapping::SegmentMapping(void* address) : address_(address) {
  ++get_mapping_count();
  ::madvise(address_, mapped_bytes_, MADV_DONTFORK);  // A child would retain the disk space of a sent segment.
}

SegmentMapping::~SegmentMapping() {
  --get_mapping_count();
  if (::getpid() == process_id_) ::munmap(address_, mapped_bytes_);
}

std::string* SegmentMapping::load_copy(size_t size_bytes) {
  if (copy_.size() == size_bytes) return &copy_;
  void* address = ::mremap(address_, mapped_bytes_, size_bytes, MREMAP_MAYMOVE);
  if (address == MAP_FAILED) return nullptr;
  address_ = address;
  mapped_bytes_ = size_bytes;
  // For a truncated or unreadable file, a system call fails with EFAULT, whereas memcpy would raise SIGBUS.
  const FileDescriptor file(::memfd_create("storylog-segment", MFD_CLOEXEC));
  std::string bytes(size_bytes, '\0');
  if (!file || (!write_bytes(file.get(), {static_cast<const char*>(address_), size_bytes}, 0) && errno != EFAULT) ||
      !read_bytes(file.get(), bytes, 0))
    return nullptr;
  bytes.resize(size_bytes);  // The sender reports these zeros as damage.
  copy_ = std::move(bytes);
  return &copy_;
}

}  // namespace storylog::client
