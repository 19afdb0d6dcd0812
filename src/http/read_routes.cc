#include "core/names.h"
#include "http/read_thread.h"
#include "http/routes.h"
#include "http/token_monitor.h"
#include "json/json_forms.h"

namespace storylog::http {
namespace {

// Further batches are read only once the client has received all but this much of the previous ones.
constexpr size_t kMaxQueuedBytes = 64 * kKiB;
// The number of connections bounds smaller chunks. A read whose last chunk was larger reserves the next one's memory.
constexpr size_t kMaxUnchargedChunkBytes = 192 * kKiB;
constexpr size_t kFirstChunkReservationBytes = kMiB;
// Below the idle timeouts of proxies, and above the default timeout, whose error thus still has its own status.
constexpr Duration kHeartbeatInterval = 15s;
// A follow with a relative start and no batch sends its start as an id after this time.
constexpr Duration kStartIdDelay = 500ms;

struct JsonLinesFormat {
  static constexpr std::string_view kContentType = kJsonLinesType;
  static constexpr bool kIsEndless = false;

  static void append_event(std::string& output, const Event& event) {
    append_event_json(output, event);
    output += '\n';
  }
  static std::string format_batch_end(const EventBatch& batch) {
    return batch.verdict ? serialize_json(encode_verdict(*batch.verdict)) + '\n' : "";
  }
  static std::string format_error(const Error& error) { return serialize_json(encode_error(error)) + '\n'; }
};

struct EventStreamFormat {
  static constexpr std::string_view kContentType = "text/event-stream";
  static constexpr bool kIsEndless = true;

  static void append_event(std::string& output, const Event& event) {
    output.append("id: ").append(make_cursor(event)).append("\ndata: ");
    append_event_json(output, event);
    output += "\n\n";
  }
  static std::string format_batch_end(const EventBatch& batch) {
    return fmt::format("event: progress\nid: {}\ndata: {}\n\n", batch.cursor,
                       serialize_json(encode_progress_mark(batch)));
  }
  static std::string format_error(const Error& error) {
    return fmt::format("event: error\ndata: {}\n\n", serialize_json(encode_error(error)));
  }
};

// The response starts with the first batch or heartbeat, so that an earlier error has its own status.
template <typename Format>
class ReadHandler final : public RequestHandler {
 public:
  template <typename Options>
  ReadHandler(ReadThread& thread, Call& call, const Options& options)
      : response_(call.response),
        thread_(thread),
        definition_{call.client->get_token(),
                    [source = call.source, options](Session& session) {
                      return std::make_unique<RangeReader>(session, std::vector{source}, options);
                    },
                    format_batch},
        account_(thread.get_response_budget(), std::string(get_chronicle_name(call.source))),
        timeout_(options.timeout),
        heartbeat_timer_(call.get_session().get_runtime().create_timer()),
        token_monitor_(call, std::bind_front(&ReadHandler::refuse_token, this)) {
    // A client that reconnects without an id would get a later start.
    if (!Format::kIsEndless || !options.start || !std::holds_alternative<Now>(*options.start)) return;
    has_backlog_ = std::get<Now>(*options.start).offset < 0s;
    definition_.on_start_cursor = call.scope.bind([this](const std::string& cursor) {
      schedule_heartbeat(kStartIdDelay, fmt::format(": start\nid: {}\n\n", cursor));
    });
  }
  ReadHandler(const ReadHandler&) = delete;
  ReadHandler& operator=(const ReadHandler&) = delete;
  ~ReadHandler() override {
    if (read_id_ != 0) thread_.end_read(read_id_);
  }

  void finish_body() override {
    if (Format::kIsEndless) response_.mark_endless();
    if (!has_backlog_ || account_.try_reserve(kFirstChunkReservationBytes)) return start_read();
    account_.wait_for_reservation(kFirstChunkReservationBytes, /*is_first_chunk=*/true, [this] { start_read(); });
    schedule_refusal(timeout_);
  }

 private:
  // The read waits for as long as the chronicle's queue advances.
  void schedule_refusal(Duration delay) {
    heartbeat_timer_->start(delay, [this] {
      const Duration stall_duration = account_.get_stall_duration();
      if (stall_duration < timeout_) return schedule_refusal(timeout_ - stall_duration);
      send_error(make_error(ErrorCode::kOverloaded,
                            "slow readers have held the chronicle's share of this coordinator's {} MiB for HTTP "
                            "responses for timeout={}",
                            ResponseBudget::kDefaultCapacityBytes / kMiB, timeout_));
    });
  }

  void start_read() {
    Format::kIsEndless ? schedule_heartbeat() : heartbeat_timer_->cancel();
    read_id_ = thread_.start_read(std::move(definition_), [this](Result<ReadThread::Chunk> chunk) {
      chunk ? send_chunk(std::move(*chunk)) : send_error(chunk.error());
    });
  }

  static std::string format_batch(const EventBatch& batch) {
    std::string output;
    output.reserve(estimate_json_bytes(batch.events));
    for (const Event& event : batch.events) Format::append_event(output, event);
    output += Format::format_batch_end(batch);
    return output;
  }

