// The workload options and the execution that `storylog bench` and the peer benchmark share.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "bench/runner.h"
#include "cli/command.h"
#include "core/format.h"

namespace storylog::cli {

struct LoadArguments {
  bench::Workload workload;  // The fields below override some of its fields.
  bench::ProcessOptions process;
  std::string shape = "fleet";
  std::string id_kind = "uuid";
  std::vector<std::string> phases;
  std::optional<uint64_t> writer_count;
  std::optional<uint64_t> batch_size;
  std::optional<uint64_t> pipeline_depth;
  std::optional<std::string> start_time;
  std::optional<std::string> result_path;
  bool prints_timeline = false;
};

// Returns the value that `choices` has for `name`, the argument of `option`.
template <typename T>
Result<T> parse_choice(std::string_view option, const std::string& name, const std::map<std::string, T>& choices) {
  if (choices.contains(name)) return choices.at(name);
  std::string names;
  for (const auto& choice : choices) names += (names.empty() ? "" : ", ") + choice.first;
  return make_error(ErrorCode::kInvalidArgument, "{}={} must be one of {}", option, name, names);
}

// Adds the options that apply to every system under test.
void add_load_options(Command& command, LoadArguments& arguments);

ExitStatus run_load(const LoadArguments& arguments, bench::BenchTarget& target, Output& output);

}  // namespace storylog::cli
