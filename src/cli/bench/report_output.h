#pragma once

#include <string>

#include "bench/measurements.h"
#include "cli/output.h"

namespace storylog::cli {

// Writes one JSON line, or a table of names and values.
void write_figures(const json::object& figures, Output& output);

// Verifies the histories of a whole run, and writes its summary last. A violation gives ExitStatus::kError.
ExitStatus write_run_report(const bench::Workload& workload, bench::Measurements measurements, bool prints_timeline,
                            Output& output);

// Reports the violations that one of several processes found by itself.
ExitStatus write_process_report(const bench::Measurements& measurements, const std::string& result_path,
                                Output& output);

}  // namespace storylog::cli