  void schedule_heartbeat(Duration delay = kHeartbeatInterval, std::string text = ": heartbeat\n\n") {
    heartbeat_timer_->start(delay, [this, text = std::move(text)] {
      const bool is_idle = !response_.has_started() || response_.get_queued_bytes() == 0;
      if (!response_.has_started()) response_.start_stream(Status::kOk, Format::kContentType);
      if (is_idle) response_.write_chunk(text);
      schedule_heartbeat();
    });
  }

  void send_chunk(ReadThread::Chunk chunk) {
    if (Format::kIsEndless) schedule_heartbeat();
    if (!response_.has_started()) response_.start_stream(Status::kOk, Format::kContentType);
    const bool is_drained = response_.get_queued_bytes() <= kMaxQueuedBytes;
    const size_t chunk_bytes = chunk.text.size();
    response_.write_chunk(std::move(chunk.text));
    token_monitor_.record_output();
    const bool is_charged = response_.get_queued_bytes() > kMaxQueuedBytes + kMaxUnchargedChunkBytes;
    account_.set_unsent_bytes(is_charged ? response_.get_queued_bytes() : 0);
    if (chunk.is_last) {
      stop_timers();
      if (!is_charged) return response_.finish_stream();
      return response_.wait_for_drain(kMaxQueuedBytes, [this] { response_.finish_stream(); });
    }
    if (is_drained && try_request_chunks(chunk_bytes)) return;
    response_.wait_for_drain(kMaxQueuedBytes, [this, chunk_bytes] {
      account_.set_unsent_bytes(0);
      if (try_request_chunks(chunk_bytes)) return;
      account_.wait_for_reservation(chunk_bytes, /*is_first_chunk=*/false,
                                    [this] { thread_.request_chunks(read_id_); });
    });
  }

  bool try_request_chunks(size_t expected_bytes) {
    if (expected_bytes > kMaxUnchargedChunkBytes && !account_.try_reserve(expected_bytes)) return false;
    thread_.request_chunks(read_id_);
    return true;
  }

  void stop_timers() {
    heartbeat_timer_->cancel();
    token_monitor_.stop_checks();
  }

  void refuse_token(const Error& error) {
    if (read_id_ != 0) thread_.end_read(std::exchange(read_id_, 0));
    send_error(error);
  }

  void send_error(const Error& error) {
    stop_timers();
    account_.set_unsent_bytes(0);
    if (!response_.has_started()) return response_.send_error(error);
    response_.write_chunk(Format::format_error(error));
    response_.abort_stream();
  }

  ResponseWriter& response_;
  ReadThread& thread_;
  ReadThread::ReadDefinition definition_;
  ResponseBudget::Account account_;
  const Duration timeout_;
  bool has_backlog_ = true;                       // Events may precede the request.
  const std::unique_ptr<Timer> heartbeat_timer_;  // Before start_read, it ends the wait for memory.
  TokenMonitor token_monitor_;
  uint64_t read_id_ = 0;
};

template <typename Options>
Options read_common_options(Query& query) {
  Options options{.filter = {query.list_values("kind"), query.list_values("run_id")}};
  options.fields = query.list_values("field");
  query.read_value("start", options.start);
  query.read_value("skip_expired", options.skip_expired);
  query.read_value("skip_lost", options.skip_lost);
  query.read_value("timeout", options.timeout);
  return options;
}

RouteResult replay_events(ReadThread& thread, Call& call) {
  auto options = read_common_options<ReplayOptions>(call.query);
  call.query.read_value("end", options.end);
  call.query.read_value("wait", options.wait);
  call.query.read_value("tier", options.tier);
  call.query.read_value("last", options.last);
  call.query.read_value("latest", options.latest);
  if (auto ids = call.query.list_values("operation_id"); !ids.empty()) options.operation_ids = std::move(ids);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  return std::make_unique<ReadHandler<JsonLinesFormat>>(thread, call, options);
}

RouteResult follow_events(ReadThread& thread, Call& call) {
  auto options = read_common_options<FollowOptions>(call.query);
  call.query.read_value("cursor", options.cursor);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  // A client that reconnects repeats its original URL.
  if (const std::string_view last_id = call.request.find_header("last-event-id").value_or(""); !last_id.empty()) {
    options.cursor = last_id;
    options.start.reset();
  }
  return std::make_unique<ReadHandler<EventStreamFormat>>(thread, call, options);
}

}  // namespace

std::vector<Route> list_read_routes(ReadThread& read_thread) {
  const auto handle_replay = std::bind_front(replay_events, std::ref(read_thread));
  const auto handle_follow = std::bind_front(follow_events, std::ref(read_thread));
  const std::vector<std::string_view> replay_parameters = {
      "start",        "end",  "wait",         "kind",      "run_id",  "last", "latest",
      "operation_id", "tier", "skip_expired", "skip_lost", "timeout", "field"};
  const std::vector<std::string_view> follow_parameters = {"start",        "cursor",    "kind",    "run_id",
                                                           "skip_expired", "skip_lost", "timeout", "field"};
  return {
      {"GET", "/v1/chronicles/{chronicle}/stories/{story}/events", replay_parameters, handle_replay},
      {"GET", "/v1/chronicles/{chronicle}/stories/{story}/follow", follow_parameters, handle_follow},
      {"GET", "/v1/chronicles/{chronicle}/events", replay_parameters, handle_replay},
      {"GET", "/v1/chronicles/{chronicle}/follow", follow_parameters, handle_follow},
  };
}

}  // namespace storylog::http
