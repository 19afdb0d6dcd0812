#include "http/otlp/export_response.h"

#include <utf8cpp/utf8.h>
#include <boost/algorithm/string/predicate.hpp>
#include <protozero/pbf_writer.hpp>

#include "core/format.h"
#include "http/otlp/schema.h"

namespace storylog::http::otlp {
namespace {

constexpr std::string_view kProtobufType = "application/x-protobuf";

std::string format_error(const Error& error) {
  return fmt::format("{}: {}", get_error_name(error.code), utf8::replace_invalid(error.message));
}

// An empty `message` means full success.
void send_success(const Request& request, ResponseWriter& response, uint64_t rejected_count,
                  const std::string& message) {
  if (find_encoding(request) == Encoding::kJson) {
    json::object body;
    if (!message.empty())
      body["partialSuccess"] = {{"rejectedLogRecords", std::to_string(rejected_count)}, {"errorMessage", message}};
    return response.send_json(Status::kOk, body);
  }
  std::string body;
  if (!message.empty()) {
    protozero::pbf_writer writer(body);
    protozero::pbf_writer partial_success(writer, ExportResponse::kPartialSuccess);
    partial_success.add_uint64(PartialSuccess::kRejectedCount, rejected_count);
    partial_success.add_string(PartialSuccess::kErrorMessage, message);
  }
  response.send_response(Status::kOk, kProtobufType, std::move(body));
}

}  // namespace

std::optional<Encoding> find_encoding(const Request& request) {
  std::string_view content_type = request.find_header("content-type").value_or("");
  content_type = content_type.substr(0, content_type.find_first_of("; "));
  if (boost::iequals(content_type, kProtobufType)) return Encoding::kProtobuf;
  if (boost::iequals(content_type, "application/json")) return Encoding::kJson;
  return std::nullopt;
}

void send_status_message(const Request& request, ResponseWriter& response, Status status, const Error& error) {
  if (find_encoding(request) != Encoding::kProtobuf)
    return response.send_json(status, {{"message", format_error(error)}});
  std::string body;
  protozero::pbf_writer(body).add_string(RpcStatus::kMessage, format_error(error));
  response.send_response(status, kProtobufType, std::move(body));
}

void send_export_error(const Request& request, ResponseWriter& response, const Error& error) {
  const Status status = is_transient(error.code) ? Status::kServiceUnavailable : get_error_status(error.code);
  send_status_message(request, response, status, error);
}

void ExportOutcome::add_success(bool may_be_merged) {
  ++stored_count_;
  if (may_be_merged) ++ambiguous_count_;
}

void ExportOutcome::add_failures(const Error& error, uint64_t record_count) {
  rejected_count_ += record_count;
  std::optional<Error>& first_error = is_transient(error.code) ? transient_error_ : first_permanent_error_;
  if (!first_error) first_error = error;
}

void ExportOutcome::send_response(const Request& request, ResponseWriter& response) const {
  if (transient_error_) {
    // Other records may be stored, so only this code is true of the request.
    return response.send_error(make_error(ErrorCode::kOutcomeUnknown,
                                          "send the same request again; a record failed with {}",
                                          format_error(*transient_error_)));
  }
  if (first_permanent_error_ && stored_count_ == 0) return response.send_error(*first_permanent_error_);
  std::vector<std::string> messages;
  if (first_permanent_error_)
    messages.push_back("one of the rejected records failed with " + format_error(*first_permanent_error_));
  if (ambiguous_count_ > 0) {
    messages.push_back(fmt::format(
        "{} records were not stored again, because an equal request was stored before; if this was not a retry, give "
        "each record a log.record.uid",
        ambiguous_count_));
  }
  send_success(request, response, rejected_count_, fmt::to_string(fmt::join(messages, ". Also, ")));
}

}  // namespace storylog::http::otlp
