#include "client/threaded/spool_buffer.h"

#include <algorithm>
#include <random>

#include "client/spool/spool_io.h"
#include "client/write/append_outcome.h"
#include "core/logging.h"
#include "core/names.h"
#include "schema/protocol/claim_messages.h"

namespace storylog {
namespace {

using client::get_descriptor_limit;
using client::print_notice;
using client::SpoolMonitor;

constexpr size_t kMinDiscardCount = 1024;
// This many callbacks of delayed events get their results as in an outage. Their caller may limit its pending appends,
// and would otherwise stop long before the spool is full.
constexpr size_t kMaxDelayedCallbackCount = 16384;

WriterId generate_writer_id() {
  std::random_device device;
  return WriterId{std::uniform_int_distribution<uint64_t>(1)(device)};
}

std::atomic<size_t> active_buffer_count = 0;  // Of all clients.
std::atomic<size_t> queued_log_count = 0;     // Of all clients.

// An active buffer has up to two descriptors, and idle ones may keep an eighth of the process's limit.
bool can_keep_idle_buffer() {
  constexpr size_t kLimitDivisor = 16;
  return active_buffer_count <= get_descriptor_limit() / kLimitDivisor;
}

// Queued logs keep two descriptors each up to a quarter of the process's limit, and then only that of the header.
bool can_keep_queued_segment() {
  constexpr size_t kLimitDivisor = 8;
  constexpr size_t kLoopDescriptorCount = 8;  // A client's two loops have these, and they count towards that share.
  return queued_log_count + kLoopDescriptorCount < get_descriptor_limit() / kLimitDivisor;
}

// Syncs all of `logs`, and returns the first failure.
Result<void> sync_logs(const std::vector<std::shared_ptr<client::SpoolLog>>& logs) {
  Result<void> result;
  for (const auto& log : logs) {
    if (Result<void> synced = log->sync_files(); result) result = std::move(synced);
  }
  return result;
}

// Its sender reports a missing file. Nobody else would learn of a failed write.
void sync_ended_log(client::SpoolLog& log) {
  std::ignore = log.sync_files();
  if (const Result<void> written = log.check_writes(); !written) print_notice(fmt::format("{}", written.error()));
}

Result<void> check_segments(const std::vector<std::shared_ptr<client::SpoolLog>>& logs) {
  for (const auto& log : logs) {
    if (auto checked = log->check_segments(); !checked) return checked;
  }
  return {};
}

bool is_unobserved(const EventBuffer::ResultReceiver& receiver) {
  const auto* completion = std::get_if<1>(&receiver);
  return completion != nullptr && completion->use_count() == 1 && !(*completion)->has_observers();
}

// Returns whether events of the spool were lost, or may have been.
bool reports_loss(const Error& error) {
  return error.code == ErrorCode::kDataLoss || error.code == ErrorCode::kOutcomeUnknown;
}

// The threads on which a client syncs its spools in the background, so that a slow disk does not block their loop.
struct SyncPool {
  static constexpr uint64_t kObjectId = 0;  // allocate_object_id never returns it.
  static constexpr size_t kThreadCount = 4;

  explicit SyncPool(Session& session) : pool(session.get_runtime().create_worker_pool("spool-sync", kThreadCount)) {}

  const std::unique_ptr<WorkerPool> pool;
};

WorkerPool& get_sync_pool(client::ClientLoop& loop) {
  return *loop.get_or_create_object<SyncPool>(SyncPool::kObjectId).pool;
}

}  // namespace

// The loop destroys it when the client closes.
class SpoolBuffer::CloseHook {
 public:
  CloseHook(Session&, std::weak_ptr<SpoolBuffer> buffer) : buffer_(std::move(buffer)) {}
  ~CloseHook() {
    if (const auto buffer = buffer_.lock()) buffer->handle_close();
  }

