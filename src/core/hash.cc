#include "core/hash.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace storylog {

#ifdef __x86_64__
uint64_t compute_hash64_with_avx2(std::string_view bytes, uint64_t seed);
#endif

uint64_t compute_hash64(std::string_view bytes, uint64_t seed) {
#ifdef __x86_64__
  if (bytes.size() > XXH3_MIDSIZE_MAX && __builtin_cpu_supports("avx2")) return compute_hash64_with_avx2(bytes, seed);
#endif
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

Hash128 compute_hash128(std::string_view bytes) {
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.high64, hash.low64};
}

}  // namespace storylog
