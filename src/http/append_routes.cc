#include <boost/algorithm/string/predicate.hpp>

#include "http/append_response.h"
#include "http/gzip_decoder.h"
#include "http/routes.h"
#include "json/event_decoder.h"
#include "json/event_splitter.h"
#include "json/text_transcoder.h"

namespace storylog::http {
namespace {

// Other connections get a turn after this much input.
constexpr size_t kStepBytes = 256 * kKiB;
// A request's body is paused while it exceeds one of these limits.
constexpr size_t kMaxPendingBytes = 8 * kMiB;
constexpr size_t kMaxPendingEventCount = 32768;
// Many clients send the whole body before they read, and would deadlock under a low limit.
constexpr size_t kMaxUnreadResultBytes = 8 * AppendResponse::kMaxBufferedBytes;
// New requests are refused while the story's writer exceeds this limit.
constexpr size_t kMaxWriterPendingBytes = 128 * kMiB;
// A chunked body that lasts longer may never end, so its results are sent as they arrive.
constexpr Duration kStreamingDelay = 1s;

class AppendHandler final : public RequestHandler {
 public:
  AppendHandler(Call& call, std::shared_ptr<StoryWriter> writer, Duration timeout, bool is_gzip)
      : call_(call), runtime_(call.get_session().get_runtime()), writer_(std::move(writer)), timeout_(timeout) {
    const std::optional<uint64_t> size_bytes = call.request.body_size_bytes;
    const std::string_view content_type = call.request.find_header("content-type").value_or("");
    const bool is_json = content_type.substr(0, content_type.find(';')) == "application/json";
    may_be_single_event_ = size_bytes ? *size_bytes <= kMaxEventJsonBytes : is_json;
    if (is_gzip) gzip_.emplace();
    if (size_bytes) return;
    streaming_timer_ = runtime_.create_timer();
    streaming_timer_->start(kStreamingDelay, [this] {
      if (!may_be_single_event_) results_.start_streaming();
      schedule_step();
    });
  }

  void handle_body(std::string_view bytes) override {
    gzip_ ? gzip_->add_bytes(bytes) : add_input(bytes);
    schedule_step();
  }

  void finish_body() override {
    if (state_ == State::kReceiving) state_ = State::kReceived;
    streaming_timer_.reset();
    schedule_step();
  }

  Error describe_body_error(const Error& cause) const override {
    if (!has_appended_) return cause;
    return make_error(ErrorCode::kOutcomeUnknown, "{}; the events before it may have been stored", cause.message);
  }

 private:
  enum class State { kReceiving, kReceived, kSubmitted };

  static bool is_json_object(std::string_view text) {
    return ObjectScanner("payload").scan_object(text, [](const JsonMember&) { return Result<void>(); }).has_value();
  }

  void add_input(std::string_view bytes) {
    if (input_.append(transcoder_.convert_bytes(bytes)).size() > kMaxEventJsonBytes) may_be_single_event_ = false;
  }

  bool has_compressed_input() const { return gzip_ && gzip_->has_pending_bytes(); }

  void reject_remaining_input(const Error& error) {
    submit_event(std::nullopt, error);
    state_ = State::kSubmitted;
  }

  void try_submit_single_event() {
    const std::string_view text = remove_byte_order_mark(input_);
    const Result<NewEvent> event = decoder_.decode_event(text);
    if (!event && !is_json_object(text)) return;
    submit_event(std::nullopt, event);
    input_.clear();
  }

  void submit_line(uint64_t line_number, const Result<std::string_view>& line) {
    submit_event(line_number, line ? decoder_.decode_event(*line) : line.error());
  }

  void submit_event(std::optional<uint64_t> line_number, const Result<NewEvent>& event) {
    AppendResponse::Entry& entry = results_.add_entry(line_number);
    if (!event) {
      entry.result = AppendError{event.error()};
      return;
    }
    has_appended_ = true;
    pending_bytes_ += event->payload.size();
    const auto on_result = [this, &entry, size_bytes = event->payload.size()](AppendResult result) {
      entry.result = std::move(result);
      pending_bytes_ -= size_bytes;
      schedule_step();
    };
    writer_->append_event(*event, timeout_, call_.scope.bind(on_result));
  }

