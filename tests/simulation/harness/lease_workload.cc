#include "simulation/harness/lease_workload.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/logging.h"
#include "simulation/harness/lease_checker.h"

namespace storylog::simulation {
namespace {

constexpr size_t kMaxPendingCount = 4;

}  // namespace

LeaseWorkload::LeaseWorkload(ClientContext& client)
    : client_(client), random_(client.random), calls_(client.state.history.leases) {
  if (!client.scenario.has_leases) return;
  timer_.emplace(client, std::max<Duration>(client.scenario.max_append_interval, 300ms), [this] {
    for (size_t count = random_.draw_choice({1, 1, 2}); count > 0; --count) start_random_call();
  });
}

void LeaseWorkload::start_random_call() {
  if (operations_.size() >= kMaxPendingCount) return;
  std::vector<std::string> stories = client_.scenario.stories;
  std::erase(stories, client_.scenario.temporary_story);
  // All clients contend for one claim, and sometimes return to the one that was finished before it.
  const size_t newest_index = client_.state.finished_leases.size();
  const size_t index = newest_index - (newest_index > 0 && random_.draw_bool(0.15) ? 1 : 0);
  LeaseCall request{.story = stories[index % stories.size()], .operation_id = fmt::format("{}-lease", index)};
  if (random_.draw_bool(0.1)) return start_listing(std::move(request));
  std::vector<const LeaseCall*> winners;
  for (const LeaseCall& call : calls_) {
    if (call.won && call.action == ClaimAction::kTake && call.operation_id == request.operation_id)
      winners.push_back(&call);
  }
  if (winners.empty() || random_.draw_bool(0.55)) return start_take(std::move(request));

  const LeaseCall& winner = *winners[winners.size() - (winners.size() > 1 && random_.draw_bool(0.25) ? 2 : 1)];
  request.owner = winner.owner;
  request.generation = winner.status.value().generation;
  request.action = random_.draw_bool(0.75) ? ClaimAction::kRenew
                                           : random_.draw_choice({ClaimAction::kRelease, ClaimAction::kFinish});
  if (request.action == ClaimAction::kFinish) {
    request.payload = fmt::format("result-{}", calls_.size());
    if (random_.draw_bool()) request.result_kind = "result";
  }
  const bool is_long = request.action == ClaimAction::kRenew && random_.draw_bool(0.1);
  start_operation(std::move(request), is_long ? random_.draw_integer(10, 50) : 0);
}

void LeaseWorkload::start_take(LeaseCall request) {
  request.action = ClaimAction::kTake;
  request.owner = random_.draw_choice({"first", "second"});  // So only the generation tells some holders apart.
  request.payload = fmt::format("{}", calls_.size());
  request.lease = random_.draw_choice<Duration>({1ms, 100ms, 400ms, 1500ms});
  if (random_.draw_bool()) {
    request.unchanged_since = client_.seen_through;
    if (random_.draw_bool(0.7)) request.kinds = {random_.draw_choice({"launch", "probe"})};
    if (random_.draw_bool(0.3)) request.run_ids = {random_.draw_choice({"run-1", "run-2"})};
  }
  start_operation(std::move(request));
}

void LeaseWorkload::start_operation(LeaseCall request, size_t renewal_count) {
  request.timeout = random_.draw_choice<Duration>({30ms, 300ms, 2s, 10s});
  request.may_lose_cached_reply =
      client_.scenario.node_options.keeper.claim_nonce_count < KeeperOptions().claim_nonce_count;
  LeaseCall& call = record_call(request);
  const ClaimRequest claim_request{call.story,
                                   {call.operation_id, call.owner, call.generation},
                                   call.action.value(),
                                   {.lease = call.lease,
                                    .unchanged_since = call.unchanged_since,
                                    .kinds = call.kinds,
                                    .payload = call.payload,
                                    .timeout = call.timeout,
                                    .run_ids = call.run_ids},
                                   call.result_kind};
  operations_[call.index] = std::make_shared<ClaimCall>(
      client_.session, claim_request,
      [this, &call, request = std::move(request), renewal_count](const ClaimResult& result) {
        const auto operation = std::static_pointer_cast<ClaimCall>(operations_.at(call.index));
        call.leader_count = operation->get_leader_count();
        call.has_unanswered_attempt = operation->has_unanswered_attempt();
        if (result) {
          call.status = *result;
          call.won = result->won;
          call.stale = result->stale;
        } else {
          call.error = result.error();
        }
        if (result && renewal_count > 0 && !client_.state.end_timestamp) start_operation(request, renewal_count - 1);
        finish_call(call);
      });
}

void LeaseWorkload::start_listing(LeaseCall request) {
  LeaseCall& call = record_call(std::move(request));
  const auto on_listed = [this, &call](const ClaimListResult& statuses) {
    if (statuses) {
      const auto status = std::ranges::find(*statuses, call.operation_id, &ClaimStatus::operation_id);
      call.status = status != statuses->end() ? *status : ClaimStatus{.operation_id = call.operation_id};
    } else {
      call.error = statuses.error();
    }
    finish_call(call);
  };
  const auto claim_ids = random_.draw_bool(0.7) ? std::optional(std::vector{call.operation_id}) : std::nullopt;
  operations_[call.index] = std::make_shared<ClaimListing>(client_.session, call.story, claim_ids,
                                                           ClaimListOptions{.timeout = 2s}, on_listed);
}

LeaseCall& LeaseWorkload::record_call(LeaseCall request) {
  request.index = calls_.size();
  request.call_time = client_.simulator.get_time();
  return calls_.emplace_back(std::move(request));
}

void LeaseWorkload::finish_call(LeaseCall& call) {
  call.return_time = client_.simulator.get_time();
  if (call.status && call.status->state == ClaimState::kFinished)
    client_.state.finished_leases.insert(call.operation_id);
  if (call.status && call.won && call.status->generation > 1) STORYLOG_COVER("workload.lease_taken_again");
  if (call.stale) STORYLOG_COVER("workload.claim_stale");
  if (call.error.code == ErrorCode::kLeaseLost) STORYLOG_COVER("workload.lease_lost");
  STORYLOG_LOG(kDebug, "{}", describe_call(call));
  operations_.erase(call.index);
}

}  // namespace storylog::simulation
