#include "cli/bench/load_arguments.h"

#include <sched.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <random>

#include "cli/bench/report_output.h"
#include "core/serialization.h"
#include "core/time_validation.h"

namespace storylog::cli {
namespace {

using bench::IdKind;
using bench::Workload;

struct TrafficShape {
  uint64_t writer_count;
  uint64_t batch_size;
  uint64_t pipelined_batch_count;
};

// Leaves most cores of a large machine to a cluster that may share it.
uint64_t choose_thread_count() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return std::clamp(CPU_COUNT(&cores), 1, 8);
}

Result<bench::Phase> parse_phase(std::string_view text) {
  bench::Phase phase;
  const auto [number_end, error] = std::from_chars(text.begin(), text.end(), phase.start_second);
  const std::string_view suffix(number_end, text.end());
  if (error != std::errc() || suffix.size() < 2 || suffix.front() != ':') {
    return make_error(ErrorCode::kInvalidArgument, "--phase={} must have the form SECOND:NAME", text);
  }
  phase.name = suffix.substr(1);
  return phase;
}

Result<Workload> make_workload(const LoadArguments& arguments) {
  const Result<TrafficShape> shape =
      parse_choice<TrafficShape>("--shape", arguments.shape, {{"fleet", {1000, 1, 1}}, {"bulk", {16, 64, 32}}});
  if (!shape) return shape.error();
  const Result<IdKind> id_kind = parse_choice<IdKind>("--ids", arguments.id_kind,
                                                      {{"generated", IdKind::kGenerated},
                                                       {"tagged", IdKind::kTagged},
                                                       {"untagged", IdKind::kUntagged},
                                                       {"random", IdKind::kRandom},
                                                       {"uuid", IdKind::kUuid},
                                                       {"mixed", IdKind::kMixed}});
  if (!id_kind) return id_kind.error();

  Workload workload = arguments.workload;
  workload.id_kind = *id_kind;
  workload.writer_count = arguments.writer_count.value_or(shape->writer_count);
  workload.batch_size = arguments.batch_size.value_or(shape->batch_size);
  workload.pipeline_depth = arguments.pipeline_depth.value_or(shape->pipelined_batch_count * workload.batch_size);
  workload.seed = std::random_device()();
  for (const std::string& text : arguments.phases) {
    const Result<bench::Phase> phase = parse_phase(text);
    if (!phase) return phase.error();
    workload.phases.push_back(*phase);
  }
  if (arguments.start_time) {
    const Result<Timestamp> start_time = parse_timestamp(*arguments.start_time);
    if (!start_time) return make_error(ErrorCode::kInvalidArgument, "--start-time: {}", start_time.error().message);
    if (const Result<void> valid = validate_timestamp("--start-time", *start_time); !valid) return valid.error();
    workload.start_time = *start_time;
    workload.seed = bench::SplitMix(get_nanoseconds(*start_time)).generate_index(UINT32_MAX);
  }
  if (workload.chronicle.empty()) workload.chronicle = fmt::format("bench-{:08x}", workload.seed);
  if (const Result<void> result = validate_workload(workload); !result) return result.error();
  return workload;
}

Result<void> validate_process_options(const LoadArguments& arguments) {
  const auto& [process_index, thread_count, reader_thread_count, max_pending_mib] = arguments.process;
  const uint64_t process_count = arguments.workload.process_count;
  if (thread_count < 1 || thread_count > 256) {
    return make_error(ErrorCode::kInvalidArgument, "--threads={} must be between 1 and 256", thread_count);
  }
  if (reader_thread_count > 256) {
    return make_error(ErrorCode::kInvalidArgument, "--reader-threads={} must be at most 256", reader_thread_count);
  }
  if (process_index >= process_count) {
    return make_error(ErrorCode::kInvalidArgument, "--process-index={} must be below --process-count={}", process_index,
                      process_count);
  }
  if (process_count > 1 && !arguments.result_path) {
    return make_error(ErrorCode::kInvalidArgument, "--process-count={} requires --result-file", process_count);
  }
  return {};
}

ExitStatus report_write_error(const std::string& path, Output& output) {
  return output.report_error(make_error(ErrorCode::kUnavailable, "cannot write --result-file={}: {}", path,
                                        std::system_category().message(errno)));
}

}  // namespace

