// Makes tcmalloc ask for transparent huge pages once the heap is large. A keeper's id tables and entry cache are
// accessed at random, and in a virtual machine each TLB miss walks two page tables.
#ifdef STORYLOG_USES_TCMALLOC

#include <gperftools/malloc_extension.h>
#include <sys/mman.h>

#include <algorithm>

#include "core/units.h"

namespace storylog {
namespace {

class HugePageAllocator final : public SysAllocator {
 public:
  HugePageAllocator() { MallocExtension::instance()->SetSystemAllocator(this); }

  // tcmalloc serializes the calls.
  void* Alloc(size_t size_bytes, size_t* actual_size_bytes, size_t alignment) override {
    constexpr size_t kHugePageBytes = 2 * kMiB;
    constexpr size_t kSmallHeapBytes = 8 * kMiB;
    heap_bytes_ += size_bytes;
    if (heap_bytes_ < kSmallHeapBytes) return default_allocator_->Alloc(size_bytes, actual_size_bytes, alignment);
    void* memory = default_allocator_->Alloc(size_bytes, actual_size_bytes, std::max(alignment, kHugePageBytes));
    if (memory != nullptr) ::madvise(memory, *actual_size_bytes, MADV_HUGEPAGE);
    return memory;
  }

 private:
  SysAllocator* const default_allocator_ = MallocExtension::instance()->GetSystemAllocator();
  size_t heap_bytes_ = 0;
};

// Never destroyed, because memory is allocated until the process ends.
[[maybe_unused]] const auto* const kAllocator = new HugePageAllocator;

}  // namespace
}  // namespace storylog

#endif
