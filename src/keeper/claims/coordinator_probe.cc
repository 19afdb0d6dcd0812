#include "keeper/claims/coordinator_probe.h"

#include <algorithm>

#include "metadata/merger_ranking.h"
#include "schema/coordinator_probe_messages.h"

namespace storylog::keeper {
namespace {

constexpr Duration kLeaderProbeInterval = 80ms;     // Below that of the maintenance, which may run early.
constexpr Duration kFollowerProbeInterval = 500ms;  // A new leader continues its period.
constexpr Duration kMaxSilence = 1s;
constexpr Duration kPeerProbeDelay = 300ms;

}  // namespace

void CoordinatorProbe::continue_probing(bool is_leader) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (request_time_ && now - *request_time_ < (is_leader ? kLeaderProbeInterval : kFollowerProbeInterval)) return;
  send_request([] {});
}

void CoordinatorProbe::probe_through_peers(const PartitionRoute& route, std::string_view own_name) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  if (answered_request_time_ && now - *answered_request_time_ < kPeerProbeDelay) return;
  for (const NodeEndpoint& keeper : route.keepers) {
    if (keeper.name == own_name) continue;
    session_.get_rpc_client().call(keeper.address, ProbeCoordinatorRequest{}, kMaxSilence,
                                   scope_.bind([this, now](Result<ListMergersReply> reply) {
                                     if (!reply) return;
                                     record_answer(now, std::move(*reply));
                                     run_callbacks(now);
                                   }));
  }
}

void CoordinatorProbe::handle_request(const Responder<ListMergersReply>& responder) {
  confirm_availability([this, responder, arrival_time = session_.get_runtime().get_monotonic_time()] {
    if (available_period_ && available_period_->end >= arrival_time) return responder.send_reply({.mergers = mergers_});
    responder.send_error({ErrorCode::kUnavailable, "no coordinator answers"});
  });
}

void CoordinatorProbe::confirm_availability(Task callback) {
  waiters_.emplace_back(session_.get_runtime().get_monotonic_time(), std::move(callback));
  start_confirmation();
}

void CoordinatorProbe::start_confirmation() {
  if (waiters_.empty() || std::exchange(is_confirming_, true)) return;
  send_request([this] {
    is_confirming_ = false;
    start_confirmation();
  });
}

void CoordinatorProbe::send_request(Task callback) {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  request_time_ = now;
  const auto on_reply = [this, now, callback = std::move(callback)](Result<ListMergersReply> reply) {
    if (reply) {
      answered_request_time_ = std::max(answered_request_time_.value_or(now), now);
      record_answer(now, std::move(*reply));
    }
    run_callbacks(now);
    callback();
  };
  session_.list_mergers(kMaxSilence, scope_.bind(on_reply));
}

void CoordinatorProbe::record_answer(MonotonicTime request_time, ListMergersReply reply) {
  Period period = get_available_period();
  period.end = std::max(period.end, request_time);
  available_period_ = period;
  mergers_ = std::move(reply.mergers);
}

void CoordinatorProbe::run_callbacks(MonotonicTime request_time) {
  std::vector<Task> callbacks = std::exchange(observers_, {});
  for (; !waiters_.empty() && waiters_.front().first <= request_time; waiters_.pop_front())
    callbacks.push_back(std::move(waiters_.front().second));
  for (const Task& callback : callbacks) callback();
}

CoordinatorProbe::Period CoordinatorProbe::get_available_period() const {
  const MonotonicTime now = session_.get_runtime().get_monotonic_time();
  return available_period_ && now - available_period_->end <= kMaxSilence ? *available_period_ : Period{now, now};
}

std::vector<NodeEndpoint> CoordinatorProbe::list_mergers(StoryId story) const {
  return select_mergers(story, mergers_);
}

}  // namespace storylog::keeper