 private:
  const std::weak_ptr<SpoolBuffer> buffer_;
};

// One writer's reference to the buffer. It returns only the failed events that were added through it.
class SpoolBuffer::Handle final : public EventBuffer {
 public:
  explicit Handle(std::shared_ptr<SpoolBuffer> buffer) : buffer_(std::move(buffer)) {
    state_->id = buffer_->client_loop_->allocate_object_id();
    state_->backlog_loss_count = buffer_->backlog_loss_count_;
    ++buffer_->handle_count_;
  }
  ~Handle() override {
    // Futures refer to the handle, so they can no longer request a flush.
    if (--buffer_->handle_count_ == 0) buffer_->request_flush();
  }

  Result<void> check_open() const override { return buffer_->open_result_; }
  FlushResult add_event(const NewEvent& event, ResultReceiver& receiver) override {
    const Result<void> written = buffer_->write_event(event, receiver, state_);
    return written ? FlushResult() : WriterError{written.error()};
  }
  FlushResult take_failures() override { return buffer_->take_failures(*state_); }
  void request_flush() override { buffer_->request_flush(); }
  bool has_capacity() const override { return buffer_->has_capacity(); }
  void notify_on_capacity(Task task) override { buffer_->notify_on_capacity(task); }
  void notify_when_flushed(Task task) override { buffer_->notify_when_flushed(std::move(task)); }

