#include "client/spool/log_sender.h"

namespace storylog::client {
namespace {

constexpr Duration kAttemptTimeout = 2min;
constexpr Duration kRetryDelay = 250ms;
constexpr uint64_t kMaxPendingBytes = 8 * kMiB;
// Until the cluster answers, more would only occupy memory, and count as attempted.
constexpr uint64_t kMaxProbeBytes = 64 * kKiB;

// A user can replace credentials, raise a quota, upgrade, and repair or accept a loss, after which the same events are
// accepted in order.
bool needs_resend(ErrorCode code) {
  return is_retryable(code) || code == ErrorCode::kUnauthenticated || code == ErrorCode::kPermissionDenied ||
         code == ErrorCode::kQuotaExceeded || code == ErrorCode::kIncompatibleVersion || code == ErrorCode::kDataLoss;
}

// Removes the events that start at or above `end_offset`, unless that would make a later read report damage again.
void truncate_chunk(SpoolChunk& chunk, uint64_t end_offset) {
  const auto first_removed = std::ranges::lower_bound(chunk.events, end_offset, {}, &SpooledEvent::start_offset);
  if (chunk.damaged_bytes > 0 || first_removed == chunk.events.end()) return;
  chunk.end_offset = first_removed->start_offset;
  chunk.events.erase(first_removed, chunk.events.end());
}

// Returns a new id whose routing hash is so close to that of `other` that a split almost never separates them.
WriterId generate_adjacent_writer_id(Runtime& runtime, WriterId other) {
  constexpr int kIgnoredBitCount = 16;
  const RoutingHash prefix = compute_writer_hash(other) >> kIgnoredBitCount;
  WriterId writer{runtime.generate_random()};
  while (!writer || compute_writer_hash(writer) >> kIgnoredBitCount != prefix) ++writer.value;
  return writer;
}

}  // namespace

SpoolOrigin describe_origin(const Session& session) {
  return {session.get_cluster_id(), session.get_configured_coordinators()};
}

LogSender::LogSender(Session& session, WorkerPool& sync_pool, SpoolLog& log, SpoolObserver& observer,
                     std::function<void(SkipReason)> on_skip)
    : session_(session),
      sync_pool_(sync_pool),
      log_(log),
      observer_(observer),
      on_skip_(std::move(on_skip)),
      requires_story_(on_skip_ && log.get_story_id()),
      read_offset_(log.get_sent_offset()),
      retry_range_(log.get_attempted_range()),
      retry_timer_(session.get_runtime().create_timer()) {}

uint64_t LogSender::get_send_limit() const {
  for (const uint64_t offset : {retry_range_.end_offset, log_.get_attempt_limit()}) {
    if (offset > log_.get_sent_offset()) return offset;
  }
  return kNoAttemptLimit;
}

void LogSender::send_events() {
  if (retry_timer_->is_pending() || stop_cause_ || is_skipped_) return;
  const uint64_t send_limit = get_send_limit();
  // A fixed end keeps a fast writer from occupying the loop with small reads.
  const uint64_t end_offset = std::min(
      {log_.get_end_offset(), send_limit, log_.get_sent_offset() + (has_result_ ? kMaxPendingBytes : kMaxProbeBytes)});
  while (read_offset_ < end_offset) {
    if (!chunks_.empty() && writer_->holds_events()) return;  // A held event would count as attempted.
    Result<SpoolChunk> chunk = log_.read_chunk(read_offset_, send_limit);
    if (!chunk) return schedule_retry(chunk.error());
    if (!align_writer(*chunk)) return;
    if (chunk->damaged_bytes > 0) {
      observer_.handle_skipped_data(make_error(
          ErrorCode::kDataLoss, "{} bytes after offset {} of {} are damaged or missing; see the *.damaged files",
          chunk->damaged_bytes, read_offset_, log_.get_header_path()));
    }
    if (!has_result_) truncate_chunk(*chunk, end_offset);
    read_offset_ = chunk->end_offset;
    send_chunk(std::move(*chunk));
  }
}

void LogSender::flush_events() {
  send_events();
  if (writer_) writer_->flush_events();
}

// On a split story, a generated id is routed by the writer that it names, and a caller-chosen one by its sender. If
// those have different shards, each change between the two forms costs a run one round trip.
bool LogSender::align_writer(const SpoolChunk& chunk) {
  if (writer_ && is_writer_aligned_) return true;
  for (const SpooledEvent& event : chunk.events) {
    if (!is_generated_id(event.view.operation_id)) {
      has_chosen_id_ = true;
    } else if (!id_generator_) {
      id_generator_ = parse_generated_id(event.view.operation_id).value().writer;
    }
  }
  if (!has_chosen_id_ || !id_generator_) return true;
  if (!chunks_.empty()) return false;
  writer_.reset();
  is_writer_aligned_ = true;
  return true;
}

void LogSender::send_chunk(SpoolChunk chunk) {
  if (!writer_) {
    const WriterId writer_id =
        is_writer_aligned_ ? generate_adjacent_writer_id(session_.get_runtime(), id_generator_.value()) : WriterId();
    const StoryWriterOptions options{.timeout = kAttemptTimeout,
                                     .waits_for_tick = true,
                                     .shares_deadline = true,
                                     .should_stop = needs_resend,
                                     .accept_story = std::bind_front(&LogSender::accept_story, this),
                                     .waits_for_reopening = true,
                                     .accept_attempt = std::bind_front(&LogSender::accept_attempt, this),
                                     .claim = log_.get_claim(),
                                     .writer_id = writer_id};
    writer_ = std::make_unique<StoryWriter>(session_, log_.get_story_path(), options);
    event_count_ = 0;
  }
  PendingChunk& pending = chunks_.emplace_back(PendingChunk{std::move(chunk)});
  pending.results.resize(pending.chunk.events.size());
  pending.first_index = std::exchange(event_count_, event_count_ + pending.results.size());
  if (pending.results.empty()) schedule_report();
  if (log_.get_sent_offset() < retry_range_.end_offset) {
    pending.id_horizon = retry_range_.id_horizon;
    for (SpooledEvent& event : pending.chunk.events) {
      const Timestamp timestamp = event.view.timestamp;
      event.retry_horizon = std::min(event.retry_horizon, timestamp == kUnstamped ? pending.id_horizon : timestamp);
    }
  }
  for (size_t index = 0; index < pending.results.size(); ++index) {
    const auto on_result = [this, &slot = pending.results[index]](AppendResult result) {
      if (!result && !stop_cause_ && needs_resend(result.error().code))
        stop_cause_ = Error{result.error().code, result.error().message};
      if (!result && requires_story_ && result.error().code == ErrorCode::kNotFound) skip_log(SkipReason::kOtherStory);
      slot = std::move(result);
      schedule_report();
    };
    const SpooledEvent& event = pending.chunk.events[index];
    writer_->append_valid_event(event.view, event.retry_horizon, kAttemptTimeout, on_result);
  }
}

// The request may have events of any pending chunk.
bool LogSender::accept_attempt(Timestamp lowest_stamp, uint64_t end_index) {
  uint64_t end_offset = 0;
  for (const PendingChunk& pending : chunks_) {
    if (end_index > pending.first_index && end_index - pending.first_index <= pending.results.size())
      end_offset = pending.chunk.events[end_index - pending.first_index - 1].end_offset;
  }
  for (auto chunk = chunks_.rbegin(); chunk != chunks_.rend() && chunk->id_horizon > lowest_stamp; ++chunk)
    chunk->id_horizon = lowest_stamp;
  if (chunks_.empty() || log_.record_attempt({end_offset, chunks_.front().id_horizon}, read_offset_)) return true;
  if (std::exchange(is_syncing_, true)) return false;
  sync_pool_.submit_job(log_.create_header_sync(), scope_.bind([this] {
    is_syncing_ = false;
    if (writer_) writer_->resume_requests();
  }));
  return false;
}

// Returns the end of the last event that this or an earlier writer may have stored.
uint64_t LogSender::find_attempted_offset() const {
  uint64_t offset = std::max(retry_range_.end_offset, log_.get_sent_offset());
  for (const PendingChunk& pending : chunks_) {
    for (size_t index = pending.reported_count; index < pending.results.size(); ++index) {
      const std::optional<AppendResult>& result = pending.results[index];
      if (!result || *result || result->error().code == ErrorCode::kOutcomeUnknown)
        offset = std::max(offset, pending.chunk.events[index].end_offset);
    }
  }
  return offset;
}

bool LogSender::accept_story(const StoryLayout& layout) {
  if (requires_story_ && layout.story.id != log_.get_story_id()) skip_log(SkipReason::kOtherStory);
  if (on_skip_ && is_outdated_copy(layout)) skip_log(SkipReason::kOutdatedCopy);
  if (is_skipped_) return false;
  log_.save_story_id(layout.story.id, describe_origin(session_));
  return true;
}

bool LogSender::is_outdated_copy(const StoryLayout& layout) const {
  const std::optional<Timestamp> horizon = log_.find_original_horizon();
  if (!horizon) return false;
  Timestamp expired_through = layout.expired_through;
  if (layout.retention)
    expired_through = std::max(expired_through, session_.estimate_cluster_time() - *layout.retention);
  return expired_through > std::max(*horizon, layout.story.created_at);
}

void LogSender::skip_log(SkipReason reason) {
  if (!std::exchange(is_skipped_, true)) on_skip_(reason);
}

void LogSender::schedule_report() {
  if (std::exchange(is_report_scheduled_, true)) return;
  session_.get_runtime().post_task(scope_.bind([this] { report_results(); }));
}

void LogSender::report_results() {
  is_report_scheduled_ = false;
  if (is_skipped_) return;
  const uint64_t previous_offset = log_.get_sent_offset();
  while (!chunks_.empty()) {
    PendingChunk& pending = chunks_.front();
    if (const Result<void> reported = report_chunk_results(pending); !reported) {
      schedule_retry(reported.error());
    } else if (pending.reported_count == pending.results.size()) {
      chunks_.pop_front();
    } else {
      break;
    }
  }
  send_events();
  if (log_.get_sent_offset() > previous_offset) observer_.handle_progress();
}

// Reports the final results that follow the reported ones. Fails if the next event must be sent again.
Result<void> LogSender::report_chunk_results(PendingChunk& pending) {
  const std::vector<SpooledEvent>& events = pending.chunk.events;
  Result<void> outcome;
  Refusals refusals;
  size_t end_index = pending.reported_count;
  for (; end_index < events.size() && pending.results[end_index]; ++end_index) {
    const AppendResult& result = pending.results[end_index].value();
    if (!result && needs_resend(result.error().code)) {
      outcome = stop_cause_.value();
      break;
    }
    if (!result) refusals.add_event(log_.get_story_path(), events[end_index], result.error());
  }
  if (end_index > pending.reported_count) has_result_ = true;
  if (!refusals.frames.empty()) log_.save_refusals(refusals);
  if (end_index == events.size()) {
    log_.save_sent_offset(pending.chunk.end_offset);
  } else if (end_index > pending.reported_count) {
    log_.save_sent_offset(events[end_index - 1].end_offset);
  }
  for (size_t& index = pending.reported_count; index < end_index; ++index)
    observer_.handle_result(log_, events[index], std::move(pending.results[index].value()));
  return outcome;
}

void LogSender::schedule_retry(const Error& error) {
  writer_.reset();
  stop_cause_.reset();
  log_.forget_attempts(find_attempted_offset());
  retry_range_ = log_.get_attempted_range();
  chunks_.clear();
  has_result_ = false;
  read_offset_ = log_.get_sent_offset();
  retry_timer_->start(kRetryDelay, [this] { send_events(); });
  observer_.handle_retry(error);
}

}  // namespace storylog::client
