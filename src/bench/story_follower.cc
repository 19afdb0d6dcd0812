#include "bench/story_follower.h"

#include "core/format.h"

namespace storylog::bench {

StoryFollower::StoryFollower(ThreadContext& context, std::shared_ptr<LogClient> client, uint32_t story_index,
                             bool is_filtered)
    : context_(context),
      client_(std::move(client)),
      story_index_(story_index),
      path_(context.workload.get_story_path(story_index)),
      story_(context.measurements.stories[story_index]),
      history_{.is_filtered = is_filtered} {}

void StoryFollower::prepare_run(Callback<void> callback) {
  client_->open_story(path_, [this, callback](const Result<void>& result) {
    if (!result) return callback(result);
    source_ = client_->create_source(path_, history_.is_filtered ? make_rare_kind_filter() : EventFilter());
    source_->read_batch([this, callback](const Result<EventBatch>& batch) {
      if (!batch) return callback(batch.error());
      status_ = record_batch(*batch);
      callback({});
    });
  });
}

void StoryFollower::start_run() { read_next_batch(); }

bool StoryFollower::is_finished() {
  if (!status_) return true;
  const RunState& run = context_.run;
  const Timestamp complete_through = verifier_.get_complete_through();
  if (complete_through > run.reference_clock_epoch + run.get_last_deadline()) return true;
  if (context_.workload.process_count > 1) return false;
  const std::optional<Timestamp> highest_timestamp = context_.run.progress.get_highest_timestamp(story_index_);
  return highest_timestamp && complete_through > *highest_timestamp;
}

void StoryFollower::finish_run() {
  record_freeze(context_.get_time());
  if (!status_) {
    context_.measurements.add_violation(fmt::format("story={}: follow failed: {}", path_, status_.error()));
  } else if (!is_finished()) {
    context_.measurements.add_violation(
        fmt::format("story={}: follow timed out at complete_through={}", path_, verifier_.get_complete_through()));
  } else {
    story_.reads.push_back(std::move(history_));
  }
}

void StoryFollower::read_next_batch() {
  if (!status_) return;
  source_->read_batch([this](const Result<EventBatch>& batch) {
    status_ = batch ? record_batch(*batch) : batch.error();
    read_next_batch();
  });
}

Result<void> StoryFollower::record_batch(const EventBatch& batch) {
  if (std::ranges::any_of(batch.events, &Event::provisional)) {
    return Error{ErrorCode::kDataLoss, "a followed event is provisional"};
  }
  const Duration now = context_.get_time();
  if (batch.complete_through > verifier_.get_complete_through()) record_freeze(now);
  return verifier_.verify_batch(
      batch, [this, now](const Event& event, const PayloadHeader& header) { record_event(event, header, now); });
}

void StoryFollower::record_event(const Event& event, const PayloadHeader& header, Duration now) {
  EventDigest& digest = history_.buckets[context_.workload.get_bucket_index(header.send_time)];
  digest.add_event(event.timestamp, event.operation_id, header.checksum);
  if (!context_.workload.is_unordered &&
      std::exchange(last_sequences_by_writer_[header.writer_index], header.sequence) >= header.sequence) {
    history_.reordered_sequences_by_writer.try_emplace(header.writer_index, header.sequence);
  }
  const Duration latency = now - header.send_time;
  if (context_.is_measured(header.send_time)) story_.time_to_final.add_sample(latency);
  if (TimelineEntry* entry = context_.find_timeline_entry(now))
    get_follower_group(*entry).time_to_final.add_sample(latency);
}

FollowerMeasurements& StoryFollower::get_follower_group(TimelineEntry& entry) const {
  if (history_.is_filtered) return entry.filtered_followers;
  return story_index_ == context_.workload.get_hot_story_index() ? entry.hot_followers : entry.background_followers;
}

// Ends the interval since complete_through last advanced. Only its measured part counts.
void StoryFollower::record_freeze(Duration now) {
  const Duration start = std::max(std::exchange(last_advance_time_, now), context_.run.get_measurement_start());
  const Duration end = std::min(now, context_.run.get_load_end() - 1ns);
  story_.longest_freeze = std::max(story_.longest_freeze, end - start);
  // Each second that the interval overlaps gets the length that the interval had reached in that second.
  for (Duration time = end; time > start; time -= (time - context_.run.get_measurement_start()) % 1s + 1ns) {
    Duration& longest_freeze = get_follower_group(*context_.find_timeline_entry(time)).longest_freeze;
    longest_freeze = std::max(longest_freeze, time - start);
  }
}

}  // namespace storylog::bench
