// Simulates a range of seeds, each in a child process, so that a failed check or a hang affects one seed only.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>

#include <atomic>
#include <fstream>
#include <set>
#include <span>

#include "core/coverage.h"
#include "core/logging.h"
#include "simulation/harness/large_cluster.h"

namespace storylog::simulation {
namespace {

#ifdef __has_feature
#if __has_feature(address_sanitizer)
#define STORYLOG_SANITIZER_SLOWDOWN 10
#endif
#endif
#ifndef STORYLOG_SANITIZER_SLOWDOWN
#define STORYLOG_SANITIZER_SLOWDOWN 1
#endif

// Detects a hang. The limit allows a seed the same work in every build.
constexpr rlimit kSeedCpuSeconds = {rlim_t{120} * STORYLOG_SANITIZER_SLOWDOWN, RLIM_INFINITY};
constexpr size_t kMaxPrintedViolationCount = 3;

// For each coverage point, in the order of their names, the number of seeds that reached it.
using SharedCounts = std::span<std::atomic<uint64_t>>;

SharedCounts allocate_shared_counts() {
  const size_t point_count = get_coverage_counts().size();
  void* memory =
      mmap(nullptr, point_count * sizeof(uint64_t), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  STORYLOG_CHECK(memory != MAP_FAILED);
  return {static_cast<std::atomic<uint64_t>*>(memory), point_count};
}

// Returns the exit status.
int print_violations(uint64_t seed, std::vector<std::string> violations) {
  violations.resize(std::min(violations.size(), kMaxPrintedViolationCount));
  for (const std::string& violation : violations) fmt::print(stderr, "seed={} {}\n", seed, violation);
  return violations.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

int simulate_seed(uint64_t seed, SharedCounts counts) {
  setrlimit(RLIMIT_CPU, &kSeedCpuSeconds);
  const SimulationReport report = run_simulation(seed);
  size_t point_index = 0;
  for (const auto& [name, count] : get_coverage_counts()) counts[point_index++] += count > 0 ? 1 : 0;
  return print_violations(seed, report.violations);
}

// Returns the number of seeds that failed.
uint64_t simulate_seeds(const char* program, uint64_t first_seed, uint64_t end_seed, size_t job_count,
                        SharedCounts counts) {
  uint64_t failure_count = 0;
  std::map<pid_t, uint64_t> running_seeds;
  for (uint64_t seed = first_seed; seed < end_seed || !running_seeds.empty();) {
    if (seed < end_seed && running_seeds.size() < job_count) {
      const pid_t child = fork();
      STORYLOG_CHECK(child >= 0);
      if (child == 0) _exit(simulate_seed(seed, counts));
      running_seeds[child] = seed++;
      continue;
    }
    int status = 0;
    const pid_t child = wait(&status);
    if (WIFSIGNALED(status))
      fmt::print(stderr, "seed={} crash: {}\n", running_seeds[child], sigdescr_np(WTERMSIG(status)));
    if (status != 0) {
      ++failure_count;
      fmt::print(stderr, "reproduce on this commit with: STORYLOG_SIMULATOR_LOG=info {} --seed {}\n", program,
                 running_seeds[child]);
    }
    running_seeds.erase(child);
  }
  return failure_count;
}

std::vector<std::string> list_unreached_points(SharedCounts counts, const std::set<std::string>& tested_points) {
  std::vector<std::string> points;
  size_t point_index = 0;
  for (const auto& [name, count] : get_coverage_counts()) {
    if (counts[point_index++] == 0 && !tested_points.contains(name)) points.push_back(name);
  }
  return points;
}

// Simulates seeds until they have reached every point that the file does not list. Returns the exit status.
int require_coverage(const char* program, const std::string& path, uint64_t first_seed, uint64_t end_seed,
                     size_t job_count) {
  constexpr uint64_t kBatchSeedCount = 100;
  std::ifstream file(path);
  const std::set<std::string> tested_points(std::istream_iterator<std::string>(file), {});
  const SharedCounts counts = allocate_shared_counts();
  uint64_t seed = first_seed;
  for (; seed < end_seed && !list_unreached_points(counts, tested_points).empty(); seed += kBatchSeedCount) {
    if (simulate_seeds(program, seed, std::min(seed + kBatchSeedCount, end_seed), job_count, counts) > 0)
      return EXIT_FAILURE;
  }
  const std::vector<std::string> points = list_unreached_points(counts, tested_points);
  for (const std::string& point : points) fmt::print(stderr, "no test and no seed reached {}\n", point);
  fmt::print("{} of {} coverage points are unreached after {} seeds\n", points.size(), counts.size(),
             std::min(seed, end_seed) - first_seed);
  return points.empty() ? EXIT_SUCCESS : EXIT_FAILURE;
}

int run_program(int argc, char** argv) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  size_t job_count = 1;
  size_t node_count = 0;
  size_t active_story_count = 0;
  std::string coverage_path;
  CLI::App app(
      "Simulates a storylog cluster under faults. Set STORYLOG_SIMULATOR_LOG=info or debug to print its logs.");
  app.add_option("--seed", first_seed, "First seed")->capture_default_str();
  app.add_option("--count", seed_count, "Number of consecutive seeds")->capture_default_str();
  app.add_option("--jobs", job_count, "Number of seeds simulated at once")->check(CLI::PositiveNumber);
  app.add_option("--nodes", node_count, "Instead of random faults, measure the control traffic of this many nodes")
      ->check(CLI::Range(20, 10'000));
  app.add_option("--active-stories", active_story_count, "Further stories that receive events")->needs("--nodes");
  app.add_option(
         "--require-coverage", coverage_path,
         "Stop once every coverage point is reached or is listed in this file; fail if --count seeds do not suffice")
      ->check(CLI::ExistingFile);
  CLI11_PARSE(app, argc, argv);
  if (!coverage_path.empty())
    return require_coverage(argv[0], coverage_path, first_seed, first_seed + seed_count, job_count);
  if (node_count > 0)
    return print_violations(first_seed, run_large_cluster(first_seed, node_count, active_story_count).violations);

  const SharedCounts counts = allocate_shared_counts();
  const uint64_t failure_count = simulate_seeds(argv[0], first_seed, first_seed + seed_count, job_count, counts);
  size_t point_index = 0;
  for (const auto& [name, count] : get_coverage_counts()) fmt::print("{:>12} {}\n", counts[point_index++].load(), name);
  fmt::print("{} of {} seeds failed\n", failure_count, seed_count);
  return failure_count == 0 ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace storylog::simulation

int main(int argc, char** argv) { return storylog::simulation::run_program(argc, argv); }
