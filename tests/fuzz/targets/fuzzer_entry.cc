// Connects a target to libFuzzer.
#include <filesystem>
#include <fstream>

#include "fuzz/targets/fuzz_target.h"

// Writes the seeds into the corpus directory, if the last argument names one.
extern "C" int LLVMFuzzerInitialize(const int* argument_count, char*** arguments) {
  constexpr uint64_t kSeedCount = 1000;
  const std::filesystem::path corpus_directory = (*arguments)[*argument_count - 1];
  if (!std::filesystem::is_directory(corpus_directory)) return 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    storylog::fuzz::ValueGenerator generator(seed);
    const std::string input = generate_seed(generator);
    const std::filesystem::path path = corpus_directory / fmt::format("seed-{:016x}", storylog::compute_hash64(input));
    std::ofstream(path) << input;
    STORYLOG_CHECK(storylog::fuzz::check_input(input), "the parser rejects {}", path.string());
  }
  return 0;
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size_bytes) {
  storylog::fuzz::check_input({reinterpret_cast<const char*>(data), size_bytes});
  return 0;
}
