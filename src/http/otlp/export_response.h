#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "http/otlp/log_export.h"
#include "http/protocol/response_writer.h"

namespace storylog::http::otlp {

// Returns nothing if the Content-Type is not one of OTLP's.
std::optional<Encoding> find_encoding(const Request& request);

// These send a google.rpc.Status in the request's encoding.
void send_status_message(const Request& request, ResponseWriter& response, Status status, const Error& error);
// The status is 503 if a retry can succeed, because some exporters do not retry a 429.
void send_export_error(const Request& request, ResponseWriter& response, const Error& error);

// Collects the results of a request's records.
class ExportOutcome {
 public:
  // `may_be_merged` means that the record counted as a duplicate, but may not have been a retry.
  void add_success(bool may_be_merged);
  void add_failures(const Error& error, uint64_t record_count = 1);
  // The exporter will then send the whole request again.
  bool has_transient_failure() const { return transient_error_.has_value(); }

  void send_response(const Request& request, ResponseWriter& response) const;

 private:
  uint64_t stored_count_ = 0;
  uint64_t ambiguous_count_ = 0;
  uint64_t rejected_count_ = 0;
  std::optional<Error> transient_error_;
  std::optional<Error> first_permanent_error_;
};

}  // namespace storylog::http::otlp
