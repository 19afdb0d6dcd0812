#include "http/append_response.h"
#include "http/body_text.h"
#include "http/routes.h"
#include "http/upload_writer.h"
#include "http/write_guard.h"
#include "json/event_decoder.h"
#include "json/event_splitter.h"
#include "runtime/periodic_timer.h"

namespace storylog::http {
namespace {

// Other connections get a turn after this much input.
constexpr size_t kStepBytes = 256 * kKiB;
// The step while the upload budget is exhausted. The results of short, invalid lines have 100 times their size.
constexpr size_t kSmallStepBytes = kKiB;
constexpr Duration kBudgetPollInterval = 20ms;
// An upload that makes less progress within another's timeout counts as stalled.
constexpr size_t kMinTurnProgressBytes = 64 * kKiB;
// A request's body is paused while it exceeds one of these limits.
constexpr size_t kMaxPendingBytes = 8 * kMiB;
constexpr size_t kMaxPendingEventCount = 32768;
// Many clients send the whole body before they read, and would deadlock under a low limit.
constexpr size_t kMaxUnreadResultBytes = 8 * AppendResponse::kMaxBufferedBytes;
// A chunked body that lasts longer may never end, so its results are sent as they arrive.
constexpr Duration kStreamingDelay = 1s;

struct AppendOptions {
  Duration timeout = kDefaultTimeout;
  bool is_gzip = false;
  std::optional<RawFieldPaths> raw_paths;  // Present if each line is a payload.
};

class AppendHandler final : public RequestHandler {
 public:
  AppendHandler(Call& call, const AppendOptions& options)
      : call_(call),
        runtime_(call.get_session().get_runtime()),
        timeout_(options.timeout),
        raw_paths_(options.raw_paths),
        body_(call.request, options.is_gzip, raw_paths_.has_value()) {
    if (!call.request.body_size_bytes) streaming_timer_.emplace(runtime_, kStreamingDelay, [this] { stream_body(); });
  }

  void handle_body(std::string_view bytes) override {
    if (!is_submitted_) body_.add_bytes(bytes);
    schedule_step();
  }

  void finish_body() override {
    body_.finish_bytes();
    streaming_timer_.reset();
    schedule_step();
  }

  Error describe_body_error(const Error& cause) const override {
    if (!has_appended_) return cause;
    return make_error(ErrorCode::kOutcomeUnknown, "{}; the events before it may have been stored", cause.message);
  }

 private:
  void stream_body() {
    body_.enable_streaming();
    results_.start_streaming();
    if (results_.has_failure() && (failure_age_ += kStreamingDelay) > timeout_) results_.allow_unknown_status();
    schedule_step();
  }

  void reject_remaining_input(const Error& error) {
    submit_event(std::nullopt, error);
    is_submitted_ = true;
  }

  bool try_submit_single_event() {
    const std::string_view text = remove_byte_order_mark(body_.get_ready_text());
    const Result<NewEvent> event = decoder_->decode_event(text);
    if (!event && !is_json_object(text)) return false;
    has_selected_writer_ = true;
    if (event) writer_ = call_.client->get_writers().acquire_writer(call_.source, *event);
    submit_event(std::nullopt, event);
    return true;
  }

  void submit_line(uint64_t line_number, const Result<std::string_view>& line) {
    submit_event(line_number, line ? decoder_->decode_event(*line) : line.error());
    if (line && line->size() > kMaxReusedLineBytes) decoder_.emplace(call_.source, raw_paths_);
  }

