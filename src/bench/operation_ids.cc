#include "bench/operation_ids.h"

#include <array>
#include <iterator>

#include "bench/events/split_mix.h"
#include "core/format.h"

namespace storylog::bench {
namespace {

// Writes a version 4 UUID.
void write_uuid(std::array<uint64_t, 2> random_bits, std::string& buffer) {
  constexpr std::string_view kTemplate = "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx";
  char* characters = buffer.assign(kTemplate).data();
  size_t digit_count = 0;
#pragma GCC unroll 36
  for (size_t index = 0; index < kTemplate.size(); ++index) {
    if (kTemplate[index] != 'x' && kTemplate[index] != 'y') continue;
    uint64_t& bits = random_bits[digit_count++ % 2];
    characters[index] = kTemplate[index] == 'x' ? "0123456789abcdef"[bits & 15] : "89ab"[bits & 3];
    bits >>= 4;
  }
}

}  // namespace

std::optional<std::string_view> make_operation_id(const Workload& workload, const PayloadHeader& header,
                                                  std::string_view run_id, std::string& buffer) {
  IdKind kind = workload.id_kind;
  if (kind == IdKind::kMixed) kind = static_cast<IdKind>(header.writer_index % static_cast<uint32_t>(IdKind::kRandom));
  if (kind == IdKind::kGenerated) return std::nullopt;
  // The seed keeps ids distinct when runs share a chronicle.
  const auto compute_bits = [&](uint64_t seed) {
    return mix_values(mix_values(seed, header.writer_index), header.sequence);
  };
  if (kind == IdKind::kUuid) {
    write_uuid({compute_bits(workload.seed), compute_bits(~workload.seed)}, buffer);
    return buffer;
  }
  buffer = run_id;
  if (kind == IdKind::kTagged) buffer.insert(0, "{").append("}");
  fmt::format_to(std::back_inserter(buffer), "/{:x}/{}", workload.seed, header.sequence);
  if (kind == IdKind::kRandom) fmt::format_to(std::back_inserter(buffer), "/{:x}", compute_bits(workload.seed));
  return buffer;
}

}  // namespace storylog::bench
