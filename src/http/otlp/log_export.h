#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/hash.h"
#include "core/units.h"
#include "storylog/result.h"

namespace storylog::http::otlp {

// The limits of one request, after decompression.
constexpr size_t kMaxBodyBytes = 64 * kMiB;
constexpr size_t kMaxRecordCount = 1'000'000;
// Each record's payload repeats its resource and its scope, so a small body could otherwise expand to a terabyte.
constexpr uint64_t kMaxExpandedBytes = 1024 * kMiB;

constexpr std::string_view kUidKey = "log.record.uid";

enum class Encoding { kProtobuf, kJson };

// An ExportLogsServiceRequest that is split into its log records. They, their resources and their scopes are still
// encoded, and may be malformed.
struct LogExport {
  struct Record {
    std::string_view resource;
    std::string_view scope;
    std::string_view log_record;

    size_t get_expanded_bytes() const { return resource.size() + scope.size() + log_record.size(); }
  };

  Hash128 body_hash;
  // A record has a uid, or a time with a fraction of a second. Otherwise different exports often have equal bodies.
  bool is_identified_by_body = false;
  std::unique_ptr<const std::string> message;  // Owns the bytes of `records`.
  std::vector<Record> records;
  uint64_t omitted_record_count = 0;  // See TranscodedRequest.
  std::optional<Error> first_record_error;

  size_t get_memory_bytes() const { return message->capacity() + records.capacity() * sizeof(Record); }
};

// Requires body.size() <= kMaxBodyBytes. Every failure is kInvalidArgument. Thread-safe.
Result<LogExport> split_log_export(std::string body, Encoding encoding);

}  // namespace storylog::http::otlp