void add_load_options(Command& command, LoadArguments& arguments) {
  Workload& workload = arguments.workload;
  arguments.process.thread_count = choose_thread_count();
  command.add_option("--duration", workload.duration, "Measured time");
  command.add_option("--warmup", workload.warmup, "Load before the measured time; verified but not measured");
  command.add_option("--rate", workload.rate, "Events per second over all Zipf stories");
  command.add_flag("--saturate", workload.is_saturating, "Find the peak rate: keep every writer's pipeline full");
  command.add_option("--ramp-rate", workload.ramp.rate,
                     "Change the rate linearly to this value, while the writers move to new stories");
  command.add_option("--ramp-start", workload.ramp.start, "Start of that change, after the warm-up");
  command.add_option("--ramp-duration", workload.ramp.duration, "Length of that change");
  command.add_option("--shape", arguments.shape, "fleet (1000 writers, single events) or bulk (16 writers, 64 events)");
  command.add_option("--writers", arguments.writer_count, "Independent writers; overrides the shape");
  command.add_option("--batch-size", arguments.batch_size, "Events appended at once; overrides the shape");
  command.add_option("--pipeline-depth", arguments.pipeline_depth,
                     "Pending events per writer with --saturate; 1 batch for fleet, 32 for bulk");
  command.add_option("--step-ranks", workload.step_rank_count,
                     "Writers per job, which all append at each of its steps; 0 for independent writers");
  command.add_option("--step-spread", workload.step_spread, "Time within which the writers of a job append");
  command.add_option("--readers", workload.reader_count, "Independent readers, which together follow every story");
  command.add_option("--stories", workload.story_count, "Stories with Zipf-distributed traffic");
  command.add_option("--zipf-exponent", workload.zipf_exponent, "Skew of the stories' rates; 0 is uniform");
  command.add_option("--payload-bytes", workload.payload_bytes, "Mean payload size");
  command.add_flag("--incompressible", workload.is_incompressible, "Send random bytes instead of JSON");
  command.add_option("--threads", arguments.process.thread_count, "Event loops of this process");
  command.add_option("--reader-threads", arguments.process.reader_thread_count,
                     "Additional event loops that run the readers");
  command.add_option("--max-pending-mib", arguments.process.max_pending_mib,
                     "Unacknowledged payload in this process, beyond which events are skipped");
  command.add_flag("--timeline", arguments.prints_timeline, "Also print each second's figures");
}

ExitStatus run_load(const LoadArguments& arguments, bench::BenchTarget& target, Output& output) {
  const Result<Workload> workload = make_workload(arguments);
  const Result<void> validation = workload ? validate_process_options(arguments) : workload.error();
  if (!validation) return output.report_usage_error(validation.error().message);
  std::ofstream result_file;
  if (arguments.result_path) {
    result_file.open(*arguments.result_path, std::ios::binary);
    if (!result_file) return report_write_error(*arguments.result_path, output);
  }

  Result<bench::Measurements> measurements = run_workload(*workload, arguments.process, target);
  if (!measurements) return output.report_error(measurements.error());
  if (arguments.result_path) {
    result_file << serialize_versioned(bench::ProcessResult{*workload, *measurements, arguments.process.process_index});
    if (!result_file.flush()) return report_write_error(*arguments.result_path, output);
  }
  if (workload->process_count > 1) return write_process_report(*measurements, *arguments.result_path, output);
  return write_run_report(*workload, std::move(*measurements), arguments.prints_timeline, output);
}

}  // namespace storylog::cli
