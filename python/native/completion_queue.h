#pragma once

#include <functional>
#include <memory>
#include <mutex>
#include <utility>
#include <vector>

#include "conversion.h"

namespace storylog::python {

// Passes results from the client's thread to an asyncio loop without the GIL. Thread-safe.
class CompletionQueue : public std::enable_shared_from_this<CompletionQueue> {
 public:
  struct Entry {
    uint64_t token = 0;
    std::function<py::object()> get_result;  // Requires the GIL. Raises if the operation failed.
  };

  CompletionQueue();
  ~CompletionQueue();

  // It is readable while there are entries.
  int get_descriptor() const { return descriptor_; }
  std::vector<Entry> take_entries();

  // Returns a callback that takes any Result, and queues it under `token`.
  auto make_callback(uint64_t token) {
    return [queue = shared_from_this(), token](auto result) {
      queue->add_entry({token, [result = std::move(result)] { return convert_result(result); }});
    };
  }

  std::function<void()> make_notification(uint64_t token) {
    return [callback = make_callback(token)] { callback(Result<void>()); };
  }

 private:
  void add_entry(Entry entry);

  const int descriptor_;
  std::mutex mutex_;
  std::vector<Entry> entries_;
};

}  // namespace storylog::python