 private:
  const std::shared_ptr<SpoolBuffer> buffer_;
  const std::shared_ptr<HandleState> state_ = std::make_shared<HandleState>();
};

SpoolBuffer::SpoolBuffer(std::shared_ptr<client::ClientLoop> client_loop, std::string story_path, std::string directory,
                         WriterOptions options)
    : client_loop_(std::move(client_loop)),
      loop_(client_loop_->get_spool_loop()),
      id_(client_loop_->allocate_object_id()),
      story_path_(std::move(story_path)),
      directory_(std::move(directory)),
      options_(std::move(options)),
      writer_id_(generate_writer_id()) {}

SpoolBuffer::~SpoolBuffer() { loop_->release_object(id_); }

Result<void> SpoolBuffer::open_directory() {
  Result<void> usable = validate_story_path(story_path_);
  if (const auto& claim = options_.claim; usable && claim)
    usable =
        validate_claim_change({.action = ClaimAction::kRenew, .claim_id = claim->operation_id, .owner = claim->owner});
  if (usable) usable = client::create_spool_directory(directory_);
  Result<client::SpoolListing> listing = usable ? client::list_spool(directory_, story_path_) : usable.error();
  if (!listing) return open_result_ = listing.error();
  for (const Error& error : listing->errors) handle_skipped_data(error);
  last_log_ = log_ =
      std::make_shared<client::SpoolLog>(directory_, story_path_, listing->highest_sequence, options_.claim);
  log_->save_story_id({}, {.coordinators = client_loop_->get_configured_coordinators()});
  return queue_backlog(*listing);
}

void SpoolBuffer::refresh_backlog() {
  // An append creates a removed directory again, and reports an unusable one or a closed client.
  if (const auto listing = client::list_spool(directory_, story_path_)) std::ignore = queue_backlog(*listing);
}

Result<void> SpoolBuffer::queue_backlog(const client::SpoolListing& listing) {
  const std::lock_guard lock(mutex_);
  QueuedLog queued;
  std::set<std::string> paths;
  for (const auto& log : listing.ended_logs) {
    paths.insert(log->get_header_path());
    if (listed_log_paths_.contains(log->get_header_path())) continue;
    queued.backlog.push_back(log);
    queued.backlog_bytes += log->get_unsent_bytes();
  }
  if (queued.backlog.empty()) return {};
  if (!can_keep_queued_segment()) last_log_->close_segment();
  queued.log = last_log_->create_successor(listing.highest_sequence);
  Result<void> posted = loop_->post_task([this, self = shared_from_this(), queued] {
    // A killed writer has not synced its last events.
    for (const auto& log : queued.backlog) get_sync_pool(*loop_).submit_job([log] { sync_ended_log(*log); }, {});
    queued_logs_.push_back(queued);
    update_backlog_bytes();
    start_next_log();
    activate_buffer();
  });
  if (!posted) return posted;
  ++queued_log_count;
  backlog_bytes_ += queued.backlog_bytes;
  last_log_ = queued.log;
  listed_log_paths_ = std::move(paths);
  return {};
}

bool SpoolBuffer::is_full() const {
  const uint64_t end_offset = end_offset_;
  // An event can be sent before write_event raises end_offset_.
  return backlog_bytes_ + end_offset - std::min(sent_offset_.load(), end_offset) > options_.max_spool_bytes;
}

std::shared_ptr<EventBuffer> SpoolBuffer::create_handle() { return std::make_shared<Handle>(shared_from_this()); }

Result<void> SpoolBuffer::write_event(const NewEvent& event, ResultReceiver& receiver,
                                      const std::shared_ptr<HandleState>& handle) {
  if (auto usable = loop_->check_process(); !usable) return usable;
  if (auto valid = client::validate_append(event, options_.timeout); !valid) return valid;
  const std::lock_guard lock(mutex_);
  if (!last_log_) return open_result_;
  if (has_timed_out_ && is_full()) {
    return make_error(ErrorCode::kOverloaded, "the spool {} has exceeded max_spool_bytes={} for {}", directory_,
                      options_.max_spool_bytes, options_.timeout);
  }
  // The task is posted first, because an event that a closed client refuses must not reach the disk.
  if (!is_send_posted_) {
    Result<void> posted = loop_->post_task([self = shared_from_this()] {
      std::unique_lock task_lock(self->mutex_);
      self->is_send_posted_ = false;
      task_lock.unlock();
      self->activate_buffer();
    });
    if (!posted) return posted;
    is_send_posted_ = true;
  }
  EventView view = client::make_event_view(event);
  // The time in a generated id only speeds up lookups, so a wrong clock does not affect deduplication.
  std::string operation_id = event.operation_id
                                 ? std::string(*event.operation_id)
                                 : format_generated_id({std::chrono::system_clock::now() + clock_offset_.load(),
                                                        writer_id_, generated_id_count_++});
  view.operation_id = operation_id;
  if (auto appended = last_log_->append_event(view, client::get_retry_horizon(event)); !appended) return appended;
  end_offset_ = last_log_->get_end_offset();
  if (handle_ranges_.empty() || handle_ranges_.back().handle != handle) handle_ranges_.push_back({.handle = handle});
  handle_ranges_.back().end_offset = end_offset_;
  if (std::holds_alternative<AppendCallback>(receiver)) ++pending_callback_count_;
  pending_results_.push_back({end_offset_, std::move(operation_id), std::move(receiver)});
  if (pending_results_.size() > 2 * retained_result_count_ + kMinDiscardCount) discard_unobserved_results();
  return {};
}

// Keeps the memory of a long outage constant, unless the application retains its futures.
void SpoolBuffer::discard_unobserved_results() {
  std::erase_if(pending_results_, [](const PendingResult& pending) { return is_unobserved(pending.receiver); });
  retained_result_count_ = pending_results_.size();
}

FlushResult SpoolBuffer::take_failures(HandleState& handle) {
  if (auto usable = loop_->check_process(); !usable) return WriterError{usable.error()};
  if (!open_result_) return WriterError{open_result_.error()};
  handle.failure_bytes = 0;
  if (FlushResult result = client_loop_->get_failure_log().take_failures(handle.id); !result) return result;
  const std::lock_guard lock(mutex_);
  if (std::exchange(handle.backlog_loss_count, backlog_loss_count_.load()) != backlog_loss_count_)
    return WriterError{backlog_loss_};
  if (sync_error_) return WriterError{*sync_error_};
  return blocking_error_ ? WriterError{*blocking_error_} : FlushResult();
}

void SpoolBuffer::request_flush() {
  std::ignore = loop_->post_task([self = shared_from_this()] {
    if (self->sender_) self->sender_->flush_events();
  });
}

void SpoolBuffer::notify_on_capacity(const Task& task) {
  const Result<void> posted = loop_->post_task([self = shared_from_this(), task] {
    self->capacity_waiters_.push_back([&loop = *self->loop_, task] { loop.run_callback(task); });
    self->run_waiters();
  });
  if (!posted) task();
}

void SpoolBuffer::notify_when_flushed(Task task) {
  if (!loop_->check_process()) return task();
  const Task waiter = [&loop = *loop_, task] { loop.run_callback(task); };
  if (loop_->post_task([self = shared_from_this(), waiter] { self->add_flush_waiter(waiter); })) return;
  client_loop_->get_close_completion().add_observer([task = std::move(task)](const Result<void>&) { task(); });
}

void SpoolBuffer::activate_buffer() {
  Session& session = loop_->get_session();
  if (!active_self_) {
    active_self_ = shared_from_this();
    ++active_buffer_count;
    loop_->get_or_create_object<CloseHook>(id_, weak_from_this());
    monitor_.start_checks(get_monotonic_time());
    check_timer_ = session.get_runtime().create_timer();
    check_timer_->start(SpoolMonitor::kCheckInterval, [this] { check_progress(); });
  }
  if (!write_) {
    // It is posted because it may destroy the sender that reports the last result.
    const Task finish = [&runtime = session.get_runtime(), self = active_self_] {
      runtime.post_task([self] { self->end_write(); });
    };
    write_ = loop_->begin_write(finish, [this, finish] { add_flush_waiter(finish); });
  }
  monitor_.handle_append();
  send_events();
}

void SpoolBuffer::send_events() {
  Session& session = loop_->get_session();
  if (is_sending_backlog()) return;
  if (!sender_)
    sender_ =
        std::make_unique<client::LogSender>(session, get_sync_pool(*loop_), *log_, static_cast<SpoolObserver&>(*this));
  sender_->send_events();
}

bool SpoolBuffer::can_start_next_log() const {
  return !queued_logs_.empty() && !is_sending_backlog() && log_->get_unsent_bytes() == 0;
}

// Destroys the senders, so none of them may be its caller.
void SpoolBuffer::start_next_log() {
  if (!can_start_next_log()) return;
  const bool is_closed = try_close_log();
  STORYLOG_CHECK(is_closed);
  propagate_story_id();
  log_ = queued_logs_.front().log;
  backlog_sender_ =
      std::make_unique<client::BacklogSender>(loop_->get_session(), get_sync_pool(*loop_), queued_logs_.front().backlog,
                                              /*is_forced=*/false, static_cast<SpoolObserver&>(*this));
  queued_logs_.pop_front();
  --queued_log_count;
}

// If every event of `log_` is sent, removes its files and destroys the senders. Returns whether it did.
bool SpoolBuffer::try_close_log() {
  if (!log_->try_remove_files()) return false;
  if (const Result<void> saved = log_->check_refusals(); !saved) print_notice(fmt::format("{}", saved.error()));
  sender_.reset();
  backlog_sender_.reset();
  return true;
}

void SpoolBuffer::update_backlog_bytes() {
  uint64_t size_bytes = backlog_sender_ ? backlog_sender_->get_unsent_bytes() : 0;
  for (const QueuedLog& queued : queued_logs_) size_bytes += queued.backlog_bytes;
  const std::lock_guard lock(mutex_);  // Otherwise queue_backlog could add a backlog that size_bytes includes.
  backlog_bytes_ = size_bytes;
}

// Without the story's id, a later sender would send a queued log to a story that was deleted and created again.
void SpoolBuffer::propagate_story_id() {
  for (const QueuedLog& queued : queued_logs_) queued.log->save_story_id(log_->get_story_id(), log_->get_origin());
}

SpoolBuffer::LogList SpoolBuffer::list_own_logs() const {
  LogList logs = {log_};
  for (const QueuedLog& queued : queued_logs_) logs.push_back(queued.log);
  return logs;
}

SpoolBuffer::LogList SpoolBuffer::list_ended_logs() const {
  LogList logs;
  if (backlog_sender_) logs.assign(backlog_sender_->get_logs().begin(), backlog_sender_->get_logs().end());
  for (const QueuedLog& queued : queued_logs_) logs.insert(logs.end(), queued.backlog.begin(), queued.backlog.end());
  return logs;
}

// Includes a backlog that was queued at `offset`.
bool SpoolBuffer::has_sent_through(uint64_t offset) const {
  if (is_sending_backlog() || log_->get_sent_offset() < offset) return false;
  return queued_logs_.empty() || offset < log_->get_end_offset();
}

void SpoolBuffer::add_flush_waiter(Task task) {
  if (!active_self_) return task();
  if (sender_) sender_->flush_events();
  flush_waiters_.push_back({end_offset_, monitor_.compute_flush_deadline(get_monotonic_time()), std::move(task)});
  run_waiters();
}

// Lets the client close, or the process exit.
void SpoolBuffer::end_write() {
  deactivate_if_sent();
  if (!write_) return;
  is_outage_reported_ = true;
  confirm_outage();
  print_notice(
      fmt::format("unsent events of story {:?} remain in the spool {}; the story's next writer there sends "
                  "them, as does 'storylog spool flush --directory {}'",
                  story_path_, directory_, directory_));
  loop_->end_write(std::exchange(write_, std::nullopt).value());
}

void SpoolBuffer::deactivate_if_sent() {
  if (!active_self_ || is_sending_backlog() || !queued_logs_.empty() || !try_close_log()) return;
  const std::shared_ptr<SpoolBuffer> self = std::move(active_self_);
  --active_buffer_count;
  check_timer_.reset();
  if (write_) loop_->end_write(std::exchange(write_, std::nullopt).value());
}

void SpoolBuffer::check_progress() {
  check_timer_->start(SpoolMonitor::kCheckInterval, [this] { check_progress(); });
  const SpoolMonitor::Decision decision = monitor_.check_progress(
      get_monotonic_time(),
      {.has_unsent_events = !has_sent_through(end_offset_),
       .is_full = is_full(),
       .waits_for_disk = (sender_ && sender_->is_syncing()) || (backlog_sender_ && backlog_sender_->is_syncing())});
  if (decision.state == SpoolMonitor::State::kUnused) return deactivate_if_sent();
  if (decision.state == SpoolMonitor::State::kIdle) return handle_count_ == 0 ? deactivate_if_sent() : void();
  propagate_story_id();
  sync_delayed_events();
  if (decision.state == SpoolMonitor::State::kOutage)
    decision.is_sync_due ? confirm_outage() : resolve_spooled_results(/*includes_futures=*/false);
  if (decision.has_append_timed_out) has_timed_out_ = true;
  if (decision.is_full_notice_due) {
    print_notice(fmt::format("the spool {} exceeds max_spool_bytes={}, so appends to story {:?} wait for up to {}",
                             directory_, options_.max_spool_bytes, story_path_, options_.timeout));
  }
  run_waiters();
}

// Syncs the log if an event has stayed unsent since the previous interval, whether or not others are acknowledged.
void SpoolBuffer::sync_delayed_events() {
  const MonotonicTime now = get_monotonic_time();
  if (is_syncing_ || now < next_sync_time_) return;
  next_sync_time_ = now + SpoolMonitor::kSyncInterval;
  if (log_->get_sent_offset() >= std::exchange(previous_end_offset_, end_offset_.load())) return;
  is_syncing_ = true;
  get_sync_pool(*loop_).compute_result([logs = list_own_logs()] { return sync_logs(logs); },
                                       [weak_self = weak_from_this()](const Result<void>& synced) {
                                         if (const auto self = weak_self.lock()) self->finish_sync(synced);
                                       });
}

void SpoolBuffer::finish_sync(const Result<void>& result) {
  is_syncing_ = false;
  if (log_->get_sent_offset() >= previous_end_offset_) return;
  record_sync_result(result);
  std::unique_lock lock(mutex_);
  if (pending_callback_count_ < kMaxDelayedCallbackCount) return;
  lock.unlock();
  resolve_spooled_results(/*includes_futures=*/false);
}

void SpoolBuffer::record_sync_result(const Result<void>& result) {
  const std::lock_guard lock(mutex_);
  // A successful sync does not disprove the loss of a removed file.
  if (sync_error_ && (sync_error_->code == ErrorCode::kDataLoss || (result && reports_loss(*sync_error_)))) return;
  if (result) {
    reported_sync_code_.reset();
    return sync_error_.reset();
  }
  const Error error = add_error_context(result.error(), fmt::format("the spool of story {:?}", story_path_));
  if (std::exchange(reported_sync_code_, error.code) != error.code) print_notice(fmt::format("{}", error));
  sync_error_ = error;
}

void SpoolBuffer::run_waiters() {
  std::erase_if(flush_waiters_, [&](const FlushWaiter& waiter) {
    if (!has_sent_through(waiter.end_offset)) {
      if (!monitor_.has_flush_timed_out(waiter.deadline, get_monotonic_time())) return false;
      confirm_outage();
      monitor_.record_unfinished_flush(get_monotonic_time());
    }
    waiter.task();
    return true;
  });
  if (!has_capacity()) return;
  for (const Task& task : std::exchange(capacity_waiters_, {})) task();
}

void SpoolBuffer::confirm_outage() {
  if (!std::exchange(is_outage_reported_, true)) {
    print_notice(fmt::format("the cluster is not acknowledging the events of story {:?}; they wait in the spool {}",
                             story_path_, directory_));
  }
  for (const auto& log : list_own_logs()) log->limit_attempts();
  record_sync_result(sync_logs(list_own_logs()));
  for (const LogList& logs : {list_own_logs(), list_ended_logs()}) {
    if (const Result<void> checked = check_segments(logs); !checked) record_sync_result(checked);
  }
  resolve_spooled_results(/*includes_futures=*/false);
}

AppendError SpoolBuffer::make_spooled_error(std::string operation_id) const {
  return {{ErrorCode::kOutcomeUnknown, "the event waits in the spool " + directory_}, std::move(operation_id)};
}

void SpoolBuffer::resolve_spooled_results(bool includes_futures) {
  std::deque<PendingResult> resolved_results;
  std::unique_lock lock(mutex_);
  if (std::exchange(pending_callback_count_, 0) == 0 && !includes_futures) return;
  for (PendingResult& pending : std::exchange(pending_results_, {})) {
    const bool is_resolved = includes_futures || std::holds_alternative<AppendCallback>(pending.receiver);
    (is_resolved ? resolved_results : pending_results_).push_back(std::move(pending));
  }
  lock.unlock();
  for (PendingResult& pending : resolved_results)
    deliver_result(std::move(pending.receiver), make_spooled_error(std::move(pending.operation_id)));
}

void SpoolBuffer::handle_close() {
  sender_.reset();
  backlog_sender_.reset();
  check_timer_.reset();
  propagate_story_id();
  for (const auto& log : list_own_logs()) {
    if (!log->try_remove_files()) log->release_locks();
  }
  queued_log_count -= std::exchange(queued_logs_, {}).size();
  {
    const std::lock_guard lock(mutex_);
    if (sync_error_ && reports_loss(*sync_error_)) client_loop_->get_failure_log().add_loss(id_, *sync_error_);
  }
  has_timed_out_ = true;  // No append may wait for capacity any more.
  resolve_spooled_results(/*includes_futures=*/true);
  for (const FlushWaiter& waiter : std::exchange(flush_waiters_, {})) waiter.task();
  for (const Task& task : std::exchange(capacity_waiters_, {})) task();
  if (std::exchange(active_self_, nullptr)) --active_buffer_count;
}

void SpoolBuffer::handle_result(const client::SpoolLog& log, const client::SpooledEvent& event, AppendResult result) {
  if (!result && reported_refusals_.insert(result.error().code).second) {
    print_notice(fmt::format("story {:?} refused an event: {}: {}; all refused events are kept in {}", story_path_,
                             get_error_name(result.error().code), result.error().message, log.get_refusal_path()));
  }
  if (&log != log_.get()) return;
  sent_offset_ = log_->get_sent_offset();
  has_new_acknowledgement_ |= result.has_value();
  std::optional<ResultReceiver> receiver = take_receiver(event.end_offset);
  if (!result && !(receiver && std::holds_alternative<AppendCallback>(*receiver))) log_failure(event, result.error());
  if (receiver) deliver_result(std::move(*receiver), std::move(result));
}

void SpoolBuffer::deliver_result(ResultReceiver receiver, AppendResult result) {
  if (is_unobserved(receiver)) return;
  loop_->run_callback([receiver = std::move(receiver), result = std::move(result)]() mutable {
    EventBuffer::deliver_result(receiver, std::move(result));
  });
}

void SpoolBuffer::log_failure(const client::SpooledEvent& event, const AppendError& error) {
  const std::lock_guard lock(mutex_);
  const auto range = std::ranges::lower_bound(handle_ranges_, event.end_offset, {}, &HandleRange::end_offset);
  STORYLOG_CHECK(range != handle_ranges_.end());
  HandleState& handle = *range->handle;
  if (handle.failure_bytes > options_.max_buffered_bytes) return;
  handle.failure_bytes += event.view.get_record_size() + sizeof(FailedEvent);
  client_loop_->get_failure_log().add_failure(handle.id,
                                              client::make_failed_event(event.view, error, event.retry_horizon));
}

// Requires `mutex_`.
void SpoolBuffer::discard_sent_ranges() {
  while (!handle_ranges_.empty() && handle_ranges_.front().end_offset <= log_->get_sent_offset())
    handle_ranges_.pop_front();
}

std::optional<EventBuffer::ResultReceiver> SpoolBuffer::take_receiver(uint64_t end_offset) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (pending_results_.empty() || pending_results_.front().end_offset > end_offset) return std::nullopt;
    PendingResult pending = std::move(pending_results_.front());
    pending_results_.pop_front();
    if (std::holds_alternative<AppendCallback>(pending.receiver)) --pending_callback_count_;
    lock.unlock();
    if (pending.end_offset == end_offset) return std::move(pending.receiver);
    deliver_result(std::move(pending.receiver),
                   AppendError{make_error(ErrorCode::kDataLoss, "the event was damaged in the spool {}", directory_),
                               std::move(pending.operation_id)});
  }
}

