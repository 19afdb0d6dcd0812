#pragma once

#include <vector>

#include "bench/measurements.h"
#include "json/json.h"

namespace storylog::bench {

// Reports have integer figures, which read the same in JSON and as text.
inline int64_t count_microseconds(Duration duration) { return duration / 1us; }
// Returns zero if `duration` is zero.
int64_t compute_rate_per_second(uint64_t count, Duration duration);

// The fields are listed in docs/internals/benchmarks.md. Those of a latency without samples are omitted.
json::object make_summary(const Workload& workload, const Measurements& measurements);
// Consecutive phases named GROUP/PART are followed by a summary of their group.
std::vector<json::object> make_phase_summaries(const Workload& workload, const Measurements& measurements);
std::vector<json::object> make_timeline(const Workload& workload, const Measurements& measurements);

}  // namespace storylog::bench
