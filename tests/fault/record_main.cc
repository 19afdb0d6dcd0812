// Loads a cluster through the public client, and records every call and result for storylog_check.
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "fault/recorder/workload.h"

namespace storylog::fault {
namespace {

struct RecorderOptions {
  std::string endpoint;
  std::string duration = "60s";
  int64_t events_per_second = 2000;
  std::string output_path;
  std::string chronicle = "fault";
  bool is_extended = false;
};

Client connect_or_throw(const std::string& endpoint) {
  Result<Client> client = connect(endpoint, {.connect_timeout = std::chrono::minutes(1)});
  if (!client) throw std::runtime_error(client.error().message);
  return *client;
}

void print_progress(const Workload& workload) {
  const std::vector<int64_t> counts(workload.acknowledged_counts.begin(), workload.acknowledged_counts.end());
  fmt::print("{{\"acknowledged_counts\": {}, \"complete_replay_count\": {}, \"missing_cases\": {}}}\n", counts,
             workload.complete_replay_count.load(), workload.recording.list_missing_cases());
  std::fflush(stdout);
}

// Must precede the creation of threads, which inherit the signal mask.
sigset_t block_stop_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void run_extended_workload(const std::stop_token& stop, Workload& workload, const Client& follow_connection,
                           const Client& idle_connection) {
  constexpr int kIdleFollowCount = 20;
  RecordingClient follow_client(follow_connection, workload.recording);
  RecordingClient idle_client(idle_connection, workload.recording);
  std::deque<std::jthread> threads;
  for (auto* run : {run_bulk_appends, run_quiet_appends, run_deletions, run_id_races, run_stored_retries})
    threads.emplace_back(run, stop, std::ref(workload));
  for (int count = 0; count < kIdleFollowCount; ++count) {
    threads.emplace_back(run_idle_follows, stop, std::ref(workload), std::ref(follow_client));
  }
  threads.emplace_back(run_widenings, stop, std::ref(workload), std::ref(follow_client));
  run_idle_client(stop, workload, idle_client);
}

// Returns after `duration` or SIGTERM, once all calls have ended.
void run_workload(const RecorderOptions& options, Duration duration, Recording& recording) {
  const sigset_t stop_signals = block_stop_signal();
  Workload workload{.recording = recording, .chronicle = options.chronicle};
  for (size_t index = 0; index < kClientCount; ++index)
    workload.clients.emplace_back(connect_or_throw(options.endpoint), recording);
  create_stories(workload);

  std::vector<std::jthread> threads;
  if (options.is_extended) {
    create_quiet_stories(workload);
    workload.widening_time = std::chrono::steady_clock::now() + 60s;
    threads.emplace_back(run_extended_workload, std::ref(workload), connect_or_throw(options.endpoint),
                         connect_or_throw(options.endpoint));
  }
  threads.emplace_back(run_writers, std::ref(workload), options.events_per_second);
  threads.emplace_back(run_short_lived_clients, std::ref(workload), options.endpoint);
  for (auto* run : {run_special_appends, run_replays, run_replays, run_tier_replays, run_follows, run_follows}) {
    threads.emplace_back(run, std::ref(workload));
  }
  constexpr timespec kProgressInterval{.tv_nsec = 250'000'000};
  const auto deadline = std::chrono::steady_clock::now() + duration;
  while (std::chrono::steady_clock::now() < deadline && sigtimedwait(&stop_signals, nullptr, &kProgressInterval) < 0) {
    print_progress(workload);
  }
  for (std::jthread& thread : threads) thread.request_stop();
}

void record_history(const RecorderOptions& options) {
  const Result<Duration> duration = parse_duration(options.duration);
  if (!duration) throw std::runtime_error("--duration: " + duration.error().message);
  Recording recording(options.output_path);
  run_workload(options, *duration, recording);
  // The final reads end now, which must be later than the future timestamps that appends supplied.
  std::this_thread::sleep_for(1s);
  RecordingClient client(connect_or_throw(options.endpoint), recording);
  read_written_stories(client, recording);
  recording.finish_file();
}

}  // namespace
}  // namespace storylog::fault

int main(int argc, char** argv) {
  storylog::fault::RecorderOptions options;
  CLI::App app("Loads a storylog cluster, and records every call and result for storylog_check.");
  app.option_defaults()->always_capture_default();
  app.add_option("--endpoint", options.endpoint, "HOST:PORT[,...] of the coordinators")->required();
  app.add_option("--duration", options.duration, "Duration of the load; SIGTERM ends it early");
  app.add_option("--rate", options.events_per_second, "Events per second")->check(CLI::PositiveNumber);
  app.add_option("--output", options.output_path, "History file to write")->required();
  app.add_option("--chronicle", options.chronicle, "Chronicle that only the recorders of this run use");
  app.add_flag("--extended", options.is_extended,
               "Add id races, window widenings, bulk appends, idle clients and story deletions");
  CLI11_PARSE(app, argc, argv);
  try {
    storylog::fault::record_history(options);
  } catch (const std::exception& error) {
    fmt::print(stderr, "storylog_record: {}\n", error.what());
    return 1;
  }
}
