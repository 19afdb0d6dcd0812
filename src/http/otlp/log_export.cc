#include "http/otlp/log_export.h"

#include "core/format.h"
#include "core/logging.h"
#include "http/otlp/json_transcoder.h"
#include "http/otlp/protobuf_reader.h"

namespace storylog::http::otlp {
namespace {

bool has_uid_or_precise_time(const LogExport::Record& record) try {
  constexpr uint64_t kSecondNs = 1'000'000'000;
  for (ProtobufReader reader(record.log_record); reader.advance_field();) {
    const FieldNumber number = reader.get_number();
    if ((number == LogRecord::kTime || number == LogRecord::kObservedTime) && reader.read_fixed64() % kSecondNs != 0)
      return true;
    if (number == LogRecord::kAttributes && find_bytes(reader.read_bytes(), KeyValue::kKey) == kUidKey) return true;
  }
  return false;
} catch (const std::exception&) {
  return false;  // RecordDecoder rejects it.
}

}  // namespace

Result<LogExport> split_log_export(std::string body, Encoding encoding) {
  STORYLOG_CHECK(body.size() <= kMaxBodyBytes);
  LogExport result{.body_hash = compute_hash128(body)};
  if (encoding == Encoding::kJson) {
    Result<TranscodedRequest> request = transcode_json_request(body);
    if (!request) return request.error();
    body = std::move(request->message);
    result.omitted_record_count = request->omitted_record_count;
    result.first_record_error = std::move(request->first_record_error);
  }
  result.message = std::make_unique<const std::string>(std::move(body));
  size_t record_count = 0;
  try {
    for_each_value(*result.message, ExportRequest::kResourceLogs, [&](std::string_view resource_logs) {
      const std::string_view resource = find_bytes(resource_logs, ResourceLogs::kResource);
      for_each_value(resource_logs, ResourceLogs::kScopeLogs, [&](std::string_view scope_logs) {
        const std::string_view scope = find_bytes(scope_logs, ScopeLogs::kScope);
        for_each_value(scope_logs, ScopeLogs::kLogRecords, [&](std::string_view log_record) {
          if (++record_count <= kMaxRecordCount) result.records.push_back({resource, scope, log_record});
        });
      });
    });
  } catch (const protozero::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "the body is not an ExportLogsServiceRequest: {}", exception.what());
  }
  if (record_count > kMaxRecordCount) {
    return make_error(ErrorCode::kInvalidArgument, "the request has {} log records; the limit is {}", record_count,
                      kMaxRecordCount);
  }
  uint64_t expanded_bytes = 0;
  for (const LogExport::Record& record : result.records) expanded_bytes += record.get_expanded_bytes();
  if (expanded_bytes > kMaxExpandedBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the log records have {} bytes, each with its resource and scope; the limit is {}",
                      expanded_bytes, kMaxExpandedBytes);
  }
  result.is_identified_by_body = std::ranges::any_of(result.records, has_uid_or_precise_time);
  return result;
}

}  // namespace storylog::http::otlp
