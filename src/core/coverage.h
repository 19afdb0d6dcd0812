// Counts executions of rare branches, so that the simulation can report which of them it reached.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>

namespace storylog {

// Returns the count of every coverage point that is linked into the program, by name. Thread-safe.
std::map<std::string, uint64_t> get_coverage_counts();

namespace coverage {

template <size_t Size>
struct Name {
  constexpr Name(const char (&literal)[Size]) { std::copy_n(literal, Size, text.begin()); }  // NOLINT
  std::array<char, Size> text{};
};

// Registers itself during static initialization.
struct Counter {
  explicit Counter(std::string_view name);
  std::atomic<uint64_t> count = 0;
};

template <Name PointName>
inline Counter counter{PointName.text.data()};

}  // namespace coverage
}  // namespace storylog

// Usage: STORYLOG_COVER("wal.torn_tail"); Costs one relaxed atomic increment, so keep it off per-event paths.
#define STORYLOG_COVER(name) \
  static_cast<void>(::storylog::coverage::counter<name>.count.fetch_add(1, std::memory_order_relaxed))
