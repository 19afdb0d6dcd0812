// The field numbers of the OpenTelemetry protocol's log messages, as far as storylog reads or writes them.
#pragma once

#include <protozero/types.hpp>

namespace storylog::http::otlp {

using FieldNumber = protozero::pbf_tag_type;

struct ExportRequest {
  static constexpr FieldNumber kResourceLogs = 1;
};

struct ResourceLogs {
  static constexpr FieldNumber kResource = 1;
  static constexpr FieldNumber kScopeLogs = 2;
};

struct Resource {
  static constexpr FieldNumber kAttributes = 1;
};

struct ScopeLogs {
  static constexpr FieldNumber kScope = 1;
  static constexpr FieldNumber kLogRecords = 2;
};

struct Scope {
  static constexpr FieldNumber kName = 1;
  static constexpr FieldNumber kVersion = 2;
  static constexpr FieldNumber kAttributes = 3;
};

struct LogRecord {
  static constexpr FieldNumber kTime = 1;
  static constexpr FieldNumber kSeverityNumber = 2;
  static constexpr FieldNumber kSeverityText = 3;
  static constexpr FieldNumber kBody = 5;
  static constexpr FieldNumber kAttributes = 6;
  static constexpr FieldNumber kTraceId = 9;
  static constexpr FieldNumber kSpanId = 10;
  static constexpr FieldNumber kObservedTime = 11;
  static constexpr FieldNumber kEventName = 12;
};

struct KeyValue {
  static constexpr FieldNumber kKey = 1;
  static constexpr FieldNumber kValue = 2;
};

struct AnyValue {
  static constexpr FieldNumber kString = 1;
  static constexpr FieldNumber kBool = 2;
  static constexpr FieldNumber kInteger = 3;
  static constexpr FieldNumber kDouble = 4;
  static constexpr FieldNumber kArray = 5;
  static constexpr FieldNumber kKeyValueList = 6;
  static constexpr FieldNumber kBytes = 7;
};

// ArrayValue and KeyValueList.
struct ValueList {
  static constexpr FieldNumber kValues = 1;
};

struct ExportResponse {
  static constexpr FieldNumber kPartialSuccess = 1;
};

struct PartialSuccess {
  static constexpr FieldNumber kRejectedCount = 1;
  static constexpr FieldNumber kErrorMessage = 2;
};

// google.rpc.Status.
struct RpcStatus {
  static constexpr FieldNumber kMessage = 2;
};

}  // namespace storylog::http::otlp