  void submit_event(std::optional<uint64_t> line_number, const Result<NewEvent>& event) {
    AppendResponse::Entry& entry = results_.add_entry(line_number);
    if (!event) {
      entry.result = AppendError{event.error()};
      return;
    }
    has_appended_ = true;
    const size_t size_bytes =
        event->payload.size() + event->kind.size() + event->run_id.size() + event->operation_id.value_or("").size();
    pending_bytes_ += size_bytes;
    const auto on_result = [this, &entry, size_bytes](AppendResult result) {
      entry.result = std::move(result);
      pending_bytes_ -= size_bytes;
      schedule_step();
    };
    WriterPool& pool = call_.client->get_writers();
    // A supplied timestamp fixes the event's position, and could pass its window while it waits for a shared deadline.
    if (!event->timestamp) {
      if (!std::exchange(has_selected_writer_, true) && event->operation_id)
        upload_writer_.emplace(pool, call_.source, timeout_);
      if (upload_writer_) return upload_writer_->append_event(*event, call_.scope.bind(on_result));
    }
    if (!writer_) writer_ = pool.acquire_exclusive_writer(call_.source);
    writer_->append_event(*event, timeout_, call_.scope.bind(on_result));
  }

  void schedule_step() {
    if (!std::exchange(is_step_scheduled_, true)) runtime_.post_task(call_.scope.bind([this] { run_step(); }));
  }

  bool has_capacity() const {
    return pending_bytes_ <= kMaxPendingBytes && results_.get_pending_count() <= kMaxPendingEventCount &&
           call_.response.get_queued_bytes() <= kMaxUnreadResultBytes && !results_.has_too_many_errors();
  }

  // The decoder will need up to two copies of the line that the splitter holds.
  void update_reservation() {
    reservation_.set_size(body_.get_buffer_bytes() + 3 * splitter_.get_buffer_bytes() + pending_bytes_ +
                          results_.get_buffer_bytes() + call_.response.get_queued_bytes() +
                          (upload_writer_ ? upload_writer_->get_retained_bytes() : 0));
  }

  // Returns false while the upload waits for the budget. A turn lasts for a whole gzip member, so the remaining input
  // is rejected only once the upload that has the turn has been stalled for `timeout_`.
  bool acquire_memory() {
    if (reservation_.request_growth()) {
      budget_timer_.reset();
      return true;
    }
    const uint64_t progress_bytes = reservation_.get_turn_progress_bytes();
    if (!budget_timer_ || progress_bytes - observed_progress_bytes_ >= kMinTurnProgressBytes) {
      observed_progress_bytes_ = progress_bytes;
      budget_deadline_ = runtime_.get_monotonic_time() + timeout_;
    }
    if (!budget_timer_) {
      results_.start_streaming();
      budget_timer_.emplace(runtime_, kBudgetPollInterval, [this] { schedule_step(); });
    } else if (runtime_.get_monotonic_time() >= budget_deadline_) {
      reject_remaining_input(make_error(ErrorCode::kOverloaded,
                                        "this coordinator's uploads hold {} bytes, so the rest of the body was ignored",
                                        UploadBudget::kCapacityBytes));
    }
    return false;
  }

  // Processes one step's input, and schedules another step if that can continue.
  void submit_input() {
    const bool has_input = body_.has_pending_work() || body_.is_decoded();
    if (is_submitted_ || !has_input || !has_capacity()) return;
    if (upload_writer_ && upload_writer_->is_full()) {
      return reject_remaining_input(make_error(
          ErrorCode::kUnavailable, "over {} MiB of events have timed out, so the rest of the body was ignored",
          UploadWriter::kMaxRetainedBytes / kMiB));
    }
    if (!acquire_memory()) return;
    const size_t step_bytes = reservation_.is_limited() ? kSmallStepBytes : kStepBytes;
    if (body_.has_undecoded_bytes() && body_.get_ready_text().empty()) {
      if (const Result<void> decoded = body_.decode_bytes(step_bytes); !decoded) {
        return reject_remaining_input(decoded.error());
      }
    }
    is_submitted_ = body_.is_decoded() && body_.may_be_single_event() && try_submit_single_event();
    if (is_submitted_) return;
    if (const std::string_view text = body_.get_ready_text().substr(0, step_bytes); !text.empty()) {
      splitter_.add_bytes(text);
      body_.remove_text(text.size());
    }
    if (body_.has_pending_work()) return schedule_step();
    is_submitted_ = body_.is_decoded();
    if (is_submitted_) splitter_.finish_input();
  }

