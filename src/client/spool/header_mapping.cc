#include "client/spool/header_mapping.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "runtime/linux/file_descriptor.h"

namespace storylog::client {
namespace {

// A quarter of the default vm.max_map_count.
constexpr size_t kMaxMappingCount = 16384;
// ext4, XFS, Btrfs, F2FS, ZFS, tmpfs and overlayfs.
constexpr std::array<uint32_t, 7> kLocalFileSystemTypes = {0xef53,     0x58465342, 0x9123683e, 0xf2f52010,
                                                           0x2fc12fc1, 0x01021994, 0x794c7630};

std::atomic<size_t> mapping_count = 0;

bool is_on_local_file_system(int descriptor) {
  struct statfs status {};
  return ::fstatfs(descriptor, &status) == 0 &&
         std::ranges::count(kLocalFileSystemTypes, static_cast<uint32_t>(status.f_type)) > 0;
}

}  // namespace

std::shared_ptr<const HeaderMapping> HeaderMapping::map_file(int descriptor) {
  struct stat status {};
  if (mapping_count >= kMaxMappingCount || !is_on_local_file_system(descriptor) || ::fstat(descriptor, &status) != 0)
    return nullptr;
  const auto size_bytes = static_cast<size_t>(status.st_size);
  void* const address = ::mmap(nullptr, size_bytes, PROT_READ, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) return nullptr;
  return std::make_shared<HeaderMapping>(std::span(static_cast<char*>(address), size_bytes));
}

HeaderMapping::HeaderMapping(std::span<char> bytes) : bytes_(bytes) { ++mapping_count; }

HeaderMapping::~HeaderMapping() {
  ::munmap(bytes_.data(), bytes_.size());
  --mapping_count;
}

std::optional<SpoolHeader> HeaderMapping::read_header() const {
  // A direct access to a truncated or unreadable file raises SIGBUS. A copy through a pipe fails with EFAULT instead.
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) return std::nullopt;
  const FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  std::string copy(bytes_.size(), '\0');
  if (::write(write_end.get(), bytes_.data(), bytes_.size()) != std::ssize(copy) ||
      ::read(read_end.get(), copy.data(), copy.size()) != std::ssize(copy)) {
    return std::nullopt;
  }
  Result<SpoolHeader> header = decode_spool_header(copy);
  return header ? std::optional(std::move(*header)) : std::nullopt;
}

}  // namespace storylog::client
