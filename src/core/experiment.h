// Temporary switches for the comparisons in journal/keeper-speed.md.
#pragma once

#include <cstdlib>

namespace storylog {

// Returns the integer in the environment variable `name`, or zero.
inline int get_experiment_value(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? 0 : std::atoi(text);
}

}  // namespace storylog
