#include "core/coverage.h"

namespace storylog {
namespace {

std::map<std::string_view, const coverage::Counter*>& get_counters() {
  static std::map<std::string_view, const coverage::Counter*> counters;
  return counters;
}

}  // namespace

coverage::Counter::Counter(std::string_view name) { get_counters().emplace(name, this); }

std::map<std::string, uint64_t> get_coverage_counts() {
  std::map<std::string, uint64_t> counts;
  for (const auto& [name, counter] : get_counters()) counts.emplace(name, counter->count.load());
  return counts;
}

}  // namespace storylog
