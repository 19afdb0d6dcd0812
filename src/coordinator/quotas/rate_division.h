#pragma once

#include <algorithm>
#include <numeric>
#include <vector>

namespace storylog {

// Divides `rate` with max-min fairness, and then what remains of it evenly. The parts add up to `rate`.
inline std::vector<double> divide_rate(double rate, std::vector<double> demands) {
  std::vector<size_t> order(demands.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](size_t index) { return demands[index]; });
  size_t remaining_count = demands.size();
  for (const size_t index : order) {
    demands[index] = std::min(demands[index], rate / static_cast<double>(remaining_count--));
    rate -= demands[index];
  }
  for (double& part : demands) part += rate / static_cast<double>(demands.size());
  return demands;
}

}  // namespace storylog
