#include "bench/cluster/probes.h"

#include "bench/arrival_process.h"
#include "bench/cluster/claim_agent.h"
#include "bench/cluster/probe.h"
#include "client/write/story_writer.h"

namespace storylog::bench {
namespace {

// Creates idle stories, and measures how long a replay of one up to now takes to complete.
class IdleStoryProbe final : public Probe {
 public:
  IdleStoryProbe(ThreadContext& context, const std::vector<Address>& coordinators, const ThreadAssignment& assignment)
      : Probe(context, coordinators) {
    for (const uint32_t index : assignment.list_indexes(context.workload.idle_story_count)) {
      paths_.push_back(context.workload.get_story_path(context.workload.get_idle_story_index(index)));
    }
  }

  void prepare_run(Callback<void> callback) override {
    run_operations(
        context_.runtime, paths_.size(), kPreparationConcurrency,
        [this](size_t index, Callback<void> on_opened) { open_story(session_, paths_[index], std::move(on_opened)); },
        std::move(callback));
  }

  void start_run() override {
    constexpr double kTotalReplaysPerSecond = 20;
    if (paths_.empty()) return;
    const double share = static_cast<double>(paths_.size()) / context_.workload.idle_story_count;
    arrivals_.emplace(context_, kTotalReplaysPerSecond, RateRamp(), share,
                      [this](Duration due_time) { replay_random_story(due_time); });
  }

 private:
  void replay_random_story(Duration due_time) {
    const std::string& path = paths_[context_.random.generate_index(paths_.size())];
    replay_story(path, {.start = Now{-1s}}, [this, &path, due_time](const ReplayOutcome* outcome) {
      if (outcome == nullptr) return;
      check_digest(path, *outcome, {});
      context_.record_latency(&Measurements::idle_replay_latency, due_time);
    });
  }

  std::vector<std::string> paths_;
  std::optional<ArrivalProcess> arrivals_;
};

// Creates stories by appending one event to each, and reads that event back.
class StoryCreationProbe final : public Probe {
 public:
  StoryCreationProbe(ThreadContext& context, const std::vector<Address>& coordinators, double share)
      : Probe(context, coordinators), share_(share) {}

  void start_run() override {
    arrivals_.emplace(context_, context_.workload.story_creation_rate, RateRamp(), share_,
                      [this](Duration due_time) { create_story(due_time); });
  }

  bool is_finished() override { return arrivals_->is_finished() && writers_.empty() && Probe::is_finished(); }

 private:
  void create_story(Duration due_time) {
    const uint64_t name = context_.random.generate_bits();
    const std::string path = fmt::format("{}/new-{:016x}", context_.workload.chronicle, name);
    const GeneratedEvent generated = context_.generator.generate_event(static_cast<uint32_t>(name), {});
    const auto writer = writers_.emplace(writers_.end(), session_, path,
                                         StoryWriterOptions{.timeout = context_.workload.append_timeout});
    writer->append_event(generated.event, [=, this, checksum = generated.checksum](const AppendResult& result) {
      context_.runtime.post_task([this, writer] { writers_.erase(writer); });
      if (!result) return context_.count_error("first_append", get_error_name(result.error().code));
      context_.record_latency(&Measurements::first_append_latency, due_time);
      EventDigest expected;
      expected.add_event(result->timestamp, result->operation_id, checksum);
      replay_story(path, {}, [this, path, expected](const ReplayOutcome* outcome) {
        if (outcome != nullptr) check_digest(path, *outcome, expected);
        session_.invalidate_story(path);
      });
    });
  }

  const double share_;
  std::list<StoryWriter> writers_;
  std::optional<ArrivalProcess> arrivals_;
};

// Remembers the digests of a few complete ranges, and keeps replaying them while they move through the tiers.
class RepeatedReplayProbe final : public Probe {
 public:
  using Probe::Probe;

  void start_run() override { schedule_replay(context_.get_delay_until(context_.run.load_start + kRangeDuration)); }

 private:
  static constexpr Duration kRangeDuration = 250ms;
  static constexpr Duration kReplayInterval = 20ms;
  static constexpr size_t kMaxRangeCount = 64;

  struct KnownRange {
    std::string path;
    ReplayOutcome outcome;
  };

  void schedule_replay(Duration delay) {
    session_.schedule_task(delay, [this] {
      if (context_.get_time() >= context_.run.get_load_end()) return;
      ranges_.empty() || context_.random.generate_index(8) == 0 ? replay_new_range() : replay_known_range();
    });
  }

