#include "client/read/range_reader.h"
#include "http/routes.h"
#include "json/json_forms.h"

namespace storylog::http {
namespace {

// The next batch is read only once the client has received all but this much.
constexpr size_t kMaxQueuedBytes = 2 * kMiB;

struct JsonLinesFormat {
  static constexpr std::string_view kContentType = kJsonLinesType;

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

// The response starts with the first batch, so that an earlier error has its own status.
template <typename Format>
class ReadHandler final : public RequestHandler {
 public:
  template <typename Options>
  ReadHandler(Call& call, Options options)
      : response_(call.response), reader_(call.get_session(), std::vector{call.source}, std::move(options)) {}

  void finish_body() override { read_batch(); }

 private:
  void read_batch() {
    reader_.read_batch(
        [this](const Result<EventBatch>& batch) { batch ? send_batch(*batch) : send_error(batch.error()); });
  }

  void send_batch(const EventBatch& batch) {
    if (!response_.has_started()) response_.start_stream(Status::kOk, Format::kContentType);
    std::string output;
    for (const Event& event : batch.events) Format::append_event(output, event);
    response_.write_chunk(std::move(output += Format::format_batch_end(batch)));
    if (batch.verdict) return response_.finish_stream();
    response_.wait_for_drain(kMaxQueuedBytes, [this] { read_batch(); });
  }

  void send_error(const Error& error) {
    if (!response_.has_started()) return response_.send_error(error);
    response_.write_chunk(Format::format_error(error));
    response_.abort_stream();
  }

  ResponseWriter& response_;
  RangeReader reader_;
};

template <typename Options>
Options read_common_options(Query& query) {
  Options options{.filter = {query.list_values("kind"), query.list_values("run_id")}};
  query.read_value("start", options.start);
  query.read_value("skip_expired", options.skip_expired);
  query.read_value("skip_lost", options.skip_lost);
  query.read_value("timeout", options.timeout);
  return options;
}

RouteResult replay_events(Call& call) {
  auto options = read_common_options<ReplayOptions>(call.query);
  call.query.read_value("end", options.end);
  call.query.read_value("wait", options.wait);
  call.query.read_value("tier", options.tier);
  call.query.read_value("last", options.last);
  call.query.read_value("latest", options.latest);
  if (auto ids = call.query.list_values("operation_id"); !ids.empty()) options.operation_ids = std::move(ids);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  return std::make_unique<ReadHandler<JsonLinesFormat>>(call, std::move(options));
}

RouteResult follow_events(Call& call) {
  auto options = read_common_options<FollowOptions>(call.query);
  call.query.read_value("cursor", options.cursor);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  // A client that reconnects repeats its original URL.
  if (const std::string_view last_id = call.request.find_header("last-event-id").value_or(""); !last_id.empty()) {
    options.cursor = last_id;
    options.start.reset();
  }
  return std::make_unique<ReadHandler<EventStreamFormat>>(call, std::move(options));
}

}  // namespace

std::vector<Route> list_read_routes() {
  const std::vector<std::string_view> replay_parameters = {"start",  "end",          "wait",      "kind",
                                                           "run_id", "last",         "latest",    "operation_id",
                                                           "tier",   "skip_expired", "skip_lost", "timeout"};
  const std::vector<std::string_view> follow_parameters = {"start",        "cursor",    "kind",   "run_id",
                                                           "skip_expired", "skip_lost", "timeout"};
  return {
      {"GET", "/v1/chronicles/{chronicle}/stories/{story}/events", replay_parameters, replay_events},
      {"GET", "/v1/chronicles/{chronicle}/stories/{story}/follow", follow_parameters, follow_events},
      {"GET", "/v1/chronicles/{chronicle}/events", replay_parameters, replay_events},
      {"GET", "/v1/chronicles/{chronicle}/follow", follow_parameters, follow_events},
  };
}

}  // namespace storylog::http
