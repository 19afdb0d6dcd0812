#include "fault/recorder/recording_client.h"

#include <fmt/format.h>

#include <algorithm>

namespace storylog::fault {
namespace {

constexpr size_t kMaxListedProvisionalEvents = 128;

void set_error(AppendRecord& append, const AppendError& error) {
  append.error = error.code;
  append.error_message = error.message;
  append.timestamp = error.timestamp.value_or(kNoTimestamp);
}

void add_event(ReadRecord& read, const Event& event, int64_t recorder_id) {
  const ContentId content_id = parse_content_id(event.payload);
  if (event.timestamp < read.complete_through && read.first_late_event.empty()) {
    read.first_late_event =
        fmt::format("event {} of {} at {} arrived after complete_through={}", event.operation_id, event.story,
                    get_nanoseconds(event.timestamp), get_nanoseconds(read.complete_through));
  }
  if (!event.provisional) {
    read.digest.add_event(hash_event(event));
  } else if (read.provisional_count++ == 0) {
    read.first_provisional_timestamp = event.timestamp;
  }
  if (read.type == ReadType::kFinal ? get_recorder_id(content_id) == recorder_id : event.provisional) {
    read.listed_events.push_back({content_id, event.timestamp});
  }
}

}  // namespace

void add_batch(ReadRecord& read, const EventBatch& batch, int64_t recorder_id) {
  for (const Event& event : batch.events) add_event(read, event, recorder_id);
  if (read.type != ReadType::kFinal && read.listed_events.size() > kMaxListedProvisionalEvents) {
    read.listed_events.erase(read.listed_events.begin(), read.listed_events.end() - kMaxListedProvisionalEvents);
  }
  read.complete_through = std::max(read.complete_through, batch.complete_through);
  if (!batch.verdict) return;
  read.complete_through = std::max(read.complete_through, batch.verdict->complete_through);
  read.has_verdict = true;
  read.is_complete = batch.verdict->complete;
  read.verdict_end = batch.verdict->end;
  read.closes_at = batch.verdict->closes_at.value_or(kNoTimestamp);
}

RecordingClient::RecordingClient(Client client, Recording& recording)
    : recording_(recording), client_(std::move(client)) {}

// Every append has a callback, which records its failure.
RecordingClient::~RecordingClient() { std::ignore = client_.close(); }

void RecordingClient::start_append(const Writer& writer, AppendRecord append, std::atomic<int64_t>* success_count) {
  const Content content = make_content(append.content_id);
  const std::string operation_id = append.operation_id;
  NewEvent event{.payload = content.payload, .kind = content.kind, .run_id = content.run_id};
  if (!operation_id.empty()) event.operation_id = operation_id;
  if (append.supplied_timestamp != kNoTimestamp) event.timestamp = append.supplied_timestamp;
  append.observed_timestamp = observed_timestamp_;
  std::ignore = writer.take_failures();  // Continues after a timeout, which the callbacks have recorded.
  writer.append(event, [this, success_count, append = std::move(append)](const AppendResult& result) mutable {
    if (append.operation_id.empty()) append.operation_id = result ? result->operation_id : result.error().operation_id;
    if (result) {
      append.timestamp = result->timestamp;
      append.is_duplicate = result->duplicate;
      if (is_keeper_stamped(append.content_id)) observe_timestamp(result->timestamp);
      if (success_count != nullptr) ++*success_count;
    } else {
      set_error(append, result.error());
    }
    recording_.add_record(std::move(append));
  });
}

void RecordingClient::start_claim(AppendRecord claim, Duration timeout) {
  claim.observed_timestamp = observed_timestamp_;
  const auto record_result = [this, claim](const ClaimResult& result) mutable {
    if (result) {
      claim.timestamp = result->timestamp;
      claim.has_won = result->won;
      claim.claim_owner = parse_content_id(result->owner);
    } else {
      set_error(claim, result.error());
    }
    recording_.add_record(claim);
  };
  client_.story(claim.story).claim(claim.operation_id, format_content_id(claim.content_id), timeout, record_result);
}

Result<bool> RecordingClient::record_read(const ReadRequest& request, const Reader& reader,
                                          const std::function<bool(const EventBatch&)>& should_continue) {
  ReadRecord read{request};
  read.prior_append_count = recording_.get_append_count();
  Result<EventBatch> batch = reader.read_batch();
  for (; batch; batch = reader.read_batch()) {
    add_batch(read, *batch, recording_.get_id());
    observe_batch(*batch);
    if (read.has_verdict || !should_continue(*batch)) break;
  }
  reader.cancel();
  if (!batch) {
    read.error = batch.error().code;
    read.error_message = batch.error().message;
  }
  const bool is_complete = read.is_complete;
  if (read.type == ReadType::kFinal && !is_complete) read.listed_events.clear();  // The next attempt lists them.
  recording_.add_record(std::move(read));
  if (!batch) return batch.error();
  return is_complete;
}

void RecordingClient::observe_timestamp(Timestamp timestamp) {
  Timestamp current = observed_timestamp_;
  while (current < timestamp && !observed_timestamp_.compare_exchange_weak(current, timestamp)) {
  }
}

void RecordingClient::observe_batch(const EventBatch& batch) {
  observe_timestamp(batch.complete_through);
  if (batch.events.empty()) return;
  const Event& event = batch.events.back();
  const ContentId content_id = parse_content_id(event.payload);
  if (is_keeper_stamped(content_id)) observe_timestamp(event.timestamp);
  if (event.kind == "claim") return;
  recording_.get_stored_retries().add_value({
      .type = AppendType::kStoredRetry,
      .content_id = content_id,
      .story = std::string(event.story),
      .operation_id = std::string(event.operation_id),
      .supplied_timestamp = is_keeper_stamped(content_id) ? kNoTimestamp : event.timestamp,
  });
}

}  // namespace storylog::fault
