#include "bench/events/payload_header.h"

#include <algorithm>
#include <array>

#include "core/hash.h"

namespace storylog::bench {
namespace {

constexpr std::string_view kTemplate =
    R"({"checksum":"CCCCCCCC","writer":"WWWWWW","sequence":"QQQQQQQQQQ","sent":"TTTTTTTTTTTTTT",)";
static_assert(kTemplate.size() == kPayloadHeaderBytes);

// A hexadecimal number at the characters of kTemplate that equal `placeholder`.
struct HexField {
  size_t start;
  size_t end;

  constexpr explicit HexField(char placeholder)
      : start(kTemplate.find(placeholder)), end(kTemplate.rfind(placeholder) + 1) {}

  void write_value(uint64_t value, char* payload) const {
    for (size_t index = end; index > start; --index, value >>= 4) payload[index - 1] = "0123456789abcdef"[value & 15];
  }

  uint64_t read_value(std::string_view payload) const {
    uint64_t value = 0;
    for (size_t index = start; index < end; ++index) {
      const auto digit = static_cast<uint8_t>(payload[index]);
      value = value << 4 | ((digit & 15U) + 9 * (digit >> 6U));  // Bit 6 is set in letters only.
    }
    return value;
  }
};

constexpr HexField kChecksum('C');
constexpr HexField kWriterIndex('W');
constexpr HexField kSequence('Q');
constexpr HexField kSendTime('T');

uint32_t compute_checksum(std::string_view kind, std::string_view run_id, std::string_view payload) {
  const uint64_t seed = compute_hash64(kind, compute_hash64(run_id));
  return static_cast<uint32_t>(compute_hash64(payload.substr(kChecksum.end)) ^ seed);
}

}  // namespace

uint32_t write_payload_header(const PayloadHeader& header, std::string_view kind, std::string_view run_id,
                              std::span<char> payload) {
  std::copy(kTemplate.begin(), kTemplate.end(), payload.begin());
  kWriterIndex.write_value(header.writer_index, payload.data());
  kSequence.write_value(header.sequence, payload.data());
  kSendTime.write_value(header.send_time.count(), payload.data());
  const uint32_t checksum = compute_checksum(kind, run_id, {payload.data(), payload.size()});
  kChecksum.write_value(checksum, payload.data());
  return checksum;
}

std::optional<PayloadHeader> parse_payload_header(std::string_view kind, std::string_view run_id,
                                                  std::string_view payload) {
  if (payload.size() < kPayloadHeaderBytes) return std::nullopt;
  const uint32_t checksum = compute_checksum(kind, run_id, payload);
  std::array<char, kChecksum.end> expected_prefix{};
  kTemplate.copy(expected_prefix.data(), expected_prefix.size());
  kChecksum.write_value(checksum, expected_prefix.data());
  if (!payload.starts_with({expected_prefix.data(), expected_prefix.size()})) return std::nullopt;
  return PayloadHeader{static_cast<uint32_t>(kWriterIndex.read_value(payload)), kSequence.read_value(payload),
                       std::chrono::microseconds(kSendTime.read_value(payload)), checksum};
}

}  // namespace storylog::bench
