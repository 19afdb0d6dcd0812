#include "client/spool/backlog_sender.h"

#include <algorithm>

#include "client/spool/spool_listing.h"

namespace storylog::client {
namespace {

constexpr Duration kRetryDelay = 100ms;
constexpr Duration kYieldDuration = 5 * kRetryDelay;
constexpr Duration kResolutionTimeout = 5s;
constexpr Duration kCachedResolutionTimeout = 1s;

// Returns whether a sender with another token, or of another release, might succeed.
bool depends_on_sender(ErrorCode code) {
  return code == ErrorCode::kUnauthenticated || code == ErrorCode::kPermissionDenied ||
         code == ErrorCode::kIncompatibleVersion;
}

}  // namespace

BacklogSender::BacklogSender(Session& session, WorkerPool& sync_pool,
                             const std::vector<std::shared_ptr<SpoolLog>>& logs, bool is_forced,
                             SpoolObserver& observer)
    : session_(session),
      sync_pool_(sync_pool),
      logs_(logs.begin(), logs.end()),
      is_forced_(is_forced),
      observer_(observer),
      step_timer_(session.get_runtime().create_timer()) {
  if (!is_finished()) step_timer_->start(0ms, [this] { acquire_log(); });
}

// The events that were read and not sent are new for the log's next sender.
BacklogSender::~BacklogSender() {
  if (sender_) logs_.front()->limit_attempts();
}

uint64_t BacklogSender::get_unsent_bytes() const {
  uint64_t size_bytes = 0;
  for (const auto& log : logs_) size_bytes += log->get_unsent_bytes();
  return size_bytes;
}

void BacklogSender::acquire_log() {
  SpoolLog& log = *logs_.front();
  const Result<SpoolLog::Acquisition> acquisition = log.try_acquire();
  if (!acquisition) {
    const ErrorCode code = acquisition.error().code;
    if (code == ErrorCode::kOutcomeUnknown || !is_retryable(code)) return finish_log(acquisition.error());
    step_timer_->start(kRetryDelay, [this] { acquire_log(); });
    return handle_retry(acquisition.error());
  }
  if (*acquisition == SpoolLog::Acquisition::kRemoved) return finish_log({});
  if (*acquisition == SpoolLog::Acquisition::kAcquired) {
    if (const Result<void> intact = log.check_header(); !intact) {
      observer_.handle_skipped_data(
          make_error(ErrorCode::kDataLoss, "{}; the events that are found are sent, and it is then kept as *.damaged",
                     intact.error().message));
    }
    if (is_forced_ || log.get_unsent_bytes() == 0) return send_log();
    return log.get_story_id() ? resolve_story() : check_endpoint();
  }
  step_timer_->start(kRetryDelay, [this] { acquire_log(); });
  if (*acquisition == SpoolLog::Acquisition::kAdvancing) return observer_.handle_progress();
  observer_.handle_retry(make_error(ErrorCode::kUnavailable, "another sender has locked {}", log.get_header_path()));
}

// The copy is sent from its own sent offset. Operation ids keep the cluster from storing an event twice.
void BacklogSender::replace_log_with_copy() {
  const std::shared_ptr<SpoolLog> log = logs_.front();
  const Result<SpoolListing> listing = list_spool(log->get_directory(), log->get_story_path());
  const auto get_name = [](const auto& entry) { return std::filesystem::path(entry->get_header_path()).filename(); };
  const auto listed_logs = listing ? listing->ended_logs : std::vector<std::shared_ptr<SpoolLog>>();
  const auto copy = std::ranges::find(listed_logs, get_name(log), get_name);
  const auto is_transient = [](const Error& error) { return is_retryable(error.code); };
  // After a transient error, the log's next failure repeats this call.
  if (copy != listed_logs.end() || (listing && std::ranges::none_of(listing->errors, is_transient))) log->ignore_copy();
  if (copy != listed_logs.end()) {
    if ((*copy)->get_end_offset() < log->get_end_offset()) {
      observer_.handle_skipped_data(
          make_error(ErrorCode::kDataLoss, "{} was replaced by a copy that lacks its last {} bytes",
                     log->get_header_path(), log->get_end_offset() - (*copy)->get_end_offset()));
    }
    sender_.reset();
    log->release_locks();
    logs_.front() = *copy;
  }
  if (!sender_) acquire_log();
}

// Lets another sender acquire the log.
void BacklogSender::yield_log() {
  if (std::exchange(sender_, nullptr)) logs_.front()->limit_attempts();
  logs_.front()->release_locks();
  step_timer_->start(kYieldDuration, [this] { acquire_log(); });
}

// A writer that never reached its cluster knows only that cluster's addresses. Those of release 0.5.0 recorded none.
void BacklogSender::check_endpoint() {
  const SpoolLog& log = *logs_.front();
  const SpoolOrigin origin = log.get_origin();
  if (origin.coordinators.empty() || origin.shares_address(session_.get_configured_coordinators())) return send_log();
  if (const auto match = endpoint_matches_.find(origin.coordinators); match != endpoint_matches_.end()) {
    if (match->second) return send_log();
    return finish_log(make_error(ErrorCode::kNotFound,
                                 "{} was written for the endpoint {}, which may be another cluster's; use that "
                                 "endpoint, or send its events to this cluster with 'storylog spool flush --force'",
                                 log.get_header_path(), fmt::join(origin.coordinators, ",")));
  }
  endpoint_matcher_.match_addresses(origin.coordinators, [this, origin](const Result<bool>& is_match) {
    if (is_match) endpoint_matches_[origin.coordinators] = *is_match;
    step_timer_->start(is_match ? 0ms : kRetryDelay, [this] { check_endpoint(); });
    if (!is_match) handle_retry(is_match.error());
  });
}

bool BacklogSender::has_cached_layout() const {
  return session_.has_cached_layout(logs_.front()->get_story_path(), logs_.front()->get_story_id());
}

// A coordinator is preferred to the cache, since the cached story may have been deleted. Without one, the keepers can
// confirm that the cached story still has the path.
void BacklogSender::resolve_story() {
  if (has_resolution_failed_ && has_cached_layout()) return send_log();
  session_.fetch_story_shards({.path = logs_.front()->get_story_path()}, /*known_layout=*/{},
                              has_cached_layout() ? kCachedResolutionTimeout : kResolutionTimeout,
                              scope_.bind([this](const Result<StoryLayout>& layout) { check_story(layout); }));
}

void BacklogSender::check_story(const Result<StoryLayout>& layout) {
  const SpoolLog& log = *logs_.front();
  if (layout && layout->story.id == log.get_story_id()) return send_log();
  if (layout || layout.error().code == ErrorCode::kNotFound || layout.error().code == ErrorCode::kExpired)
    return skip_log_of_other_story();
  has_resolution_failed_ = is_retryable(layout.error().code);
  step_timer_->start(kRetryDelay, [this] { resolve_story(); });
  handle_retry(layout.error());
}

void BacklogSender::skip_log_of_other_story() {
  const SpoolLog& log = *logs_.front();
  finish_log(make_error(ErrorCode::kNotFound,
                        "the story {:?} of {} was deleted or belongs to another cluster, such as the original of a "
                        "restored one; 'storylog spool "
                        "flush --force' sends its events to this cluster's story with that path",
                        log.get_story_path(), log.get_header_path()));
}

void BacklogSender::skip_outdated_copy() {
  const SpoolLog& log = *logs_.front();
  finish_log(make_error(ErrorCode::kExpired,
                        "{} is a copy that is older than the retention of story {:?}, so the cluster cannot tell "
                        "whether its original was sent; remove its files if so, and otherwise run 'storylog spool "
                        "flush --force'",
                        log.get_header_path(), log.get_story_path()));
}

void BacklogSender::send_log() {
  SpoolLog& log = *logs_.front();
  if (log.try_remove_files()) return finish_log(log.check_refusals());
  if (!is_forced_ && log.get_origin().excludes_sender(describe_origin(session_))) return skip_log_of_other_story();
  const std::function on_skip = [this](LogSender::SkipReason reason) {
    step_timer_->start(0ms, [this, reason] {
      reason == LogSender::SkipReason::kOtherStory ? skip_log_of_other_story() : skip_outdated_copy();
    });
  };
  sender_ = std::make_unique<LogSender>(session_, sync_pool_, log, static_cast<SpoolObserver&>(*this),
                                        is_forced_ ? nullptr : on_skip);
  sender_->send_events();
}

void BacklogSender::finish_log(const Result<void>& result) {
  sender_.reset();
  if (!result) observer_.handle_skipped_data(result.error());
  logs_.front()->release_locks();
  logs_.pop_front();
  if (!is_finished()) step_timer_->start(0ms, [this] { acquire_log(); });
  observer_.handle_progress();
}

void BacklogSender::handle_result(const SpoolLog& log, const SpooledEvent& event, AppendResult result) {
  observer_.handle_result(log, event, std::move(result));
}

void BacklogSender::handle_retry(const Error& error) {
  if (logs_.front()->needs_copy()) step_timer_->start(kRetryDelay, [this] { replace_log_with_copy(); });
  if (depends_on_sender(error.code)) step_timer_->start(0ms, [this] { yield_log(); });
  observer_.handle_retry(error);
}

void BacklogSender::handle_progress() {
  if (logs_.front()->try_remove_files())
    step_timer_->start(0ms, [this] { finish_log(logs_.front()->check_refusals()); });
  observer_.handle_progress();
}

}  // namespace storylog::client
