#include "bench/cluster/verified_replay.h"

#include "bench/events/event_generator.h"

namespace storylog::bench {

VerifiedReplay::VerifiedReplay(Session& session, std::vector<std::string> sources, ReplayOptions options,
                               Callback<ReplayOutcome> callback)
    : runtime_(session.get_runtime()),
      start_time_(runtime_.get_monotonic_time()),
      reader_(session, std::move(sources), std::move(options)),
      callback_(std::move(callback)) {
  read_next_batch();
}

void VerifiedReplay::read_next_batch() {
  reader_.read_batch([this](const Result<EventBatch>& batch) { handle_batch(batch); });
}

void VerifiedReplay::handle_batch(const Result<EventBatch>& batch) {
  if (!batch) return finish_replay(batch.error());
  if (outcome_.digest.event_count == 0) outcome_.first_event_latency = runtime_.get_monotonic_time() - start_time_;
  const Result<void> result = verifier_.verify_batch(*batch, [this](const Event& event, const PayloadHeader& header) {
    outcome_.digest.add_event(event.timestamp, event.operation_id, header.checksum);
    if (event.kind == kRareKind) outcome_.rare_digest.add_event(event.timestamp, event.operation_id, header.checksum);
    outcome_.payload_bytes += event.payload.size();
  });
  if (!result) return finish_replay(result.error());
  if (!batch->verdict) return read_next_batch();
  outcome_.verdict = *batch->verdict;
  outcome_.elapsed_time = runtime_.get_monotonic_time() - start_time_;
  if (outcome_.verdict.complete) return finish_replay(outcome_);
  finish_replay(make_error(ErrorCode::kUnavailable, "the range with end={} is only complete_through={}",
                           outcome_.verdict.end, outcome_.verdict.complete_through));
}

void VerifiedReplay::finish_replay(Result<ReplayOutcome> result) {
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace storylog::bench
