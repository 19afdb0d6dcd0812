#include <map>

#include "core/names.h"
#include "http/gzip_decoder.h"
#include "http/otlp/export_response.h"
#include "http/otlp/record_decoder.h"
#include "http/routes.h"
#include "http/write_guard.h"

namespace storylog::http {
namespace {

// Exporters give up after 10 s by default, their retries included.
constexpr Duration kDefaultExportTimeout = 5s;
// Other connections get a turn after this many bytes of payloads. A larger body is split on the worker thread.
constexpr size_t kStepBytes = 256 * kKiB;
// Stands for the work on a record that is small or invalid.
constexpr size_t kRecordOverheadBytes = 256;
// No further record is submitted while a request exceeds one of these limits.
constexpr size_t kMaxPendingBytes = 16 * kMiB;
constexpr size_t kMaxWriterCount = 512;

struct ExportOptions {
  otlp::Encoding encoding{};
  bool is_gzip = false;
  std::string default_story_path;
  Duration timeout = kDefaultExportTimeout;
};

void refuse_large_body(Call& call) {
  otlp::send_status_message(
      call.request, call.response, Status::kContentTooLarge,
      make_error(ErrorCode::kInvalidArgument, "the uncompressed body exceeds {} bytes", otlp::kMaxBodyBytes));
}

// Reads the whole body first, because the operation ids depend on its hash.
class ExportHandler final : public RequestHandler {
 public:
  ExportHandler(Call& call, WorkerPool& worker, ExportOptions options)
      : call_(call), worker_(worker), options_(std::move(options)) {
    if (options_.is_gzip) gzip_.emplace();
  }

  void handle_body(std::string_view bytes) override {
    if (!gzip_) return void(append_body(bytes));
    gzip_->add_bytes(bytes);
    while (gzip_->has_pending_bytes()) {
      const Result<std::string> decoded_bytes = gzip_->decode_bytes(64 * kKiB);
      if (!decoded_bytes) return call_.response.send_error(decoded_bytes.error());
      if (!append_body(*decoded_bytes)) return;
    }
  }

  void finish_body() override {
    if (gzip_ && !gzip_->is_complete())
      return call_.response.send_error({ErrorCode::kInvalidArgument, "the gzip body is truncated"});
    gzip_.reset();
    if (body_.size() <= kStepBytes) return start_appends(otlp::split_log_export(std::move(body_), options_.encoding));
    // The job is skipped once the request has ended, so that the queue holds no memory beyond the budget.
    queued_body_ = std::make_shared<std::string>(std::move(body_));
    worker_.compute_result(
        [weak_body = std::weak_ptr(queued_body_), encoding = options_.encoding] {
          const std::shared_ptr<std::string> body = weak_body.lock();
          return otlp::split_log_export(body ? std::move(*body) : "", encoding);
        },
        call_.scope.bind(std::bind_front(&ExportHandler::start_appends, this)));
  }

 private:
  // These two return false if they have sent an error.
  bool append_body(std::string_view bytes) {
    if (body_.size() + bytes.size() <= otlp::kMaxBodyBytes) return reserve_memory(body_.append(bytes).capacity());
    refuse_large_body(call_);
    return false;
  }

  bool reserve_memory(size_t size_bytes) {
    reservation_.set_size(size_bytes);
    if (reservation_.request_growth()) return true;
    call_.response.send_error(
        make_error(ErrorCode::kOverloaded, "this coordinator's uploads hold {} bytes", UploadBudget::kCapacityBytes));
    return false;
  }

  void start_appends(Result<otlp::LogExport> request) {
    if (!request) return call_.response.send_error(request.error());
    request_ = std::move(*request);
    if (!reserve_memory(request_.get_memory_bytes())) return;
    if (request_.first_record_error) outcome_.add_failures(*request_.first_record_error, request_.omitted_record_count);
    decoder_.emplace(request_, options_.default_story_path);
    run_step();
  }

  void schedule_step() {
    if (std::exchange(is_step_scheduled_, true)) return;
    call_.get_session().get_runtime().post_task(call_.scope.bind([this] { run_step(); }));
  }

  // After a transient failure, the retry would store that record after the later ones.
  bool has_unsubmitted_records() const {
    return next_index_ < request_.records.size() && !outcome_.has_transient_failure();
  }
  bool can_submit_record() const {
    const size_t max_pending_bytes =
        reservation_.is_limited() ? UploadBudget::kSmallReservationBytes : kMaxPendingBytes;
    return has_unsubmitted_records() && pending_bytes_ < max_pending_bytes && writers_.size() < kMaxWriterCount;
  }

