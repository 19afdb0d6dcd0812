#include "bench/cluster/probe.h"

namespace storylog::bench {

void open_story(Session& session, const std::string& path, Callback<void> callback) {
  session.resolve_story({.path = path, .creates_if_missing = true}, 10s,
                        [callback = std::move(callback)](const Result<StoryLayout>& layout) {
                          callback(layout ? Result<void>() : layout.error());
                        });
}

void Probe::replay_story(const std::string& path, const ReplayOptions& options,
                         std::function<void(const ReplayOutcome*)> on_done) {
  const auto replay = replays_.emplace(replays_.end());
  const auto handle_outcome = [this, replay, path, on_done = std::move(on_done)](const Result<ReplayOutcome>& outcome) {
    replays_.erase(replay);
    if (outcome) return on_done(&*outcome);
    if (outcome.error().code == ErrorCode::kDataLoss) {
      context_.measurements.add_violation(fmt::format("story={}: replay failed: {}", path, outcome.error()));
    } else {
      context_.count_error("replay", get_error_name(outcome.error().code));
    }
    on_done(nullptr);
  };
  *replay = std::make_unique<VerifiedReplay>(session_, std::vector{path}, options, handle_outcome);
}

void Probe::check_digest(const std::string& path, const ReplayOutcome& outcome, const EventDigest& expected) {
  if (outcome.digest == expected) return;
  context_.measurements.add_violation(
      fmt::format("story={}: the complete range [{}, {}) has an unexpected digest: read_count={} expected_count={}",
                  path, outcome.verdict.start, outcome.verdict.end, outcome.digest.event_count, expected.event_count));
}

}  // namespace storylog::bench
