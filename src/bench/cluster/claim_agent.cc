#include "bench/cluster/claim_agent.h"

#include "core/format.h"

namespace storylog::bench {
namespace {

constexpr int kRenewalsPerLease = 3;
constexpr uint64_t kRenewalsPerChallenge = 8;

}  // namespace

ClaimAgent::ClaimAgent(ThreadContext& context, const std::vector<Address>& coordinators, uint32_t agent_index)
    : Probe(context, coordinators),
      path_(fmt::format("{}/claims-{}", context.workload.chronicle, agent_index % context.workload.claim_story_count)) {
  const Workload& workload = context.workload;
  for (uint64_t index = agent_index; index < workload.lease_count; index += workload.claim_agent_count)
    leases_.emplace_back();
}

void ClaimAgent::start_run() {
  const Duration interval = context_.workload.lease_duration / kRenewalsPerLease;
  for (Lease& lease : leases_) {
    const auto offset = std::chrono::floor<Duration>(context_.random.generate_fraction() * interval);
    schedule_call(lease, context_.run.load_start + offset);
  }
  listing_arrivals_.emplace(context_, 1, RateRamp(), 1, [this](Duration due_time) { list_expired_claims(due_time); });
}

bool ClaimAgent::is_finished() {
  return listing_arrivals_.value().is_finished() && listings_.empty() &&
         std::ranges::all_of(leases_,
                             [this](const Lease& lease) { return lease.due_time >= context_.run.get_load_end(); });
}

void ClaimAgent::schedule_call(Lease& lease, Duration due_time) {
  lease.due_time = due_time;
  if (due_time >= context_.run.get_load_end()) return;
  session_.schedule_task(context_.get_delay_until(due_time), [this, &lease] { take_or_renew_claim(lease); });
}

void ClaimAgent::take_or_renew_claim(Lease& lease) {
  const ClaimHolder holder =
      lease.holder.value_or(ClaimHolder{fmt::format("job-{:016x}", context_.random.generate_bits()), "holder"});
  const ClaimRequest request{
      .story_path = path_,
      .holder = holder,
      .action = lease.holder ? ClaimAction::kRenew : ClaimAction::kTake,
      .options = {.lease = context_.workload.lease_duration, .timeout = context_.workload.append_timeout},
      .reads_payloads = false};
  lease.call.emplace(session_, request,
                     [this, &lease, holder](const ClaimResult& result) { handle_result(lease, holder, result); });
}

void ClaimAgent::handle_result(Lease& lease, ClaimHolder holder, const ClaimResult& result) {
  if (result ? !lease.holder && !result->won : result.error().code == ErrorCode::kLeaseLost) {
    context_.measurements.add_violation(
        fmt::format("story={}: claim={} was lost although no rival has won it", path_, holder.operation_id));
    lease.holder.reset();
    return finish_call(lease);
  }
  if (!result) {
    context_.count_error("claim", get_error_name(result.error().code));
    return finish_call(lease);
  }
  context_.record_latency(&Measurements::claim_latency, lease.due_time);
  if (IntervalMeasurements* phase = context_.find_phase(lease.due_time))
    phase->claim_latency.add_sample(context_.get_time() - lease.due_time);
  holder.generation = result->generation;
  lease.holder = std::move(holder);
  context_.random.generate_index(kRenewalsPerChallenge) == 0 ? challenge_claim(lease) : finish_call(lease);
}

void ClaimAgent::challenge_claim(Lease& lease) {
  const ClaimRequest request{.story_path = path_,
                             .holder = {lease.holder.value().operation_id, "rival"},
                             .options = {.timeout = context_.workload.append_timeout},
                             .reads_payloads = false};
  lease.call.emplace(session_, request, [this, &lease](const ClaimResult& result) {
    if (!result) context_.count_error("claim", get_error_name(result.error().code));
    // The margin covers the offsets of the clocks.
    if (result && result->won && context_.get_time() - lease.due_time < context_.workload.lease_duration / 2) {
      context_.measurements.add_violation(
          fmt::format("story={}: a rival has won claim={} during its lease", path_, result->operation_id));
    }
    if (!result || result->won) lease.holder.reset();
    finish_call(lease);
  });
}

void ClaimAgent::finish_call(Lease& lease) {
  schedule_call(lease, lease.due_time + context_.workload.lease_duration / kRenewalsPerLease);
}

void ClaimAgent::list_expired_claims(Duration due_time) {
  const auto listing = listings_.emplace(listings_.end());
  const ClaimListOptions options{.states = {ClaimState::kExpired}, .timeout = context_.workload.append_timeout};
  listing->emplace(session_, path_, std::nullopt, options, [this, listing, due_time](const ClaimListResult& result) {
    result ? context_.record_latency(&Measurements::claim_listing_latency, due_time)
           : context_.count_error("claim_listing", get_error_name(result.error().code));
    listings_.erase(listing);
  });
}

}  // namespace storylog::bench
