#include "keeper/tick_selector.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/bytes.h"
#include "core/coverage.h"
#include "core/hash.h"

namespace storylog::keeper {
namespace {

// journal/tick-by-utilization.md has the measurements behind these values.
constexpr Duration kSmoothingTime = 400ms;
constexpr double kMaxIdleWorkRate = 500;
constexpr double kLowerLevelMargin = 0.1;
// The shortest slots gain little if a commit takes longer, and their syncs delay the other users of the disk.
constexpr Duration kMaxFastCommitLatency = 3ms;
// If a lower level lasts less than kStableDuration, the prediction was wrong, and the delay of the next try doubles.
constexpr Duration kMinLevelDuration = 500ms;
constexpr Duration kMaxLevelDuration = 32s;
constexpr Duration kStableDuration = 2s;
// Work is rising if it grows by this factor in two consecutive intervals. One such interval follows every stall.
constexpr double kMinRisingWorkFactor = 1.1;
constexpr double kMaxExtrapolationFactor = 1.5;

constexpr Duration kUnalignedLongTick = kLongTick - 1ms;  // See compute_send_delay.

constexpr double kWorkPerRequest = 1.5;
constexpr double kWorkPerEntry = 60;
constexpr double kWorkPerRegisteredId = 0.25;
constexpr size_t kMinLargeRequestEventCount = 32;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

TickSelector::TickSelector(Duration min_writer_tick)
    : may_be_idle_(min_writer_tick == 0ns), min_level_duration_(kMinLevelDuration) {
  while (min_level_index_ + 1 < kLevels.size() && kLevels.at(min_level_index_).writer_tick < min_writer_tick)
    ++min_level_index_;
  level_index_ = min_level_index_;
}

void TickSelector::count_append(WriterId writer, size_t event_count) {
  if (event_count >= kMinLargeRequestEventCount) {
    counts_.other_work += kWorkPerRequest + static_cast<double>(event_count);
    return;
  }
  ++counts_.requests;
  counts_.events += static_cast<double>(event_count);
  writer_hashes_.set(compute_hash64(view_bytes(writer)) % writer_hashes_.size());
}

void TickSelector::count_registration(size_t id_count) {
  counts_.other_work += kWorkPerRequest + kWorkPerRegisteredId * static_cast<double>(id_count);
}

void TickSelector::count_commit(Duration latency) {
  overload_detector_.count_commit(latency);
  ++counts_.commits;
  // The limit keeps one stall from deciding the mean.
  counts_.commit_seconds += convert_to_seconds(std::clamp(latency, 0ns, 2 * kMaxFastCommitLatency));
}

// Writers that send together save a small machine's network much CPU time, but only queue at a busy event loop.
bool TickSelector::is_long_tick_unaligned() const {
  return level_index_ == kLongTickLevelIndex && min_level_index_ < level_index_ && loop_bottleneck_share_ > 0.5;
}

Duration TickSelector::get_tick() const {
  if (is_idle_) return 0ns;
  // Unaligned requests wait up to a whole slot interval, and an event loop spends little of its time on entries.
  return is_long_tick_unaligned() && !overload_detector_.has_slow_commits() ? kShortTick : get_level().entry_tick;
}

// An event of a split story waits for two commits and for all shards anyway, and each of its requests costs more.
Duration TickSelector::get_writer_tick(bool is_story_split) const {
  constexpr double kMinBatchedWriterRate = 80;  // From here, kShortTick saves almost half of the requests.
  if (is_idle_) return 0ns;
  if (is_long_tick_unaligned()) return kUnalignedLongTick;
  const bool saves_requests = is_story_split && compute_writer_rate() >= kMinBatchedWriterRate;
  return std::max(get_level().writer_tick, saves_requests ? kShortTick : 0ns);
}

double TickSelector::predict_request_rate(const Level& level) const {
  // A request has its first event, and those that follow within a tick.
  const auto predict_size = [this](const Level& other) {
    return 1 + compute_writer_rate() * convert_to_seconds(other.writer_tick);
  };
  return std::min(rates_.requests * predict_size(get_level()) / predict_size(level), rates_.events);
}

double TickSelector::predict_work_ratio(const Level& level) const {
  const auto predict_work = [this](const Level& other) {
    return kWorkPerRequest * predict_request_rate(other) + rates_.events + rates_.other_work +
           kWorkPerEntry / convert_to_seconds(get_slot_interval(other.entry_tick));
  };
  return predict_work(level) / predict_work(get_level());
}

// A factor above 1 at kLongTick would show all keepers of a busy cluster as saturated, and leave the balancer no
// destination. An overloaded keeper must not become one.
double TickSelector::compute_load_factor() const {
  if (level_index_ > std::max(kLongTickLevelIndex, min_level_index_))
    return predict_work_ratio(kLevels[kLongTickLevelIndex]);
  return is_idle_ || level_index_ >= kShortTickLevelIndex ? 1 : predict_work_ratio(kLevels[kShortTickLevelIndex]);
}

bool TickSelector::is_level_sufficient(size_t level_index, double margin) const {
  if (level_index == kLongTickLevelIndex) return !overload_detector_.is_overloaded();
  const Level& level = kLevels.at(level_index);
  const double max_commit_seconds = (1 - margin) * convert_to_seconds(kMaxFastCommitLatency) * rates_.commits;
  return utilization_ * predict_work_ratio(level) <= (1 - margin) * level.max_utilization &&
         (level_index > 0 || rates_.commit_seconds <= max_commit_seconds);
}

double TickSelector::update_work_trend(Duration interval) {
  const double work_rate =
      (kWorkPerRequest * counts_.requests + counts_.events + counts_.other_work) / convert_to_seconds(interval);
  const double factor = work_rate / std::max(std::exchange(work_rate_, work_rate), 1.0);
  const double lower_factor = std::min(factor, std::exchange(work_factor_, factor));
  // The measured utilization lags by one interval, and the next update comes after another.
  return lower_factor < kMinRisingWorkFactor ? 1 : std::min(factor * factor, kMaxExtrapolationFactor);
}

void TickSelector::update_averages(Duration interval, double utilization) {
  const double rise_factor = update_work_trend(interval);
  const double expected_utilization = utilization * rise_factor;
  const bool exceeds_limit = expected_utilization > get_level().max_utilization;
  // A backlog would grow while the averages follow an overload, so its samples replace them.
  const bool is_overloaded = exceeds_limit && (has_exceeded_limit_ || rise_factor > 1);
  has_exceeded_limit_ = exceeds_limit;
  const double weight = is_overloaded ? 1 : std::min(1.0 * interval / kSmoothingTime, 1.0);
  const auto add_sample = [weight](double& average, double sample) { average += weight * (sample - average); };
  for (const auto field : {&Load::requests, &Load::events, &Load::other_work, &Load::commits, &Load::commit_seconds})
    add_sample(rates_.*field, std::exchange(counts_.*field, 0) / convert_to_seconds(interval));
  // Linear counting corrects for the writers that share a bit.
  const auto bit_count = static_cast<double>(writer_hashes_.size());
  add_sample(writer_count_, -bit_count * std::log1p(-static_cast<double>(writer_hashes_.count()) / (bit_count + 1)));
  writer_hashes_.reset();
  add_sample(utilization_, is_overloaded ? expected_utilization : utilization);
}

void TickSelector::change_level(size_t level_index) {
  const bool lowers_level = level_index < level_index_;
  if (has_lowered_level_) {
    const bool has_failed = !lowers_level && level_duration_ < kStableDuration;
    min_level_duration_ = has_failed ? std::min(2 * min_level_duration_, kMaxLevelDuration) : kMinLevelDuration;
  }
  // The averages would otherwise describe the previous level for a while, and cause a further change.
  utilization_ *= predict_work_ratio(kLevels.at(level_index));
  rates_.requests = predict_request_rate(kLevels.at(level_index));
  level_index_ = level_index;
  level_duration_ = 0s;
  has_lowered_level_ = lowers_level;
  has_exceeded_limit_ = false;
}

void TickSelector::update_tick(Duration interval, double utilization, bool is_loop_bottleneck,
                               double machine_saturation) {
  loop_bottleneck_share_ += ((is_loop_bottleneck ? 1 : 0) - loop_bottleneck_share_) / 8;
  update_averages(interval, utilization);
  overload_detector_.finish_interval(interval, is_loop_bottleneck ? 0 : machine_saturation, rates_.events);
  level_duration_ += interval;
  while (level_index_ + 1 < kLevels.size() && !is_level_sufficient(level_index_, 0)) change_level(level_index_ + 1);
  if (level_index_ > min_level_index_ && level_duration_ >= min_level_duration_ &&
      is_level_sufficient(level_index_ - 1, kLowerLevelMargin)) {
    change_level(level_index_ - 1);
  }
  is_idle_ = may_be_idle_ && level_index_ < kShortTickLevelIndex &&
             rates_.events + rates_.other_work < kMaxIdleWorkRate * (is_idle_ ? 1 : 0.5);
  if (get_tick() == kLongTick) STORYLOG_COVER("keeper.long_tick");
}

}  // namespace storylog::keeper
