#include "http/protocol/response_budget.h"

#include <utility>

#include "core/logging.h"

namespace storylog::http {

ResponseBudget::Account::Account(ResponseBudget& budget, const std::string& chronicle)
    : budget_(budget),
      chronicle_(budget.chronicles_.try_emplace(chronicle).first),
      reservation_timer_(budget.runtime_.create_timer()) {
  ++chronicle_->second.account_count;
}

ResponseBudget::Account::~Account() {
  set_unsent_bytes(0);
  if (--chronicle_->second.account_count == 0) budget_.chronicles_.erase(chronicle_);
}

void ResponseBudget::Account::set_unsent_bytes(size_t size_bytes) {
  leave_queue();
  if (size_bytes > 0) chronicle_->second.last_chunk_time = budget_.runtime_.get_monotonic_time();
  set_charge(size_bytes, 0);
}

bool ResponseBudget::Account::try_reserve(size_t size_bytes) {
  const Chronicle& chronicle = chronicle_->second;
  if (chronicle.find_next_account() != nullptr || !budget_.has_room(chronicle, size_bytes)) return false;
  set_charge(unsent_bytes_, size_bytes);
  return true;
}

void ResponseBudget::Account::wait_for_reservation(size_t size_bytes, bool is_first_chunk, Task task) {
  STORYLOG_CHECK(queue_ == nullptr && unsent_bytes_ + reserved_bytes_ == 0);
  Chronicle& chronicle = chronicle_->second;
  if (chronicle.find_next_account() == nullptr) chronicle.progress_time = budget_.runtime_.get_monotonic_time();
  queue_ = is_first_chunk ? &chronicle.first_chunk_queue : &chronicle.later_chunk_queue;
  queue_position_ = queue_->insert(queue_->end(), this);
  requested_bytes_ = size_bytes;
  on_reserved_ = std::move(task);
  ++budget_.waiting_count_;
  budget_.schedule_admission();
}

Duration ResponseBudget::Account::get_stall_duration() const {
  return budget_.runtime_.get_monotonic_time() - chronicle_->second.progress_time;
}

void ResponseBudget::Account::set_charge(size_t unsent_bytes, size_t reserved_bytes) {
  const size_t previous_bytes = unsent_bytes_ + reserved_bytes_;
  if (reserved_bytes > 0) {
    reservation_timer_->start(kReservationDuration,
                              [this, now = budget_.runtime_.get_monotonic_time()] { review_reservation(now); });
  } else if (reserved_bytes_ > 0) {
    reservation_timer_->cancel();
  }
  unsent_bytes_ = unsent_bytes;
  reserved_bytes_ = reserved_bytes;
  for (size_t* sum : {&chronicle_->second.charged_bytes, &budget_.charged_bytes_})
    *sum = *sum - previous_bytes + unsent_bytes + reserved_bytes;
  if (unsent_bytes + reserved_bytes < previous_bytes) budget_.schedule_admission();
}

void ResponseBudget::Account::review_reservation(MonotonicTime start_time) {
  if (chronicle_->second.last_chunk_time <= start_time) return set_charge(unsent_bytes_, 0);
  reservation_timer_->start(kMaxReservationDuration - kReservationDuration, [this] { set_charge(unsent_bytes_, 0); });
}

void ResponseBudget::Account::leave_queue() {
  if (queue_ == nullptr) return;
  std::exchange(queue_, nullptr)->erase(queue_position_);
  --budget_.waiting_count_;
  budget_.schedule_admission();
}

ResponseBudget::Account* ResponseBudget::Chronicle::find_next_account() const {
  if (!first_chunk_queue.empty()) return first_chunk_queue.front();
  return later_chunk_queue.empty() ? nullptr : later_chunk_queue.front();
}

// A chronicle that holds nothing gets a chunk of any size, unless the capacity is used up.
bool ResponseBudget::has_room(const Chronicle& chronicle, size_t size_bytes) const {
  if (chronicle.charged_bytes == 0) return charged_bytes_ < capacity_bytes_;
  return charged_bytes_ + chronicle.charged_bytes + 2 * size_bytes <= capacity_bytes_;
}

void ResponseBudget::schedule_admission() {
  // Restarting a due timer would postpone it to the next iteration of the event loop.
  if (waiting_count_ > 0 && !admission_timer_->is_pending()) admission_timer_->start(0s, [this] { admit_account(); });
}

// Admits one account, since its task may destroy any other. Leaving the queue schedules the next admission.
void ResponseBudget::admit_account() {
  Account* selected = nullptr;
  for (const auto& [name, chronicle] : chronicles_) {
    Account* account = chronicle.find_next_account();
    if (account == nullptr || !has_room(chronicle, account->requested_bytes_)) continue;
    if (selected == nullptr || chronicle.charged_bytes < selected->chronicle_->second.charged_bytes) selected = account;
  }
  if (selected == nullptr) return;
  selected->chronicle_->second.progress_time = runtime_.get_monotonic_time();
  selected->leave_queue();
  selected->set_charge(0, selected->requested_bytes_);
  std::exchange(selected->on_reserved_, {})();
}

}  // namespace storylog::http
