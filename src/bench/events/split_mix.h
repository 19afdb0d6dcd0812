#pragma once

#include <cstdint>

namespace storylog::bench {

// The SplitMix64 generator: about a nanosecond per value, and free to seed.
class SplitMix {
 public:
  explicit SplitMix(uint64_t seed) : state_(seed) {}

  uint64_t generate_bits() {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

  // Returns a value in [0, count). Requires count <= 2^32.
  uint64_t generate_index(uint64_t count) { return (generate_bits() >> 32) * count >> 32; }

  // Returns a value in [0, 1).
  double generate_fraction() { return static_cast<double>(generate_bits() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

// Returns a hash of both values, for use as a seed or a digest term.
inline uint64_t mix_values(uint64_t first, uint64_t second) {
  return SplitMix(SplitMix(first).generate_bits() ^ second).generate_bits();
}

}  // namespace storylog::bench
