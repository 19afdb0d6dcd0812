#pragma once

namespace storylog::cli {

// Makes tcmalloc ask for transparent huge pages once the heap is large. A keeper's id tables and entry cache are
// accessed at random, and in a virtual machine each TLB miss walks two page tables.
// Only long-running commands call it, since clearing huge pages slows a short replay. Has no effect without tcmalloc.
void install_huge_page_allocator();

}  // namespace storylog::cli
