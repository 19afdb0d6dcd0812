#include "simulation/harness/recorded_read.h"

#include "client/read/scan/event_selector.h"
#include "core/coverage.h"
#include "core/logging.h"

namespace storylog::simulation {

RecordedRead::RecordedRead(ClientContext& client, const std::vector<std::string>& sources,
                           const std::optional<TimeBound>& start, const EventFilter& filter)
    : client_(client),
      call_(client.state.history.reads.emplace_back()),
      long_pause_count_(client.random.draw_choice({0, 0, 0, 0, 1, 4})),
      timer_(client.session.get_runtime().create_timer()) {
  call_ = {.sources = sources,
           .filter = filter,
           .start = std::get<Timestamp>(start.value_or(Timestamp{})),
           .call_time = client.simulator.get_time()};
  STORYLOG_LOG(kDebug, "the read called at {} has sources={} start={}", call_.call_time, fmt::join(sources, ","),
               call_.start);
}

RecordedRead::RecordedRead(ClientContext& client, const std::vector<std::string>& sources, const ReplayOptions& options)
    : RecordedRead(client, sources, options.start, options.filter) {
  if (const auto* end = std::get_if<Timestamp>(&options.end)) call_.end = *end;
  call_.skips_expired = options.skip_expired;
  call_.skips_lost = options.skip_lost;
  call_.selection = *make_selection(options);
  call_.has_tier = options.tier.has_value();
  reader_ = std::make_unique<RangeReader>(client.session, sources, options);
  request_batch();
}

RecordedRead::RecordedRead(ClientContext& client, const std::vector<std::string>& sources, const FollowOptions& options,
                           double resume_probability)
    : RecordedRead(client, sources, options.start, options.filter) {
  call_.skips_expired = options.skip_expired;
  call_.skips_lost = options.skip_lost;
  call_.is_follow = true;
  resume_probability_ = resume_probability;
  follow_options_ = options;
  resume_follow();
}

void RecordedRead::request_batch() {
  reader_->read_batch([this](const Result<EventBatch>& batch) {
    call_.return_time = std::max(client_.simulator.get_time(), client_.seen_through);
    batch ? handle_batch(*batch) : handle_error(batch.error());
  });
}

void RecordedRead::handle_batch(const EventBatch& batch) {
  STORYLOG_LOG(kDebug, "the read called at {} got event_count={} complete_through={} has_verdict={}", call_.call_time,
               batch.events.size(), batch.complete_through, batch.verdict.has_value());
  SeededRandom& random = client_.random;
  if (!batch.lost_ranges.empty()) STORYLOG_COVER("workload.lost_range_skipped");
  call_.lost_ranges.insert(call_.lost_ranges.end(), batch.lost_ranges.begin(), batch.lost_ranges.end());
  for (const auto& stories : {batch.skipped_stories, batch.verdict.value_or(Verdict{}).skipped_stories}) {
    for (const std::string& story : stories) call_.skip_times.emplace(story, client_.simulator.get_time());
  }
  for (const Event& event : batch.events) {
    record_event(event);
    if (random.draw_bool(resume_probability_)) {
      cursor_ = make_cursor(event);
      return resume_follow();
    }
  }
  cursor_ = batch.cursor;
  call_.verdict = batch.verdict;
  call_.complete_through =
      std::max({call_.complete_through, batch.complete_through, batch.verdict.value_or(Verdict{}).complete_through});
  // Up to the start of its range, a read is complete whatever the cluster's time is.
  if (call_.complete_through > call_.start)
    client_.seen_through = std::max(client_.seen_through, call_.complete_through);
  call_.return_time = std::max(call_.return_time, client_.seen_through);

  if (batch.verdict) {
    is_complete() ? STORYLOG_COVER("workload.replay_complete") : STORYLOG_COVER("workload.replay_incomplete");
    return reader_.reset();
  }
  if (call_.is_follow && call_.complete_through > client_.state.end_timestamp.value_or(Timestamp::max()))
    return reader_.reset();
  if (random.draw_bool(resume_probability_)) return resume_follow();
  const Duration pause = draw_pause();
  if (pause == 0ms) return request_batch();
  timer_->start(pause, [this] { request_batch(); });
}

Duration RecordedRead::draw_pause() {
  SeededRandom& random = client_.random;
  if (client_.state.end_timestamp) return 0ms;
  if (long_pause_count_ > 0 && random.draw_bool(0.2)) {
    --long_pause_count_;
    return random.draw_duration({0ms, random.draw_choice<Duration>({1s, 6s})});
  }
  return random.draw_bool(0.03) ? random.draw_duration({0ms, 300ms}) : 0ms;
}

void RecordedRead::handle_error(const Error& error) {
  STORYLOG_LOG(kDebug, "the read called at {} failed: {}", call_.call_time, error);
  call_.error = error;
  if (error.code == ErrorCode::kDataLoss) STORYLOG_COVER("workload.read_data_loss");
  if (error.code == ErrorCode::kDataLoss && client_.state.on_data_loss) client_.state.on_data_loss(error);
  if (error.code == ErrorCode::kExpired) STORYLOG_COVER("workload.read_expired");
  if (!call_.is_follow || error.code != ErrorCode::kUnavailable) return reader_.reset();
  timer_->start(100ms, [this] { resume_follow(); });
}

void RecordedRead::record_event(const Event& event) {
  if (event.provisional) STORYLOG_COVER("workload.provisional_event");
  EventContent content{std::string(event.kind), std::string(event.run_id), compute_hash64(event.payload)};
  if (const std::optional<ClaimEvent> claim_event = decode_claim_event(event)) {
    content.claim_event_type = claim_event->type;
    content.claim_id = claim_event->record.id;
    content.claim_nonce = claim_event->record.nonce;
    content.claim_generation = claim_event->record.generation;
    if (claim_event->record.lease_start == event.timestamp) content.started_lease = claim_event->record.lease;
  }
  call_.events.push_back(
      {.event = {event.timestamp, std::string(event.story), std::string(event.operation_id), std::move(content)},
       .is_provisional = event.provisional,
       .previous_complete_through = call_.complete_through});
}

void RecordedRead::resume_follow() {
  if (!cursor_.empty()) {
    STORYLOG_COVER("workload.follow_resumed");
    follow_options_.start.reset();
    follow_options_.cursor = cursor_;
  }
  reader_ = std::make_unique<RangeReader>(client_.session, call_.sources, follow_options_);
  request_batch();
}

}  // namespace storylog::simulation
