#include "http/read_thread.h"
#include "http/routes.h"
#include "http/token_monitor.h"
#include "json/json_forms.h"
#include "json/summary_json.h"

namespace storylog::http {
namespace {

// The event loop formats this much at a time, once the client has received all but this much.
constexpr size_t kChunkBytes = 64 * kKiB;

class SummaryHandler final : public RequestHandler {
 public:
  SummaryHandler(ReadThread& thread, Call& call, SummaryOptions options)
      : thread_(thread),
        call_(call),
        options_(std::move(options)),
        token_monitor_(call, std::bind_front(&SummaryHandler::refuse_token, this)) {}
  SummaryHandler(const SummaryHandler&) = delete;
  SummaryHandler& operator=(const SummaryHandler&) = delete;
  ~SummaryHandler() override {
    if (read_id_ != 0) thread_.end_read(read_id_);
  }

  void finish_body() override {
    const auto on_summary = [this](Result<Summary> summary) {
      if (!summary) return call_.response.send_error(summary.error());
      summary_ = std::move(*summary);
      call_.response.start_stream(Status::kOk, kJsonLinesType);
      send_chunk();
    };
    read_id_ =
        thread_.start_summary(call_.client->get_token(), call_.source, std::move(options_), scope_.bind(on_summary));
  }

 private:
  void send_chunk() {
    std::string chunk;
    for (; sent_row_count_ < summary_.rows.size() && chunk.size() < kChunkBytes; ++sent_row_count_) {
      append_summary_row_json(chunk, summary_.rows[sent_row_count_], summary_.fields);
      chunk += '\n';
    }
    const bool is_last = sent_row_count_ == summary_.rows.size();
    if (is_last) chunk += serialize_json(encode_summary_verdict(summary_)) + '\n';
    call_.response.write_chunk(std::move(chunk));
    token_monitor_.record_output();
    if (!is_last) return call_.response.wait_for_drain(kChunkBytes, [this] { send_chunk(); });
    token_monitor_.stop_checks();
    call_.response.finish_stream();
  }

  void refuse_token(const Error& error) {
    call_.response.write_chunk(serialize_json(encode_error(error)) + '\n');
    call_.response.abort_stream();
  }

  ReadThread& thread_;
  Call& call_;
  SummaryOptions options_;
  TokenMonitor token_monitor_;
  uint64_t read_id_ = 0;
  Summary summary_;
  size_t sent_row_count_ = 0;
  CallbackScope scope_;
};

RouteResult summarize_events(ReadThread& thread, Call& call) {
  Query& query = call.query;
  SummaryOptions options{.fields = query.list_values("field"),
                         .group_by = query.list_values("group_by"),
                         .filter = {query.list_values("kind"), query.list_values("run_id")}};
  query.read_value("bucket", options.bucket);
  query.read_value("silent_since", options.silent_since);
  query.read_value("order_by", options.order_by);
  query.read_value("limit", options.limit);
  query.read_value("start", options.start);
  query.read_value("end", options.end);
  query.read_value("wait", options.wait);
  query.read_value("tier", options.tier);
  query.read_value("skip_expired", options.skip_expired);
  query.read_value("skip_lost", options.skip_lost);
  query.read_value("timeout", options.timeout);
  if (const Result<void>& parsed = query.get_result(); !parsed) return parsed.error();
  return std::make_unique<SummaryHandler>(thread, call, std::move(options));
}

}  // namespace

std::vector<Route> list_summary_routes(ReadThread& read_thread) {
  const auto handle_call = std::bind_front(summarize_events, std::ref(read_thread));
  const std::vector<std::string_view> parameters = {"field",  "group_by", "bucket",       "silent_since", "order_by",
                                                    "limit",  "start",    "end",          "wait",         "kind",
                                                    "run_id", "tier",     "skip_expired", "skip_lost",    "timeout"};
  return {
      {"GET", "/v1/chronicles/{chronicle}/stories/{story}/summary", parameters, handle_call},
      {"GET", "/v1/chronicles/{chronicle}/summary", parameters, handle_call},
  };
}

}  // namespace storylog::http