void SpoolBuffer::handle_progress() {
  monitor_.handle_progress();
  has_timed_out_ = false;
  is_outage_reported_ = false;
  sent_offset_ = log_->get_sent_offset();
  update_backlog_bytes();
  {
    const std::lock_guard lock(mutex_);
    blocking_error_.reset();
    sync_error_.reset();
    discard_sent_ranges();
  }
  Session& session = loop_->get_session();
  if (std::exchange(has_new_acknowledgement_, false))
    clock_offset_ = session.estimate_cluster_time() - std::chrono::system_clock::now();
  if (!sender_) send_events();
  take_receiver(log_->get_sent_offset() + 1);  // No event ends there, so this only fails the damaged ones.
  for (FlushWaiter& waiter : flush_waiters_) waiter.deadline = monitor_.compute_flush_deadline(get_monotonic_time());
  run_waiters();
  // These are posted because they destroy the sender that calls this function.
  if (can_start_next_log()) session.get_runtime().post_task([self = shared_from_this()] { self->start_next_log(); });
  if (has_sent_through(end_offset_) && !can_keep_idle_buffer())
    session.get_runtime().post_task([self = shared_from_this()] { self->deactivate_if_sent(); });
}

void SpoolBuffer::handle_retry(const Error& error) {
  if (is_retryable(error.code)) return;
  const Error described_error = make_error(error.code, "{}; the events of story {:?} stay in the spool {}",
                                           error.message, story_path_, directory_);
  const std::lock_guard lock(mutex_);
  if (!std::exchange(blocking_error_, described_error)) print_notice(fmt::format("{}", described_error));
}

void SpoolBuffer::handle_skipped_data(const Error& error) {
  print_notice(fmt::format("{}", error));
  // Without `sender_`, the data is that of an ended writer, which counts only if it was removed since its listing.
  if (!sender_ && (!reports_loss(error) || check_segments(list_ended_logs()))) return;
  const std::lock_guard lock(mutex_);
  if (!sender_) {
    backlog_loss_ = error;
    ++backlog_loss_count_;
    return client_loop_->get_failure_log().add_loss(id_, error);
  }
  discard_sent_ranges();
  // Any writer with unsent events may have lost some.
  for (const HandleRange& range : handle_ranges_) client_loop_->get_failure_log().add_loss(range.handle->id, error);
}

}  // namespace storylog
