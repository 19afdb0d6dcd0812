#include "completion_queue.h"

#include <sys/eventfd.h>
#include <unistd.h>

#include <system_error>

namespace storylog::python {

CompletionQueue::CompletionQueue() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  if (descriptor_ < 0) throw std::system_error(errno, std::generic_category(), "eventfd");
}

CompletionQueue::~CompletionQueue() { close(descriptor_); }

std::vector<CompletionQueue::Entry> CompletionQueue::take_entries() {
  const std::lock_guard lock(mutex_);
  eventfd_t counter = 0;
  eventfd_read(descriptor_, &counter);
  return std::exchange(entries_, {});
}

void CompletionQueue::add_entry(Entry entry) {
  const std::lock_guard lock(mutex_);
  if (entries_.empty()) eventfd_write(descriptor_, 1);
  entries_.push_back(std::move(entry));
}

}  // namespace storylog::python
