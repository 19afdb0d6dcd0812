#pragma once

#include <functional>
#include <memory>

#include "merger/read/round_robin_queue.h"
#include "runtime/runtime.h"

namespace storylog {

class FairQueue;

// The state that a read shares with its caller while it passes through FairQueues.
struct ReadTicket {
  const void* client_key = nullptr;                  // Null for the merger's own reads.
  MonotonicTime cancel_time = MonotonicTime::max();  // From then on, nobody needs the read.
  FairQueue* queue = nullptr;                        // The one in which it waits or has a slot, if any.
  std::optional<MonotonicTime> start_time;           // Present while it has a slot.
  ChronicleKey chronicle_key = 0;
};
using ReadTicketPointer = std::shared_ptr<ReadTicket>;

// Limits the number of running reads. A free slot goes to the waiting chronicles in round-robin order, likewise to the
// clients of each, and to each client's reads in their order. A read waits for any time, unless it is abandoned or the
// queue is full.
class FairQueue {
 public:
  FairQueue(Runtime& runtime, size_t slot_count, size_t max_queued_count)
      : runtime_(runtime), slot_count_(slot_count), max_queued_count_(max_queued_count) {}

  // Calls `callback` with a slot, which may be at once, or later with an error. A full queue refuses the newest read of
  // the client that has the most, in the chronicle that has the most.
  void request_slot(const ReadTicketPointer& ticket, std::function<void(const Result<void>&)> callback);
  // Takes a slot even if none is free.
  void force_slot(ReadTicket& ticket);
  void release_slot(ReadTicket& ticket, bool has_succeeded);
  void remove_abandoned_reads();

  MonotonicTime get_last_success_time() const { return last_success_time_; }

 private:
  struct QueuedRead {
    ReadTicketPointer ticket;
    std::function<void(const Result<void>&)> callback;
  };

  void start_reads();
  void reject_read(const QueuedRead& read, Error error);

  Runtime& runtime_;
  const size_t slot_count_;
  const size_t max_queued_count_;
  size_t running_count_ = 0;
  RoundRobinQueue<const void*, QueuedRead> reads_;
  MonotonicTime last_success_time_ = MonotonicTime::min();
};

}  // namespace storylog
