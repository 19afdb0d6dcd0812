#pragma once

#include <cstdint>
#include <iterator>
#include <random>

#include "storylog/timestamp.h"

namespace storylog {

struct DurationRange {
  Duration min{};
  Duration max{};
};

// The only source of randomness in a simulation. All ranges are inclusive.
class SeededRandom {
 public:
  explicit SeededRandom(uint64_t seed) : engine_(seed) {}

  uint64_t draw_integer(uint64_t min, uint64_t max) { return std::uniform_int_distribution(min, max)(engine_); }
  double draw_real(double min, double max) { return std::uniform_real_distribution(min, max)(engine_); }
  bool draw_bool(double probability = 0.5) { return probability > 0 && draw_real(0, 1) < probability; }

  Duration draw_duration(DurationRange range) {
    return Duration(std::uniform_int_distribution(range.min.count(), range.max.count())(engine_));
  }

  // Requires a non-empty container.
  template <typename Container>
  auto& draw_element(Container& container) {
    return *std::next(std::begin(container), draw_integer(0, std::size(container) - 1));
  }

  template <typename T>
  T draw_choice(std::initializer_list<T> choices) {
    return draw_element(choices);
  }

 private:
  std::mt19937_64 engine_;
};

}  // namespace storylog
