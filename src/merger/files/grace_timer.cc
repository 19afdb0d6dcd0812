#include "merger/files/grace_timer.h"

#include "core/format.h"

namespace storylog {
namespace {

constexpr int kProbesPerGracePeriod = 24;
constexpr Duration kMaxCountedProbeDuration = 1s;

}  // namespace

GraceTimer::GraceTimer(Runtime& runtime, Archive& archive, Duration grace_period)
    : runtime_(runtime),
      archive_(archive),
      probe_interval_(std::clamp<Duration>(grace_period / kProbesPerGracePeriod, 50ms, 5s)),
      timer_(runtime.create_timer()) {}

void GraceTimer::schedule_task(Duration duration, Task task) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (tasks_.empty()) {
    last_probe_time_ = now;
    timer_->start(probe_interval_, [this] { probe_archive(); });
  }
  // The next probe also counts the time before this call.
  const Duration earlier_time = std::min(now - last_probe_time_, probe_interval_ + kMaxCountedProbeDuration);
  tasks_.emplace(counted_time_ + earlier_time + duration, std::move(task));
}

// The keys differ, so that the probes reach each of several buckets.
void GraceTimer::probe_archive() {
  const auto read_absent_object = [key = fmt::format("probes/absent-{}", ++probe_count_)](ObjectStore& store) {
    const Result<std::string> content = store.read_object(key, 0, 1);
    return content || content.error().code == ErrorCode::kNotFound ? Result<void>() : content.error();
  };
  archive_.run_maintenance_job<void>(read_absent_object,
                                     [this](const Result<void>& answer) { finish_probe(answer.has_value()); });
}

void GraceTimer::finish_probe(bool has_answered) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  const Duration elapsed_time = now - std::exchange(last_probe_time_, now);
  if (std::exchange(has_last_probe_answered_, has_answered) && has_answered)
    counted_time_ += std::min(elapsed_time, probe_interval_ + kMaxCountedProbeDuration);
  while (has_answered && !tasks_.empty() && tasks_.begin()->first <= counted_time_)
    runtime_.post_task(std::move(tasks_.extract(tasks_.begin()).mapped()));
  if (!tasks_.empty()) timer_->start(probe_interval_, [this] { probe_archive(); });
}

}  // namespace storylog
