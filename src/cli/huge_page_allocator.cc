#include "cli/huge_page_allocator.h"

#include <gperftools/malloc_extension.h>
#include <sys/mman.h>

#include <algorithm>

#include "core/units.h"
#include "runtime/linux/background_thread.h"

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

[[noreturn]] void release_free_memory() {
  constexpr size_t kRetainedBytes = 256 * kMiB;
  constexpr size_t kStepBytes = 4 * kMiB;  // Each step blocks the other threads' large allocations.
  constexpr int kSampleCount = 5;
  while (true) {
    size_t unused_bytes = SIZE_MAX;
    for (int count = 0; count < kSampleCount; ++count) {
      std::this_thread::sleep_for(2s);
      size_t free_bytes = 0;
      MallocExtension::instance()->GetNumericProperty("tcmalloc.pageheap_free_bytes", &free_bytes);
      unused_bytes = std::min(unused_bytes, free_bytes);
    }
    for (; unused_bytes > kRetainedBytes; unused_bytes -= kStepBytes) {
      MallocExtension::instance()->ReleaseToSystem(kStepBytes);
      std::this_thread::sleep_for(10ms);
    }
  }
}

}  // namespace

// The allocator is never destroyed, because memory is allocated until the process ends.
void install_huge_page_allocator() { MallocExtension::instance()->SetSystemAllocator(new HugePageAllocator); }

// Without the thread, the process only keeps more memory.
void start_releasing_free_memory() { std::ignore = io::start_detached_thread(release_free_memory); }
#else
void install_huge_page_allocator() {}
void start_releasing_free_memory() {}
#endif

}  // namespace storylog::cli
