#pragma once

namespace storylog::cli {

// Makes tcmalloc ask for transparent huge pages once the heap is large. A keeper's id tables and entry cache are
// accessed at random, and in a virtual machine each TLB miss walks two page tables.
// Only long-running commands call it, since clearing huge pages slows a short replay. Has no effect without tcmalloc.
void install_huge_page_allocator();

// Starts a thread that returns the heap's free memory to the operating system once a peak has passed. tcmalloc does
// that only while memory is being freed. Has no effect without tcmalloc.
void start_releasing_free_memory();

}  // namespace storylog::cli
