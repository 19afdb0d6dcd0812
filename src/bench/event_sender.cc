#include "bench/event_sender.h"

#include "bench/operation_ids.h"
#include "core/format.h"

namespace storylog::bench {

void EventSender::open_story(uint32_t story_index, Callback<void> callback) {
  client_->open_story(context_.workload.get_story_path(story_index), std::move(callback));
}

GeneratedEvent EventSender::generate_event(uint32_t story_index, const PayloadHeader& header) {
  GeneratedEvent generated = context_.generator.generate_event(story_index, header);
  generated.event.operation_id =
      make_operation_id(context_.workload, header, generated.event.run_id, context_.operation_id);
  return generated;
}

EventSink& EventSender::get_sink(uint32_t story_index) {
  std::unique_ptr<EventSink>& sink = sinks_by_story_[story_index];
  if (!sink) sink = client_->create_sink(context_.workload.get_story_path(story_index));
  return *sink;
}

void EventSender::append_duplicate(const AcknowledgedEvent& original) {
  ++pending_duplicate_count_;
  const auto handle_result = [this, original, send_time = context_.get_time()](const AppendResult& result) {
    --pending_duplicate_count_;
    if (result) context_.record_latency(&Measurements::duplicate_latency, send_time);
    check_duplicate_result(original, result);
  };
  get_sink(original.story_index)
      .append_event(generate_event(original.story_index, original.header).event, handle_result);
}

void EventSender::check_duplicate_result(const AcknowledgedEvent& original, const AppendResult& result) {
  if (!result && result.error().code != ErrorCode::kOperationIdConflict) {
    return context_.count_error("duplicate", get_error_name(result.error().code));
  }
  ++context_.measurements.checked_duplicate_count;
  if (result && result->duplicate && result->timestamp == original.timestamp) return;
  context_.measurements.add_violation(fmt::format(
      "story={}: the duplicate of writer={} sequence={} timestamp={} got {}",
      context_.workload.get_story_path(original.story_index), original.header.writer_index, original.header.sequence,
      original.timestamp,
      result ? fmt::format("timestamp={} duplicate={}", result->timestamp, result->duplicate) : "a conflict"));
}

}  // namespace storylog::bench
