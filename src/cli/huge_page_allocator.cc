#include "cli/huge_page_allocator.h"

#include <gperftools/malloc_extension.h>
#include <sys/mman.h>

#include <algorithm>

#include "core/units.h"

namespace storylog::cli {

#ifdef STORYLOG_USES_TCMALLOC
namespace {

class HugePageAllocator final : public SysAllocator {
 public:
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

}  // namespace

// The allocator is never destroyed, because memory is allocated until the process ends.
void install_huge_page_allocator() { MallocExtension::instance()->SetSystemAllocator(new HugePageAllocator); }
#else
void install_huge_page_allocator() {}
#endif

}  // namespace storylog::cli
