// The body of an OTLP log export. It is JSON if it starts with '{'.
#include "fuzz/targets/fuzz_target.h"
#include "http/otlp/json_transcoder.h"
#include "http/otlp/record_decoder.h"
#include "json/object_scanner.h"

namespace storylog::fuzz {

using http::otlp::DecodedRecord, http::otlp::Encoding, http::otlp::LogExport, http::otlp::RecordDecoder;
using http::otlp::split_log_export, http::otlp::transcode_json_request;

std::string generate_seed(ValueGenerator& generator) {
  std::string text =
      R"({"resourceLogs":[{"resource":{"attributes":[{"key":"storylog.run_id","value":{"intValue":"7"}}]},)"
      R"("scopeLogs":[{"scope":{"name":"n","version":"1"},"logRecords":[{})";
  do {
    text += generator.draw_choice(
        {R"(,{"timeUnixNano":"1800000000000000001","severityNumber":9,"traceId":"0aF1","eventName":"e"})",
         R"(,{"body":{"kvlistValue":{"values":[{"key":"\u00e9","value":{"doubleValue":"NaN"}}]}},"x":[{}]})",
         R"(,{"attributes":[{"key":"log.record.uid","value":{"stringValue":"a\ud83d\ude00"}}],"spanId":null})",
         R"(,{"attributes":[{"key":"label","value":{"stringValue":"a\ud83d"}}]})",
         R"(,{"body":{"arrayValue":{"values":[{"boolValue":true},{"bytesValue":"/wA="},{"doubleValue":1e9}]}}})"});
  } while (generator.draw_bool());
  text += "]}]}]}";
  return generator.draw_bool() ? text : transcode_json_request(text)->message;
}

bool check_input(std::string_view input) {
  const Result<LogExport> request =
      split_log_export(std::string(input), input.starts_with('{') ? Encoding::kJson : Encoding::kProtobuf);
  if (!request) return false;
  STORYLOG_CHECK(request->first_record_error.has_value() == (request->omitted_record_count > 0));
  RecordDecoder decoder(*request, "a/b");
  bool are_all_valid = request->omitted_record_count == 0;
  for (size_t index = 0; index < request->records.size(); ++index) {
    const Result<DecodedRecord> record = decoder.decode_record(index);
    RecordDecoder new_decoder(*request, "a/b");
    const Result<DecodedRecord> expected = new_decoder.decode_record(index);
    STORYLOG_CHECK(record.has_value() == expected.has_value(), "earlier records had an effect");
    are_all_valid = are_all_valid && record;
    if (!record) continue;
    STORYLOG_CHECK(ObjectScanner().validate_value(record->event.payload).has_value());
    STORYLOG_CHECK(record->story_path == expected->story_path && record->event.payload == expected->event.payload);
    STORYLOG_CHECK(record->event.operation_id == expected->event.operation_id &&
                   record->event.run_id == expected->event.run_id);
  }
  return are_all_valid;
}

}  // namespace storylog::fuzz
