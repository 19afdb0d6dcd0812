#include "client/retried_call.h"

#include <algorithm>

#include "client/session.h"
#include "core/logging.h"

namespace storylog::client {
namespace {

// Owned by its pending callbacks, which the session owns.
class CoordinatorCall : public std::enable_shared_from_this<CoordinatorCall> {
 public:
  CoordinatorCall(Session& session, CoordinatorList& coordinators, RetriedCall call, Duration timeout)
      : session_(session),
        coordinators_(coordinators),
        call_(std::move(call)),
        deadline_(session.get_runtime().get_monotonic_time() + timeout) {}

  void send_attempt() {
    const Address address = coordinators_.get_preferred_address();
    call_.send_attempt(address, std::min(attempt_timeout_, session_.get_time_until(deadline_)),
                       [self = shared_from_this(), address](const Result<const Rejection*>& result) {
                         if (result || !is_retryable(result.error().code)) return true;
                         self->handle_failure(address, result.error());
                         return false;
                       });
  }

 private:
  void handle_failure(const Address& address, const Error& error) {
    coordinators_.report_failure(address);
    if (error.code == ErrorCode::kOutcomeUnknown) attempt_timeout_ = std::min<Duration>(2 * attempt_timeout_, 1min);
    const Duration delay = backoff_.compute_next_delay(session_.get_runtime());
    if (delay < session_.get_time_until(deadline_)) {
      session_.schedule_task(delay, [self = shared_from_this()] { self->send_attempt(); });
    } else {
      call_.report_error(
          make_error(ErrorCode::kUnavailable, "request to coordinator {} failed: {}", address, error.message));
    }
  }

  Session& session_;
  CoordinatorList& coordinators_;
  RetriedCall call_;
  MonotonicTime deadline_;
  Duration attempt_timeout_ = 1s;  // Starts short to skip a paused coordinator, and grows to allow a slow request.
  RetryBackoff backoff_;
};

// Owned by its pending callbacks, which the session owns. Starting an attempt or finishing the call advances
// `generation_`, which disables the callbacks of earlier attempts.
class LeaderCall : public std::enable_shared_from_this<LeaderCall> {
 public:
  LeaderCall(Session& session, PartitionId partition, RetriedCall call, Duration timeout)
      : session_(session),
        partition_(partition),
        call_(std::move(call)),
        deadline_(session.get_runtime().get_monotonic_time() + timeout) {}

  void send_attempt() {
    advance_generation();
    const PartitionRoute* route = session_.find_route(partition_);
    if (route == nullptr) return retry_or_fail({ErrorCode::kUnavailable, "no route is known"}, 0ms);
    epoch_ = route->epoch;
    delayed_task_ = session_.schedule_task(kStallTimeout, [self = shared_from_this()] { self->watch_route(); });
    call_.send_attempt(route->keepers.front().address, session_.get_time_until(deadline_),
                       [self = shared_from_this(), generation = generation_](const Result<const Rejection*>& result) {
                         return generation == self->generation_ && self->handle_result(result);
                       });
  }

 private:
  void advance_generation() {
    ++generation_;
    session_.cancel_task(delayed_task_);
  }

  bool handle_result(const Result<const Rejection*>& result) {
    advance_generation();
    if (!result) {
      if (!is_retryable(result.error().code)) return true;
      retry_or_fail(result.error(), 0ms);
      return false;
    }
    const Rejection* rejection = *result;
    if (rejection == nullptr || rejection->reason == RejectionReason::kShardEnded) return true;
    if (rejection->route) session_.update_route(*rejection->route);
    retry_or_fail(convert_rejection(*rejection), rejection->retry_delay);
    return false;
  }

  void retry_or_fail(const Error& error, Duration min_delay) {
    const Duration delay = backoff_.compute_next_delay(session_.get_runtime(), min_delay);
    if (delay >= session_.get_time_until(deadline_)) {
      return call_.report_error(make_error(error.code == ErrorCode::kOverloaded ? error.code : ErrorCode::kUnavailable,
                                           "request to the leader of partition {} failed: {}", partition_,
                                           error.message));
    }
    delayed_task_ = session_.schedule_task(delay, [self = shared_from_this()] { self->send_attempt(); });
    if (error.code != ErrorCode::kOverloaded) watch_route();
  }

  void watch_route() {
    session_.wait_for_newer_route(partition_, epoch_, kRouteWatchTimeout,
                                  [this, self = shared_from_this(), generation = generation_] {
                                    if (generation != generation_) return;
                                    session_.has_newer_route(partition_, epoch_) ? send_attempt() : watch_route();
                                  });
  }

  Session& session_;
  PartitionId partition_;
  RetriedCall call_;
  MonotonicTime deadline_;
  Epoch epoch_;
  uint64_t generation_ = 0;
  TaskId delayed_task_;
  RetryBackoff backoff_;
};

}  // namespace

CoordinatorList::CoordinatorList(std::vector<Address> addresses, uint64_t random_value)
    : addresses_(std::move(addresses)) {
  STORYLOG_CHECK(!addresses_.empty());
  preferred_index_ = random_value % addresses_.size();
}

void CoordinatorList::report_failure(const Address& address) {
  if (address == get_preferred_address()) preferred_index_ = (preferred_index_ + 1) % addresses_.size();
}

void CoordinatorList::add_addresses(const std::vector<Address>& addresses) {
  for (const Address& address : addresses) {
    if (std::ranges::find(addresses_, address) == addresses_.end()) addresses_.push_back(address);
  }
}

void start_coordinator_call(Session& session, CoordinatorList& coordinators, RetriedCall call, Duration timeout) {
  std::make_shared<CoordinatorCall>(session, coordinators, std::move(call), timeout)->send_attempt();
}

void start_leader_call(Session& session, PartitionId partition, RetriedCall call, Duration timeout) {
  auto leader_call = std::make_shared<LeaderCall>(session, partition, std::move(call), timeout);
  if (session.find_route(partition) != nullptr) return leader_call->send_attempt();
  // Without a route the attempt may fail at once, and the callback must not run inside this call.
  session.schedule_task(0ms, [leader_call] { leader_call->send_attempt(); });
}

}  // namespace storylog::client
