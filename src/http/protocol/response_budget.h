#pragma once

#include <list>
#include <map>
#include <memory>
#include <string>

#include "core/units.h"
#include "runtime/runtime.h"

namespace storylog::http {

// Bounds the large chunks that streamed responses have requested or have not sent yet. Not thread-safe.
//
// A chronicle may hold as much as remains free, so one holds at most half of the capacity, and leaves room for the
// others. Beyond that its responses wait in order, those without a chunk first.
class ResponseBudget {
  struct Chronicle;

 public:
  static constexpr size_t kDefaultCapacityBytes = 1024 * kMiB;
  // A read may wait indefinitely for its next chunk, so its reservation ends after the first time. The second applies
  // while the chronicle's other responses get large chunks, since the read then probably waits for a busy server.
  static constexpr Duration kReservationDuration = 1s;
  static constexpr Duration kMaxReservationDuration = 15s;

  // The part of one response. It must not outlive the budget.
  class Account {
   public:
    Account(ResponseBudget& budget, const std::string& chronicle);
    Account(const Account&) = delete;
    Account& operator=(const Account&) = delete;
    ~Account();

    // Replaces all that the account holds, without a limit, and ends its wait.
    void set_unsent_bytes(size_t size_bytes);
    // Reserves memory for a chunk if that is possible without a wait.
    bool try_reserve(size_t size_bytes);
    // Runs `task` once the memory is reserved, never inline. The account must hold nothing.
    void wait_for_reservation(size_t size_bytes, bool is_first_chunk, Task task);
    // Returns the time since a wait of any account of the chronicle last succeeded, or since the first one began.
    Duration get_stall_duration() const;

   private:
    friend class ResponseBudget;

    void set_charge(size_t unsent_bytes, size_t reserved_bytes);
    void review_reservation(MonotonicTime start_time);
    void leave_queue();

    ResponseBudget& budget_;
    std::map<std::string, Chronicle>::iterator chronicle_;
    size_t unsent_bytes_ = 0;
    size_t reserved_bytes_ = 0;
    std::unique_ptr<Timer> reservation_timer_;
    std::list<Account*>* queue_ = nullptr;  // The next three members apply while it is set.
    std::list<Account*>::iterator queue_position_;
    size_t requested_bytes_ = 0;
    Task on_reserved_;
  };

  explicit ResponseBudget(Runtime& runtime, size_t capacity_bytes = kDefaultCapacityBytes)
      : runtime_(runtime), capacity_bytes_(capacity_bytes), admission_timer_(runtime.create_timer()) {}

 private:
  struct Chronicle {
    size_t account_count = 0;
    size_t charged_bytes = 0;
    std::list<Account*> first_chunk_queue;
    std::list<Account*> later_chunk_queue;
    MonotonicTime progress_time;
    MonotonicTime last_chunk_time = MonotonicTime::min();

    Account* find_next_account() const;
  };

  bool has_room(const Chronicle& chronicle, size_t size_bytes) const;
  void schedule_admission();
  void admit_account();

  Runtime& runtime_;
  const size_t capacity_bytes_;
  size_t charged_bytes_ = 0;
  size_t waiting_count_ = 0;
  std::map<std::string, Chronicle> chronicles_;  // Those that have an account.
  std::unique_ptr<Timer> admission_timer_;
};

}  // namespace storylog::http