  void replay_new_range() {
    const Workload& workload = context_.workload;
    const bool is_hot = workload.has_hot_story() && context_.random.generate_index(2) == 0;
    uint32_t story_index = context_.run.story_distribution.get_story_index(context_.random.generate_fraction());
    if (workload.has_campaign() && context_.get_time() > context_.run.get_measurement_start() + workload.ramp.start) {
      story_index = workload.get_campaign_story_index(story_index);
    }
    const std::string path = workload.get_story_path(is_hot ? workload.get_hot_story_index() : story_index);
    session_.resolve_story({.path = path}, 10s, [this, path](const Result<StoryLayout>& layout) {
      const bool awaits_first_append = !layout && layout.error().code == ErrorCode::kNotFound;
      awaits_first_append ? schedule_replay(kReplayInterval) : replay_recent_range(path);
    });
  }

  void replay_recent_range(const std::string& path) {
    replay_story(path, {.start = Now{-kRangeDuration}}, [this, path](const ReplayOutcome* outcome) {
      if (outcome != nullptr) remember_range({path, *outcome});
      schedule_replay(kReplayInterval);
    });
  }

  // Reservoir sampling keeps ranges of every age.
  void remember_range(KnownRange range) {
    const size_t index = context_.random.generate_index(++seen_range_count_);
    if (ranges_.size() < kMaxRangeCount) {
      ranges_.push_back(std::move(range));
    } else if (index < kMaxRangeCount) {
      ranges_[index] = std::move(range);
    }
  }

  void replay_known_range() {
    const KnownRange& range = ranges_[context_.random.generate_index(ranges_.size())];
    const bool is_filtered = context_.random.generate_index(4) == 0;
    const ReplayOptions options{.start = range.outcome.verdict.start,
                                .end = range.outcome.verdict.end,
                                .filter = is_filtered ? make_rare_kind_filter() : EventFilter(),
                                .page_bytes = uint32_t{16 * kKiB} << context_.random.generate_index(7)};
    replay_story(range.path, options, [this, &range, is_filtered](const ReplayOutcome* outcome) {
      if (outcome != nullptr) {
        check_digest(range.path, *outcome, is_filtered ? range.outcome.rare_digest : range.outcome.digest);
        ++context_.measurements.repeated_replay_count;
      }
      schedule_replay(kReplayInterval);
    });
  }

  std::vector<KnownRange> ranges_;
  size_t seen_range_count_ = 0;
};

// An agent that starts without connections or cached layouts, and replays the story that it steers from its start.
class RestartingAgentProbe final : public Probe {
 public:
  RestartingAgentProbe(ThreadContext& context, const std::vector<Address>& coordinators, uint32_t agent_index)
      : Probe(context, coordinators),
        path_(context.workload.get_story_path(agent_index % context.workload.story_count)) {}

  void start_run() override {
    const Duration restart_time = context_.run.get_measurement_start() + context_.workload.agent_restart_time;
    session_.schedule_task(context_.get_delay_until(restart_time), [this, restart_time] {
      replay_story(path_, {}, [this, restart_time](const ReplayOutcome* outcome) {
        if (outcome != nullptr) context_.record_latency(&Measurements::catch_up_latency, restart_time);
      });
    });
  }

 private:
  const std::string path_;
};

}  // namespace

ActivityList create_cluster_probes(ThreadContext& context, const std::vector<Address>& coordinators,
                                   const ThreadAssignment& assignment) {
  ActivityList probes(assignment.list_indexes(context.workload.replayer_count).size());
  for (auto& probe : probes) probe = std::make_unique<RepeatedReplayProbe>(context, coordinators);
  for (const uint32_t agent_index : assignment.list_indexes(context.workload.restarting_agent_count))
    probes.push_back(std::make_unique<RestartingAgentProbe>(context, coordinators, agent_index));
  for (const uint32_t agent_index : assignment.list_indexes(context.workload.claim_agent_count))
    probes.push_back(std::make_unique<ClaimAgent>(context, coordinators, agent_index));
  probes.push_back(std::make_unique<IdleStoryProbe>(context, coordinators, assignment));
  probes.push_back(std::make_unique<StoryCreationProbe>(context, coordinators, assignment.get_share()));
  return probes;
}

}  // namespace storylog::bench
