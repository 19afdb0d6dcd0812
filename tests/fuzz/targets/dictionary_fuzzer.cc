// A dictionary, and a batch that was compressed with it.
#include "core/compressed_batch.h"
#include "core/event_record.h"
#include "fuzz/targets/fuzz_target.h"
#include "keeper/append/dictionary_builder.h"

namespace storylog::fuzz {

// The input is the dictionary's size, the dictionary and the batch.
std::string generate_seed(ValueGenerator& generator) {
  std::vector<std::string> samples(20);
  for (std::string& sample : samples)
    append_event_record(sample, {kUnstamped, "id", "kind", "run", generator.draw_bytes(50)});
  const SharedDictionary dictionary = keeper::build_dictionary(samples, 0);
  if (!dictionary) return {};
  const std::string_view bytes = dictionary->get_bytes().view();
  return std::string(view_bytes(static_cast<uint16_t>(bytes.size()))).append(bytes) +
         compress_batch(samples.front() + samples.back(), dictionary.get());
}

bool check_input(std::string_view input) {
  constexpr size_t kMaxRecordBytes = 100'000;
  if (input.size() < sizeof(uint16_t)) return false;
  const ZstdDictionary dictionary{std::string(input.substr(sizeof(uint16_t), load_value<uint16_t>(input.data())))};
  input.remove_prefix(sizeof(uint16_t) + dictionary.get_bytes().size());
  const auto batch = decompress_batch(SharedBytes(std::string(input)), kMaxRecordBytes, &dictionary);
  if (!batch || dictionary.get_compression_tables() == nullptr || dictionary.get_decompression_tables() == nullptr)
    return false;
  const SharedBytes compressed(compress_batch(batch->records.view(), &dictionary));
  STORYLOG_CHECK(decompress_batch(compressed, kMaxRecordBytes, &dictionary)->records.view() == batch->records.view());
  return true;
}

}  // namespace storylog::fuzz
