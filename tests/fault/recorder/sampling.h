#pragma once

#include <cmath>
#include <cstdint>
#include <mutex>
#include <optional>
#include <random>
#include <vector>

#include "storylog/timestamp.h"

namespace storylog::fault {

// Returns a uniform integer in [0, bound).
inline int64_t draw_below(int64_t bound) {
  thread_local std::mt19937_64 generator{std::random_device{}()};
  return std::uniform_int_distribution<int64_t>(0, bound - 1)(generator);
}

inline bool draw_one_in(int64_t count) { return draw_below(count) == 0; }

// Returns a duration whose logarithm is uniform.
inline Duration draw_duration(Duration minimum, Duration maximum) {
  const double ratio = static_cast<double>(maximum.count()) / minimum.count();
  return std::chrono::duration_cast<Duration>(minimum * std::pow(ratio, draw_below(1'000'000) / 1e6));
}

// A bounded, thread-safe sample that holds both recent and old values: a value replaces one in level N with
// probability 2^-(N+1), so each level keeps its values twice as long as the one before.
template <typename Value>
class Sample {
 public:
  void add_value(Value value) {
    size_t level = 0;
    while (level + 1 < kLevelCount && draw_one_in(2)) ++level;
    const size_t index = level * kLevelSize + draw_below(kLevelSize);
    const std::lock_guard lock(mutex_);
    (index < values_.size() ? values_[index] : values_.emplace_back()) = std::move(value);
  }

  std::optional<Value> draw_value() const {
    const std::lock_guard lock(mutex_);
    if (values_.empty()) return std::nullopt;
    return values_[draw_below(values_.size())];
  }

 private:
  static constexpr size_t kLevelCount = 12;
  static constexpr size_t kLevelSize = 128;

  mutable std::mutex mutex_;
  std::vector<Value> values_;
};

}  // namespace storylog::fault