  void run_step() {
    is_step_scheduled_ = false;
    if (pending_bytes_ == 0) writers_.clear();
    for (size_t step_bytes = 0; step_bytes < kStepBytes && can_submit_record();) step_bytes += submit_record();
    reservation_.set_size(request_.get_memory_bytes() + pending_bytes_);
    if (can_submit_record()) return schedule_step();
    if (pending_bytes_ == 0) outcome_.send_response(call_.request, call_.response);
  }

  Result<StoryWriter*> get_writer(std::string_view story_path) {
    if (const auto cached = writers_.find(story_path); cached != writers_.end()) return cached->second.get();
    if (const Result<void> valid = validate_story_path(story_path); !valid) return valid.error();
    std::shared_ptr<StoryWriter> writer =
        call_.client->get_writers().acquire_ordered_writer(std::string(story_path), options_.timeout, {});
    return writers_.emplace(story_path, std::move(writer)).first->second.get();
  }

  // Returns the record's share of a step.
  size_t submit_record() {
    const size_t index = next_index_++;
    const Result<otlp::DecodedRecord> record = decoder_->decode_record(index);
    const size_t size_bytes =
        kRecordOverheadBytes + (record ? record->event.payload.size() : request_.records[index].get_expanded_bytes());
    const Result<StoryWriter*> writer = record ? get_writer(record->story_path) : record.error();
    if (!writer) {
      outcome_.add_failures(writer.error());
      return size_bytes;
    }
    pending_bytes_ += size_bytes;
    const auto on_result = [this, size_bytes, has_derived_id = record->has_derived_id](const AppendResult& result) {
      result ? outcome_.add_success(has_derived_id && result->duplicate) : outcome_.add_failures(result.error());
      pending_bytes_ -= size_bytes;
      schedule_step();
    };
    (*writer)->append_event(record->event, call_.scope.bind(on_result));
    return size_bytes;
  }

  Call& call_;
  WorkerPool& worker_;
  const ExportOptions options_;
  UploadBudget::Reservation& reservation_ = call_.connection.get_reservation();
  std::optional<GzipDecoder> gzip_;
  std::string body_;
  std::shared_ptr<std::string> queued_body_;
  otlp::LogExport request_;
  std::optional<otlp::RecordDecoder> decoder_;
  size_t next_index_ = 0;
  std::map<std::string, std::shared_ptr<StoryWriter>, std::less<>> writers_;  // Includes those with pending records.
  size_t pending_bytes_ = 0;
  otlp::ExportOutcome outcome_;
  bool is_step_scheduled_ = false;
};

RouteResult export_logs(const std::shared_ptr<WorkerPool>& worker, Call& call) {
  ExportOptions options;
  call.query.read_value("story", options.default_story_path);
  call.query.read_value("timeout", options.timeout);
  if (const Result<void>& parsed = call.query.get_result(); !parsed) return parsed.error();
  const std::optional<otlp::Encoding> encoding = otlp::find_encoding(call.request);
  const Result<bool> is_gzip =
      encoding ? is_gzip_encoded(call.request)
               : make_error(ErrorCode::kInvalidArgument,
                            "Content-Type {:?} is neither application/x-protobuf nor application/json",
                            call.request.find_header("content-type").value_or(""));
  if (!encoding || !is_gzip) {
    otlp::send_status_message(call.request, call.response, Status::kUnsupportedMediaType, is_gzip.error());
    return nullptr;
  }
  if (call.request.body_size_bytes > otlp::kMaxBodyBytes) {
    refuse_large_body(call);
    return nullptr;
  }
  options.encoding = *encoding;
  options.is_gzip = *is_gzip;
  // The records name their chronicles only later, and no right for that of `story` has been verified.
  call.connection.get_reservation().set_tenant(
      fmt::format("{}/{}", call.client->get_id(), get_chronicle_name(options.default_story_path)));
  return require_write_right(call, options.timeout, [&call, &worker = *worker, options] {
    return std::make_unique<ExportHandler>(call, worker, options);
  });
}

}  // namespace

std::vector<Route> list_otlp_routes(Runtime& runtime) {
  const std::shared_ptr<WorkerPool> worker = runtime.create_worker_pool("http-otlp", 1);
  return {{.method = "POST",
           .path = "/v1/logs",
           .parameters = {"story", "timeout"},
           .handle_call = std::bind_front(export_logs, worker),
           .send_error = otlp::send_export_error}};
}

}  // namespace storylog::http
