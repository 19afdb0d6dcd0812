#include "cli/bench/report_output.h"

#include "bench/report.h"

namespace storylog::cli {
namespace {

std::string format_figure(const json::value& value) {
  return value.is_string() ? std::string(value.get_string()) : json::serialize(value);
}

void write_timeline(const std::vector<json::object>& rows, Output& output) {
  if (output.is_json() || rows.empty()) {
    for (const json::object& row : rows) output.write_json(row);
    return;
  }
  Table table(1);
  for (const auto& member : rows.front()) table.back().emplace_back(member.key());
  for (const json::object& row : rows) {
    table.emplace_back();
    for (const auto& member : row) table.back().push_back(format_figure(member.value()));
  }
  output.write_table(std::move(table));
}

ExitStatus write_violations(const bench::Measurements& measurements, Output& output) {
  for (const std::string& violation : measurements.violations) {
    output.write_result({{"violation", violation}}, "violation: " + violation);
  }
  return measurements.violation_count == 0 ? ExitStatus::kSuccess : ExitStatus::kError;
}

}  // namespace

void write_figures(const json::object& figures, Output& output) {
  if (output.is_json()) return output.write_json(figures);
  Table table{{"FIGURE", "VALUE"}};
  for (const auto& member : figures) table.push_back({std::string(member.key()), format_figure(member.value())});
  output.write_table(std::move(table));
}

ExitStatus write_run_report(const bench::Workload& workload, bench::Measurements measurements, bool prints_timeline,
                            Output& output) {
  verify_histories(workload, measurements);
  if (prints_timeline) write_timeline(make_timeline(workload, measurements), output);
  for (const json::object& summary : make_phase_summaries(workload, measurements)) write_figures(summary, output);
  const ExitStatus status = write_violations(measurements, output);
  write_figures(make_summary(workload, measurements), output);
  return status;
}

ExitStatus write_process_report(const bench::Measurements& measurements, const std::string& result_path,
                                Output& output) {
  const ExitStatus status = write_violations(measurements, output);
  output.write_result({{"result_file", result_path}},
                      "wrote " + result_path + "; 'storylog bench merge' verifies and summarizes the run");
  return status;
}

}  // namespace storylog::cli