  void schedule_step() {
    if (!std::exchange(is_step_scheduled_, true)) runtime_.post_task(call_.scope.bind([this] { run_step(); }));
  }

  bool has_capacity() const {
    return pending_bytes_ <= kMaxPendingBytes && results_.get_pending_count() <= kMaxPendingEventCount &&
           call_.response.get_queued_bytes() <= kMaxUnreadResultBytes && !results_.has_too_many_errors();
  }

  // Processes at most kStepBytes, and schedules another step if that can continue.
  void submit_input() {
    if (state_ == State::kSubmitted || !has_capacity()) return;
    if (has_compressed_input() && (may_be_single_event_ || input_.empty())) {
      const Result<std::string> bytes = gzip_->decode_bytes(kStepBytes);
      if (!bytes) return reject_remaining_input(bytes.error());
      add_input(*bytes);
      return schedule_step();
    }
    const bool is_input_complete = state_ == State::kReceived && !has_compressed_input();
    if (is_input_complete && gzip_ && !gzip_->is_complete()) {
      return reject_remaining_input({ErrorCode::kInvalidArgument, "the gzip body is truncated"});
    }
    if (is_input_complete && std::exchange(may_be_single_event_, false)) try_submit_single_event();
    if (may_be_single_event_) return;
    splitter_.add_bytes(std::string_view(input_).substr(0, kStepBytes));
    if (!input_.erase(0, kStepBytes).empty() || has_compressed_input()) return schedule_step();
    if (!is_input_complete) return;
    splitter_.finish_input();
    state_ = State::kSubmitted;
  }

  void run_step() {
    is_step_scheduled_ = false;
    results_.write_ready_results();
    submit_input();
    results_.write_ready_results();
    const bool is_input_finished = state_ == State::kSubmitted || results_.has_too_many_errors();
    if (is_input_finished && results_.get_pending_count() == 0) return results_.finish_response();
    if (call_.response.get_queued_bytes() > kMaxUnreadResultBytes) {
      call_.response.wait_for_drain(kMaxUnreadResultBytes, [this] { schedule_step(); });
    }
    call_.connection.set_body_paused(has_compressed_input() || (!may_be_single_event_ && !input_.empty()));
  }

  Call& call_;
  Runtime& runtime_;
  std::shared_ptr<StoryWriter> writer_;
  Duration timeout_;
  State state_ = State::kReceiving;
  std::optional<GzipDecoder> gzip_;
  TextTranscoder transcoder_;
  std::string input_;                 // Received and not yet split into lines.
  bool may_be_single_event_ = false;  // One event may span several lines, so only the whole body decides.
  EventDecoder decoder_{call_.source};
  EventSplitter splitter_{kMaxEventJsonBytes, std::bind_front(&AppendHandler::submit_line, this)};
  AppendResponse results_{call_.response};
  std::unique_ptr<Timer> streaming_timer_;
  size_t pending_bytes_ = 0;
  bool has_appended_ = false;
  bool is_step_scheduled_ = false;
};

RouteResult append_events(Call& call) {
  Duration timeout = kDefaultTimeout;
  call.query.read_value("timeout", timeout);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  const std::string_view encoding = call.request.find_header("content-encoding").value_or("identity");
  const bool is_gzip = boost::iequals(encoding, "gzip") || boost::iequals(encoding, "x-gzip");
  if (!is_gzip && !boost::iequals(encoding, "identity")) {
    return make_error(ErrorCode::kInvalidArgument, "Content-Encoding {:?} is not supported; use gzip", encoding);
  }
  std::shared_ptr<StoryWriter> writer = call.client->get_writer(call.source);
  if (writer->get_pending_bytes() > kMaxWriterPendingBytes) {
    return make_error(ErrorCode::kOverloaded, "{} bytes wait to be appended to {:?}", writer->get_pending_bytes(),
                      call.source);
  }
  return std::make_unique<AppendHandler>(call, std::move(writer), timeout, is_gzip);
}

}  // namespace

std::vector<Route> list_append_routes() {
  return {{"POST", "/v1/chronicles/{chronicle}/stories/{story}/events", {"timeout"}, append_events}};
}

}  // namespace storylog::http
