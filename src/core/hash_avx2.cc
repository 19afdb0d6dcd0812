// Compiled with -mavx2, because Debian's static xxHash has no run-time dispatch.
#ifdef __x86_64__

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <cstdint>
#include <string_view>

namespace storylog {

uint64_t compute_hash64_with_avx2(std::string_view bytes, uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

}  // namespace storylog

#endif
