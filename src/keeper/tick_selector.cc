#include "keeper/tick_selector.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/bytes.h"
#include "core/coverage.h"
#include "core/hash.h"

#include "core/experiment.h"
namespace storylog::keeper {
namespace {

constexpr Duration kSmoothingTime = 400ms;
constexpr double kUtilizationMargin = 0.08;  // A shorter tick must leave this much below its limit.
// If a shorter tick lasts less than kStableDuration, the prediction was wrong, and the delay of the next try doubles.
constexpr Duration kMinLevelDuration = 500ms;
constexpr Duration kMaxLevelDuration = 32s;
constexpr Duration kStableDuration = 2s;

// See journal/tick-by-utilization.md.
constexpr double kWorkPerRequest = 4;
constexpr double kWorkPerEntry = 60;
constexpr size_t kMinLargeRequestEventCount = 32;

double convert_to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

TickSelector::TickSelector(Duration min_tick) : min_level_duration_(kMinLevelDuration) {
  while (min_level_index_ + 1 < kLevels.size() && kLevels.at(min_level_index_).tick < min_tick) ++min_level_index_;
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

double TickSelector::predict_request_rate(Duration tick) const {
  const double events_per_writer = rates_.events / std::max(writer_count_, 1.0);
  // A request has its first event, and those that follow within a tick.
  const auto predict_size = [&](Duration other) { return 1 + events_per_writer * convert_to_seconds(other); };
  return std::min(rates_.requests * predict_size(get_tick()) / predict_size(tick), rates_.events);
}

double TickSelector::predict_work_ratio(Duration tick) const {
  const auto predict_work = [this](Duration other) {
    return kWorkPerRequest * predict_request_rate(other) + rates_.events + rates_.other_work +
           kWorkPerEntry / convert_to_seconds(get_slot_interval(other));
  };
  return predict_work(tick) / predict_work(get_tick());
}

double TickSelector::compute_elastic_share() const { return std::max(1 - predict_work_ratio(kShortTick), 0.0); }

void TickSelector::change_level(size_t level_index) {
  const bool shortens_tick = level_index < level_index_;
  if (has_shortened_tick_) {
    const bool has_failed = !shortens_tick && level_duration_ < kStableDuration;
    min_level_duration_ = has_failed ? std::min(2 * min_level_duration_, kMaxLevelDuration) : kMinLevelDuration;
  }
  // The averages would otherwise describe the previous tick for a while, and cause a further change.
  const Duration tick = kLevels.at(level_index).tick;
  utilization_ *= predict_work_ratio(tick);
  rates_.requests = predict_request_rate(tick);
  level_index_ = level_index;
  level_duration_ = 0s;
  has_shortened_tick_ = shortens_tick;
}

void TickSelector::update_tick(Duration interval, double utilization) {
  const double weight = std::min(1.0 * interval / kSmoothingTime, 1.0);
  const auto add_sample = [weight](double& average, double sample) { average += weight * (sample - average); };
  for (const auto field : {&Load::requests, &Load::events, &Load::other_work})
    add_sample(rates_.*field, std::exchange(counts_.*field, 0) / convert_to_seconds(interval));
  // Linear counting corrects for the writers that share a bit.
  const auto bit_count = static_cast<double>(writer_hashes_.size());
  add_sample(writer_count_, -bit_count * std::log1p(-static_cast<double>(writer_hashes_.count()) / (bit_count + 1)));
  writer_hashes_.reset();
  add_sample(utilization_, utilization);
  level_duration_ += interval;

  if (get_experiment().tick >= 0) {
    level_index_ = 0;
    while (kLevels.at(level_index_).tick < get_experiment().tick * 1ms) ++level_index_;
    return;
  }
  if (level_index_ + 1 < kLevels.size() && utilization_ > kLevels.at(level_index_).max_utilization) {
    change_level(level_index_ + 1);
    if (get_tick() == kLongTick) STORYLOG_COVER("keeper.long_tick");
  } else if (level_index_ > min_level_index_ && level_duration_ >= min_level_duration_) {
    const Level& lower = kLevels.at(level_index_ - 1);
    if (utilization_ * predict_work_ratio(lower.tick) < lower.max_utilization - kUtilizationMargin)
      change_level(level_index_ - 1);
  }
}

}  // namespace storylog::keeper