  void run_step() {
    is_step_scheduled_ = false;
    if (is_finished_) return;
    results_.write_ready_results();
    update_reservation();
    submit_input();
    if (is_submitted_ && upload_writer_) upload_writer_->finish_input();
    results_.write_ready_results();
    update_reservation();
    is_finished_ = (is_submitted_ || results_.has_too_many_errors()) && results_.get_pending_count() == 0;
    if (is_finished_) return results_.finish_response();
    if (call_.response.get_queued_bytes() > kMaxUnreadResultBytes) {
      call_.response.wait_for_drain(kMaxUnreadResultBytes, [this] { schedule_step(); });
    }
    call_.connection.set_body_paused(!is_submitted_ && (body_.has_pending_work() || budget_timer_));
  }

  Call& call_;
  Runtime& runtime_;
  std::shared_ptr<StoryWriter> writer_;  // Null until an event needs it.
  // For the events without a supplied timestamp, if the first of them has an operation id.
  std::optional<UploadWriter> upload_writer_;
  bool has_selected_writer_ = false;
  Duration timeout_;
  std::optional<RawFieldPaths> raw_paths_;
  UploadBudget::Reservation& reservation_ = call_.connection.get_reservation();
  BodyText body_;
  std::optional<EventDecoder> decoder_{std::in_place, call_.source, raw_paths_};
  EventSplitter splitter_{kMaxEventJsonBytes, std::bind_front(&AppendHandler::submit_line, this),
                          raw_paths_.has_value()};
  AppendResponse results_{call_.response, raw_paths_.has_value()};
  std::optional<PeriodicTimer> streaming_timer_;
  Duration failure_age_{};                     // The time since the first failure of a chunked body.
  std::optional<PeriodicTimer> budget_timer_;  // Runs while the upload waits for the budget.
  MonotonicTime budget_deadline_;
  uint64_t observed_progress_bytes_ = 0;  // When `budget_deadline_` was set.
  size_t pending_bytes_ = 0;
  bool has_appended_ = false;
  bool is_submitted_ = false;  // No further event will be added.
  bool is_finished_ = false;
  bool is_step_scheduled_ = false;
};

Result<AppendOptions> read_append_options(Call& call) {
  AppendOptions options;
  std::string format = "event";
  RawFieldPaths paths;
  call.query.read_value("timeout", options.timeout);
  call.query.read_value("format", format);
  call.query.read_value("kind_field", paths.kind);
  call.query.read_value("run_id_field", paths.run_id);
  call.query.read_value("operation_id_field", paths.operation_id);
  call.query.read_value("occurred_at_field", paths.occurred_at);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  if (format == "raw") {
    options.raw_paths = std::move(paths);
  } else if (format != "event") {
    return make_error(ErrorCode::kInvalidArgument, "parameter format: {:?} is neither event nor raw", format);
  } else if (paths != RawFieldPaths()) {
    return Error{ErrorCode::kInvalidArgument,
                 "kind_field, run_id_field, operation_id_field and occurred_at_field need format=raw"};
  }
  const Result<bool> is_gzip = is_gzip_encoded(call.request);
  if (!is_gzip) return is_gzip.error();
  options.is_gzip = *is_gzip;
  return options;
}

RouteResult append_events(Call& call) {
  const Result<AppendOptions> options = read_append_options(call);
  if (!options) return options.error();
  return require_write_right(call, options->timeout,
                             [=, &call] { return std::make_unique<AppendHandler>(call, *options); });
}

}  // namespace

std::vector<Route> list_append_routes() {
  return {{"POST",
           "/v1/chronicles/{chronicle}/stories/{story}/events",
           {"format", "kind_field", "run_id_field", "operation_id_field", "occurred_at_field", "timeout"},
           append_events}};
}

}  // namespace storylog::http
