#include "keeper/append/dictionary_builder.h"

#include <zdict.h>

#include "core/units.h"

namespace storylog::keeper {
namespace {

constexpr size_t kMaxTableBytes = kKiB;
constexpr uint32_t kFirstUnreservedId = 32768;
constexpr uint32_t kIdCount = 1U << 30;

}  // namespace

SharedDictionary build_dictionary(std::span<const std::string> samples, uint64_t sequence) {
  std::string content;
  for (const std::string& sample : samples.first(samples.size() / 2)) content.append(sample);
  std::string table_samples;
  std::vector<size_t> sample_sizes;
  for (const std::string& sample : samples.subspan(samples.size() / 2)) {
    table_samples.append(sample);
    sample_sizes.push_back(sample.size());
  }
  std::string bytes(content.size() + kMaxTableBytes, '\0');
  const ZDICT_params_t parameters{.compressionLevel = ZstdDictionary::kCompressionLevel,
                                  .dictID = kFirstUnreservedId + static_cast<uint32_t>(sequence % kIdCount)};
  const size_t size_bytes =
      ZDICT_finalizeDictionary(bytes.data(), bytes.size(), content.data(), content.size(), table_samples.data(),
                               sample_sizes.data(), sample_sizes.size(), parameters);
  if (ZDICT_isError(size_bytes) != 0) return nullptr;
  bytes.resize(size_bytes);
  return std::make_shared<ZstdDictionary>(std::move(bytes));
}

}  // namespace storylog::keeper
