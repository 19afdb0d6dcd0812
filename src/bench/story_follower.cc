#include "bench/story_follower.h"

#include "core/format.h"

namespace storylog::bench {
namespace {

// With very many stories, the polls would otherwise be most of the coordinators' load.
Duration compute_creation_poll_interval(const Workload& workload) {
  constexpr uint64_t kMinLargeStoryCount = 10'000;
  return workload.story_count < kMinLargeStoryCount ? 50ms : static_cast<int64_t>(workload.story_count) * 200us;
}

bool is_story_missing(const Result<EventBatch>& batch) { return !batch && batch.error().code == ErrorCode::kNotFound; }

}  // namespace

StoryFollower::StoryFollower(ThreadContext& context, std::shared_ptr<LogClient> client, uint32_t story_index,
                             bool is_filtered)
    : context_(context),
      client_(std::move(client)),
      story_index_(story_index),
      path_(context.workload.get_story_path(story_index)),
      story_(context.measurements.stories[story_index]),
      poll_timer_(context.runtime.create_timer()),
      history_{.is_filtered = is_filtered} {}

void StoryFollower::prepare_run(Callback<void> callback) {
  const auto read_first_batch = [this, callback](const Result<void>& result) {
    if (!result) return callback(result);
    create_source(Now{});
    source_->read_batch([this, callback](const Result<EventBatch>& batch) {
      if (is_story_missing(batch)) {
        state_ = State::kAwaitingCreation;
        return callback({});
      }
      if (!batch) return callback(batch.error());
      status_ = record_batch(*batch);
      callback({});
    });
  };
  const bool creates_story =
      context_.workload.creates_stories && !context_.run.campaign_starts_by_story.contains(story_index_);
  creates_story ? client_->open_story(path_, read_first_batch) : read_first_batch({});
}

void StoryFollower::start_run() {
  if (state_ == State::kFollowing) return read_next_batch();
  const RunState& run = context_.run;
  const auto campaign_start = run.campaign_starts_by_story.find(story_index_);
  const Duration first_append_time = campaign_start == run.campaign_starts_by_story.end()
                                         ? run.load_start
                                         : run.get_measurement_start() + campaign_start->second;
  poll_timer_->start(context_.get_delay_until(first_append_time + compute_creation_poll_interval(context_.workload)),
                     [this] { poll_missing_story(); });
}

bool StoryFollower::is_finished() {
  if (!status_ || state_ == State::kNeverCreated) return true;
  const RunState& run = context_.run;
  const Timestamp complete_through = verifier_.get_complete_through();
  if (complete_through > run.reference_clock_epoch + run.get_last_deadline()) return true;
  if (context_.workload.process_count > 1) return false;
  const std::optional<Timestamp> highest_timestamp = context_.run.progress.get_highest_timestamp(story_index_);
  return highest_timestamp && complete_through > *highest_timestamp;
}

void StoryFollower::finish_run() {
  if (state_ == State::kFollowing) record_freeze(context_.get_time());
  if (!status_) {
    context_.measurements.add_violation(fmt::format("story={}: follow failed: {}", path_, status_.error()));
  } else if (!is_finished()) {
    context_.measurements.add_violation(
        fmt::format("story={}: follow timed out at complete_through={}", path_, verifier_.get_complete_through()));
  } else {
    story_.reads.push_back(std::move(history_));
  }
}

void StoryFollower::create_source(std::optional<TimeBound> start) {
  source_ = client_->create_source(
      path_, {.start = start, .filter = history_.is_filtered ? make_rare_kind_filter() : EventFilter()});
}

void StoryFollower::poll_missing_story() {
  last_advance_time_ = context_.get_time();
  const bool have_appends_ended = last_advance_time_ > context_.run.get_last_deadline() ||
                                  (context_.workload.process_count == 1 &&
                                   context_.run.progress.get_highest_timestamp(story_index_) == Timestamp());
  create_source(std::nullopt);
  source_->read_batch([this, have_appends_ended](const Result<EventBatch>& batch) {
    if (!is_story_missing(batch)) {
      state_ = State::kFollowing;
      status_ = batch ? record_batch(*batch) : batch.error();
      read_next_batch();
    } else if (have_appends_ended) {
      state_ = State::kNeverCreated;
    } else {
      poll_timer_->start(compute_creation_poll_interval(context_.workload), [this] { poll_missing_story(); });
    }
  });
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
  const SlowestEvent description = context_.describe_event(story_index_, header, event.timestamp, now);
  const auto [phase, second] = context_.find_intervals(header.send_time, now);
  for (IntervalMeasurements* interval : {phase, second}) {
    if (interval == nullptr) continue;
    get_follower_group(*interval).time_to_final.add_sample(latency);
    interval->slowest_read.add_event(description);
  }
  if (phase == nullptr) return;
  phase->stamp_to_final.add_sample(latency - description.stamp_delay);
  UnstarvedMeasurements& writer_process = phase->by_writer_process[description.writer_process_index];
  const bool is_hot = story_index_ == context_.workload.get_hot_story_index();
  (is_hot ? writer_process.hot_time_to_final : writer_process.background_time_to_final).add_sample(latency);
}

FollowerMeasurements& StoryFollower::get_follower_group(IntervalMeasurements& entry) const {
  if (history_.is_filtered) return entry.filtered_followers;
  return story_index_ == context_.workload.get_hot_story_index() ? entry.hot_followers : entry.background_followers;
}

// Ends the interval since complete_through last advanced. Only its measured part counts.
void StoryFollower::record_freeze(Duration now) {
  const Duration start = std::max(std::exchange(last_advance_time_, now), context_.run.get_measurement_start());
  const Duration end = std::min(now, context_.run.get_load_end() - 1ns);
  story_.longest_freeze = std::max(story_.longest_freeze, end - start);
  // Each second and phase that the freeze overlaps gets the length that the freeze had reached in it.
  for (Duration time = end; time > start; time -= (time - context_.run.get_measurement_start()) % 1s + 1ns) {
    for (IntervalMeasurements* interval : context_.find_intervals(time, time)) {
      if (interval != nullptr) get_follower_group(*interval).add_freeze(time - start, story_index_);
    }
  }
}

}  // namespace storylog::bench
