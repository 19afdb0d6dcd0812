#pragma once

#include <boost/intrusive/list.hpp>

#include <atomic>
#include <memory>

#include "client/read/read_usage.h"

namespace storylog {

// The memory and the requests that all reads of a process divide. Thread-safe.
struct ReadBudget {
  static constexpr size_t kCapacityBytes = 512 * kMiB;
  // Beyond this sum of `ungranted_bytes`, reads without a grant fetch small pages, and only for a waiting consumer.
  static constexpr size_t kUngrantedCapacityBytes = 128 * kMiB;
  static constexpr size_t kRequestCapacity = 1024;

  std::atomic<size_t> granted_bytes = 0;
  std::atomic<size_t> ungranted_bytes = 0;  // Buffered by the reads that have no grant.
  std::atomic<size_t> selected_bytes = 0;   // Held for `last` and `latest`. They have a capacity of their own.
  std::atomic<size_t> queued_read_count = 0;
  std::atomic<size_t> fetching_read_count = 0;
};

// For sessions that run in real time. A simulated process has its own.
ReadBudget& get_process_read_budget();

// Sets the limits in one read's ReadUsage from a ReadBudget.
//
// A read holds a grant while it fetches or has a backlog. Without one it may buffer only kBaseBytes, which suffices for
// few sources, so a small read never waits. A read of many sources queues for a grant once it has used that much.
// While reads are queued, a holder gives up its grant and its buffers if its consumer stalls, or after a time slice.
class ReadAllowance : public boost::intrusive::list_base_hook<> {
 public:
  static constexpr size_t kBaseBytes = kMiB;
  static constexpr size_t kDefaultGrantBytes = 64 * kMiB;

  using Queue = boost::intrusive::list<ReadAllowance>;

  // `queue` is shared by the reads of a session. `on_change` must schedule an update of the read.
  ReadAllowance(Runtime& runtime, ReadBudget& budget, Queue& queue, ReadUsage& usage, Task on_change);
  ReadAllowance(const ReadAllowance&) = delete;
  ReadAllowance& operator=(const ReadAllowance&) = delete;
  ~ReadAllowance();

  // Must be called at the start of each update.
  void start_update(bool is_consumer_waiting);
  // Must be called after the update has taken a batch, and before its requests.
  void limit_prefetching();
  void record_batch_delivery();
  // A server's overload lowers the number of concurrent requests, and each answer raises it again.
  void record_reply(bool is_overloaded);
  // Must be called at the end of each update.
  void finish_update();

 private:
  // Implements ReadUsage::request_memory.
  void request_memory(size_t min_bytes);
  bool is_memory_scarce() const;
  bool try_raise_grant(size_t size_bytes);
  void release_grant();
  void join_queue();
  void leave_queue();
  void schedule_first_poll();
  void poll_budget();
  void review_grant();

  Runtime& runtime_;
  ReadBudget& budget_;
  Queue& queue_;
  ReadUsage& usage_;
  Task on_change_;
  std::unique_ptr<Timer> timer_;  // Runs poll_budget for the first queued read, and review_grant for a holder.
  const uint32_t page_bytes_ = usage_.page_bytes;
  size_t grant_bytes_ = 0;
  size_t ungranted_bytes_ = 0;  // Its part of ReadBudget::ungranted_bytes.
  size_t next_grant_bytes_ = kDefaultGrantBytes;
  size_t request_window_ = ReadUsage::kMaxRequestCount;
  bool is_fetching_ = false;
  bool is_review_scheduled_ = false;
  bool is_consumer_waiting_ = true;
  MonotonicTime grant_time_;
  MonotonicTime delivery_time_;
  MonotonicTime slice_end_ = MonotonicTime::max();  // The first batch under the grant sets it.
};

}  // namespace storylog
