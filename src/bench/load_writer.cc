#include "bench/load_writer.h"

#include <algorithm>
#include <iterator>

#include "core/format.h"

namespace storylog::bench {

LoadWriter::LoadWriter(ThreadContext& context, std::unique_ptr<LogClient> client, uint32_t writer_index,
                       std::function<void(LoadWriter&)> on_outcome)
    : context_(context),
      client_(std::move(client)),
      writer_index_(writer_index),
      first_story_index_(get_story_index(0)),
      on_outcome_(std::move(on_outcome)) {}

void LoadWriter::open_stories(Callback<void> callback) {
  const auto open_story = [this](size_t offset, Callback<void> on_opened) {
    const uint32_t story_index = first_story_index_ + offset;
    const std::string path = context_.workload.get_story_path(story_index);
    client_->open_story(path, [this, story_index, path, on_opened](Result<void> result) {
      if (result) stories_.push_back({client_->create_sink(path), &context_.measurements.stories[story_index].appends});
      on_opened(std::move(result));
    });
  };
  run_operations(context_.runtime, get_story_index(1) - first_story_index_ + 1, 1, open_story, std::move(callback));
}

void LoadWriter::append_batch(Duration send_time) {
  const uint32_t story_index = get_story_index(context_.random.generate_fraction());
  const StoryTarget& story = stories_[story_index - first_story_index_];
  for (uint32_t count = 0; count < context_.workload.batch_size; ++count) {
    const PayloadHeader header{writer_index_, next_sequence_++,
                               std::chrono::floor<std::chrono::microseconds>(send_time)};
    GeneratedEvent generated = context_.generator.generate_event(story_index, header);
    generated.event.operation_id = make_operation_id(generated.event.run_id, header.sequence);
    const PendingAppend append{story.history, header.send_time, generated.checksum, generated.event.kind == kRareKind};
    ++pending_count_;
    story.sink->append_event(generated.event, [this, append](const AppendResult& result) {
      result ? record_acknowledgement(append, *result) : record_failure(append, result.error().code);
      --pending_count_;
      on_outcome_(*this);
    });
  }
}

uint32_t LoadWriter::get_story_index(double fraction) const {
  const Workload& workload = context_.workload;
  if (writer_index_ >= workload.writer_count) return workload.get_hot_story_index();
  return context_.run.story_distribution.get_story_index((writer_index_ + fraction) / workload.writer_count);
}

std::optional<std::string_view> LoadWriter::make_operation_id(std::string_view run_id, uint64_t sequence) {
  IdKind kind = context_.workload.id_kind;
  if (kind == IdKind::kMixed) kind = static_cast<IdKind>(writer_index_ % static_cast<uint32_t>(IdKind::kRandom));
  if (kind == IdKind::kGenerated) return std::nullopt;
  operation_id_ = run_id;
  if (kind == IdKind::kTagged) operation_id_.insert(0, "{").append("}");
  // The seed keeps ids distinct when runs share a chronicle.
  fmt::format_to(std::back_inserter(operation_id_), "/{:x}/{}", context_.workload.seed, sequence);
  if (kind == IdKind::kRandom)
    fmt::format_to(std::back_inserter(operation_id_), "/{:x}", context_.random.generate_bits());
  return operation_id_;
}

void LoadWriter::record_acknowledgement(const PendingAppend& append, const Acknowledgement& acknowledgement) {
  EventDigest digest;
  digest.add_event(acknowledgement.timestamp, acknowledgement.operation_id, append.checksum);
  AppendBucket& bucket = append.history->buckets[context_.workload.get_bucket_index(append.send_time)];
  bucket.acknowledged.add_digest(digest);
  if (append.is_rare) bucket.acknowledged_rare.add_digest(digest);
  append.history->highest_timestamp = std::max(append.history->highest_timestamp, acknowledgement.timestamp);

  const Duration now = context_.get_time();
  const Duration latency = now - append.send_time;
  if (context_.is_measured(append.send_time)) context_.measurements.acknowledgement_latency.add_sample(latency);
  TimelineEntry* entry = context_.find_timeline_entry(now);
  if (entry == nullptr) return;
  entry->acknowledgement_latency.add_sample(latency);
  if (context_.workload.has_hot_story() && writer_index_ < context_.workload.writer_count) {
    entry->background_acknowledgement_latency.add_sample(latency);
  }
}

void LoadWriter::record_failure(const PendingAppend& append, ErrorCode code) {
  context_.count_error("append", get_error_name(code));
  append.history->has_failures = true;
  if (code == ErrorCode::kOutcomeUnknown) {
    ++append.history->buckets[context_.workload.get_bucket_index(append.send_time)].unknown_count;
    ++append.history->unknown_counts_by_writer[writer_index_];
  } else if (code == ErrorCode::kOperationIdConflict) {
    context_.measurements.add_violation(fmt::format("writer={} got a conflict for a new operation id", writer_index_));
  }
}

}  // namespace storylog::bench
