#include "bench/load_writer.h"

#include <algorithm>
#include <bit>

#include "core/format.h"

namespace storylog::bench {

LoadWriter::LoadWriter(ThreadContext& context, std::unique_ptr<LogClient> client, EventSender& other_sender,
                       uint32_t writer_index, std::function<void(LoadWriter&)> on_outcome)
    : context_(context),
      sender_(context, std::move(client)),
      other_sender_(other_sender),
      writer_index_(writer_index),
      campaign_start_(context.workload.has_campaign() ? context.workload.get_campaign_start(writer_index)
                                                      : Duration::max()),
      on_outcome_(std::move(on_outcome)) {}

void LoadWriter::open_stories(Callback<void> callback) {
  const uint32_t first_index = context_.run.get_initial_story_index(writer_index_, 0);
  const uint32_t last_index = context_.run.get_initial_story_index(writer_index_, 1);
  const auto open_story = [this, first_index](size_t offset, Callback<void> on_opened) {
    sender_.open_story(first_index + offset, std::move(on_opened));
  };
  run_operations(context_.runtime, last_index - first_index + 1, 1, open_story, std::move(callback));
}

void LoadWriter::append_batch(Duration send_time, Duration now) {
  const uint32_t story_index = choose_story(send_time);
  if (destination_.sink == nullptr || destination_.story_index != story_index)
    destination_ = {story_index, &sender_.get_sink(story_index), &context_.measurements.stories[story_index].appends};
  for (uint32_t count = 0; count < context_.workload.batch_size; ++count) {
    PayloadHeader header{writer_index_, next_sequence_++, std::chrono::floor<std::chrono::microseconds>(send_time)};
    const GeneratedEvent generated = sender_.generate_event(story_index, header);
    header.checksum = generated.checksum;
    appends_.push_back({destination_.history, header, now - send_time, story_index, generated.event.kind == kRareKind});
    ++pending_count_;
    // With only two captures, the callback needs no allocation.
    destination_.sink->append_event(generated.event, [this, &append = appends_.back()](const AppendResult& result) {
      finish_append(append, result);
    });
    if (generated.event.operation_id && context_.random.generate_fraction() < context_.workload.duplicate_share) {
      append_random_duplicate();
    }
  }
}

void LoadWriter::finish_append(PendingAppend& append, const AppendResult& result) {
  result ? record_acknowledgement(append, *result) : record_failure(append, result.error().code);
  append.has_ended = true;
  while (!appends_.empty() && appends_.front().has_ended) appends_.pop_front();
  --pending_count_;
  on_outcome_(*this);
}

uint32_t LoadWriter::choose_story(Duration send_time) {
  const RunState& run = context_.run;
  const double fraction = context_.random.generate_fraction();
  return send_time - run.get_measurement_start() < campaign_start_
             ? run.get_initial_story_index(writer_index_, fraction)
             : run.get_campaign_story_index(writer_index_, fraction);
}

void LoadWriter::append_random_duplicate() {
  if (originals_.empty()) return;
  EventSender& sender = context_.random.generate_index(2) == 0 ? sender_ : other_sender_;
  sender.append_duplicate(originals_[context_.random.generate_index(originals_.size())]);
}

void LoadWriter::remember_original(const AcknowledgedEvent& event) {
  const size_t index = std::countr_zero(++acknowledged_count_);
  if (index == originals_.size()) originals_.emplace_back();
  originals_[index] = event;
}

void LoadWriter::record_acknowledgement(const PendingAppend& append, const Acknowledgement& acknowledgement) {
  const Duration send_time = append.header.send_time;
  EventDigest digest;
  digest.add_event(acknowledgement.timestamp, acknowledgement.operation_id, append.header.checksum);
  AppendBucket& bucket = append.history->buckets[context_.workload.get_bucket_index(send_time)];
  bucket.acknowledged.add_digest(digest);
  if (append.is_rare) bucket.acknowledged_rare.add_digest(digest);
  append.history->highest_timestamp = std::max(append.history->highest_timestamp, acknowledgement.timestamp);
  remember_original({append.story_index, append.header, acknowledgement.timestamp});

  const Duration now = context_.get_time();
  const Duration latency = now - send_time;
  if (context_.is_measured(send_time)) context_.measurements.acknowledgement_latency.add_sample(latency);
  const bool is_hot = append.story_index == context_.workload.get_hot_story_index();
  SlowestEvent event = context_.describe_event(append.story_index, append.header, acknowledgement.timestamp, now);
  event.send_delay = append.send_delay;
  const auto [phase, second] = context_.find_intervals(send_time, now);
  for (IntervalMeasurements* interval : {phase, second}) {
    if (interval == nullptr) continue;
    (is_hot ? interval->hot_acknowledgement_latency : interval->background_acknowledgement_latency).add_sample(latency);
    interval->slowest_acknowledgement.add_event(event);
  }
  if (phase == nullptr) return;
  phase->time_to_stamp.add_sample(event.stamp_delay);
  phase->by_writer_process[event.writer_process_index].acknowledgement_latency.add_sample(latency);
}

void LoadWriter::record_failure(const PendingAppend& append, ErrorCode code) {
  context_.count_failed_appends(get_error_name(code), append.header.send_time, 1);
  append.history->has_failures = true;
  if (code == ErrorCode::kOutcomeUnknown) {
    ++append.history->buckets[context_.workload.get_bucket_index(append.header.send_time)].unknown_count;
    ++append.history->unknown_counts_by_writer[writer_index_];
  } else if (code == ErrorCode::kOperationIdConflict) {
    context_.measurements.add_violation(fmt::format("writer={} got a conflict for a new operation id", writer_index_));
  }
}

}  // namespace storylog::bench
