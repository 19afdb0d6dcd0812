// The fixed-size start of every benchmark payload, which lets a reader in any process verify and time the event:
//
//   {"checksum":"8 hex digits","writer":"6","sequence":"10","sent":"14",
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace storylog::bench {

constexpr size_t kPayloadHeaderBytes = 89;
constexpr uint32_t kMaxWriterCount = 1 << 24;

struct PayloadHeader {
  uint32_t writer_index = 0;
  uint64_t sequence = 0;                  // Increases with each event of the writer.
  std::chrono::microseconds send_time{};  // When the writer intended to append, on the benchmark's reference clock.
  uint32_t checksum = 0;                  // Covers the kind, the run id and the rest of the payload.
};

// Overwrites the first kPayloadHeaderBytes of `payload`. Ignores header.checksum, and returns the computed one.
uint32_t write_payload_header(const PayloadHeader& header, std::string_view kind, std::string_view run_id,
                              std::span<char> payload);

// Returns nothing if any byte of the three fields differs from what write_payload_header saw.
std::optional<PayloadHeader> parse_payload_header(std::string_view kind, std::string_view run_id,
                                                  std::string_view payload);

}  // namespace storylog::bench
