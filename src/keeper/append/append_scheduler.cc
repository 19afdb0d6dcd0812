#include "keeper/append/append_scheduler.h"

#include <algorithm>

#include "core/coverage.h"
#include "core/names.h"
#include "core/resource_share.h"

namespace storylog::keeper {
namespace {

// About half a millisecond. Writers wait for their replies, so a short slice moves an overload out of the sockets and
// into the stories' queues, where low-rate stories can overtake it.
constexpr size_t kCostPerIteration = 256 * kKiB;
constexpr size_t kLowRateBudgetFactor = 16;
constexpr Duration kOverloadDelay = 80ms;  // Below the delay at which writers stop adding to a queue.
constexpr size_t kCreditPerRound = 32 * kKiB;
constexpr size_t kBypassCostPerInterval = 32 * kKiB;
constexpr size_t kChronicleBypassCostPerInterval = 512 * kKiB;
constexpr Duration kBypassInterval = 50ms;
constexpr Duration kChronicleRetention = 1s;
constexpr double kSaturatedUtilization = 0.85;
constexpr Duration kBacklogPollInterval = 500us;

}  // namespace

AppendScheduler::AppendScheduler(Runtime& runtime, const KeeperOptions& options)
    : runtime_(runtime),
      options_(options),
      budget_(runtime, kCostPerIteration, [this] { serve_flows(); }),
      backlog_limit_(options) {}

void AppendScheduler::start_interval(MonotonicTime now) {
  const Duration total_busy_time = runtime_.get_busy_time();
  const Duration busy_time = total_busy_time - std::exchange(busy_time_at_interval_start_, total_busy_time);
  const Duration elapsed_time = now - std::exchange(interval_start_, now);
  const auto is_low_rate = [](const auto& entry) { return entry.second <= kBypassCostPerInterval; };
  const auto has_standing_queue = [now](const auto& entry) { return entry.second.get_delay(now) > kOverloadDelay / 2; };
  const bool delays_low_rate_stories = std::ranges::any_of(flows_, has_standing_queue) &&
                                       (chronicles_.size() > 1 || std::ranges::any_of(interval_costs_, is_low_rate));
  const bool is_loop_saturated = 1.0 * busy_time / elapsed_time >= kSaturatedUtilization;
  commit_delay_.finish_interval(!flows_.empty());
  TRACE("limitkib", 0, flows_.empty() ? -1 : 4096.0 - backlog_limit_.get_size_bytes() / 1024, "less; busy={:.2f}", 1.0 * busy_time / elapsed_time);
  backlog_limit_.adjust_limit((get_variant() != 2 && is_loop_saturated && delays_low_rate_stories) ||
                              (commit_delay_.is_delayed() && chronicles_.size() > 1));
  interval_costs_.clear();
  std::erase_if(chronicles_, [now](const auto& entry) {
    return entry.second.service_order.empty() && now - entry.second.submit_time > kChronicleRetention;
  });
  for (auto& [name, chronicle] : chronicles_) {
    chronicle.served_cost -= chronicle.served_cost / 4;
    chronicle.low_rate_cost = 0;
  }
  max_served_cost_ -= max_served_cost_ / 4;
}

bool AppendScheduler::has_capacity(const AppendSink& sink) const {
  return budget_.is_available() && sink.get_backlog_bytes() < backlog_limit_.get_size_bytes();
}

AppendScheduler::Chronicle& AppendScheduler::get_chronicle(std::string_view name) {
  const auto chronicle = chronicles_.find(name);
  return chronicle != chronicles_.end() ? chronicle->second : chronicles_[std::string(name)];
}

bool AppendScheduler::try_bypass_queues(const AppendSink& sink, Chronicle& chronicle, StoryId story, size_t cost) {
  bool is_low_rate = (interval_costs_[story] += cost) <= kBypassCostPerInterval;
  // A flood over many stories consists of low-rate ones, so their total is limited if it delays another chronicle.
  if (is_low_rate && chronicles_.size() > 1) {
    is_low_rate = (chronicle.low_rate_cost += cost) <= kChronicleBypassCostPerInterval &&
                  sink.get_backlog_bytes() < 2 * backlog_limit_.get_size_bytes();
  }
  const bool is_below_share = chronicle.service_order.empty() && chronicle.served_cost + cost <= max_served_cost_;
  // Busy stories keep both limits exhausted, so these calls may exceed them.
  return (is_low_rate || is_below_share) && budget_.is_available(kLowRateBudgetFactor) &&
         sink.get_backlog_bytes() < 2 * options_.commit_backlog_bytes;
}

bool AppendScheduler::has_queue_space(const Chronicle& chronicle, size_t flow_cost, size_t call_cost) const {
  if (exceeds_chronicle_share(chronicle.queued_cost, options_.append_queue_bytes - queued_cost_)) return false;
  // The second half of the memory is reserved for stories that use less than their share of the first.
  const size_t shared_bytes = options_.append_queue_bytes / 2;
  const bool exceeds_share = flow_cost + call_cost > shared_bytes / (chronicle.service_order.size() + 1);
  return queued_cost_ + call_cost <= (exceeds_share ? shared_bytes : options_.append_queue_bytes);
}

Admission AppendScheduler::submit_call(AppendSink& sink, const StoryDescriptor& story, AppendCall& call) {
  const MonotonicTime now = runtime_.get_monotonic_time();
  if (now - interval_start_ >= kBypassInterval) start_interval(now);
  const bool can_process = flows_.empty() && has_capacity(sink);
  // Only coordinators append to registries, and they bound their pending operations.
  if ((can_process && !commit_delay_.is_delayed()) || is_registry_path(story.path)) {
    process_call(sink, std::move(call));
    return Admission::kAccepted;
  }

  const size_t cost = call.get_cost();
  Chronicle& chronicle = get_chronicle(get_chronicle_name(story.path));
  chronicle.submit_time = now;
  const FlowMap::key_type key(sink.get_partition(), story.id);
  auto flow = flows_.find(key);
  const bool is_new = flow == flows_.end();
  if (can_process || (try_bypass_queues(sink, chronicle, story.id, cost) && is_new)) {
    charge_chronicle(chronicle, cost);
    process_call(sink, std::move(call));
    return Admission::kAccepted;
  }

  const Duration queue_delay = is_new ? 0ms : flow->second.get_delay(now);
  if (queue_delay > options_.max_queue_delay ||
      !has_queue_space(chronicle, is_new ? 0 : flow->second.queued_cost, cost)) {
    STORYLOG_COVER("keeper.append_shed");
    return Admission::kShed;
  }
  if (is_new) {
    if (flows_.empty() && budget_.is_available()) budget_.schedule_renewal(kBacklogPollInterval);
    flow = flows_.emplace(key, Flow{.sink = &sink}).first;
    chronicle.service_order.push_back(flow);
  }
  flow->second.calls.push_back({std::move(call), now});
  flow->second.queued_cost += cost;
  chronicle.queued_cost += cost;
  queued_cost_ += cost;
  return queue_delay > kOverloadDelay ? Admission::kDelayed : Admission::kAccepted;
}

void AppendScheduler::process_call(AppendSink& sink, AppendCall call) {
  budget_.consume_cost(call.get_cost());
  sink.process_append(std::move(call));
}

void AppendScheduler::charge_chronicle(Chronicle& chronicle, size_t cost) {
  chronicle.served_cost += cost;
  max_served_cost_ = std::max(max_served_cost_, chronicle.served_cost);
}

void AppendScheduler::serve_flow(Chronicle& chronicle, Flow& flow) {
  if (flow.credit < flow.calls.front().call.get_cost()) flow.credit += kCreditPerRound;
  while (!flow.calls.empty() && flow.calls.front().call.get_cost() <= flow.credit) {
    AppendCall call = std::move(flow.calls.front().call);
    flow.calls.pop_front();
    const size_t cost = call.get_cost();
    flow.credit -= cost;
    flow.queued_cost -= cost;
    chronicle.queued_cost -= cost;
    queued_cost_ -= cost;
    charge_chronicle(chronicle, cost);
    process_call(*flow.sink, std::move(call));
  }
}

bool AppendScheduler::serve_next_flow(Chronicle& chronicle) {
  // Flows whose partition is backlogged keep their turn.
  const auto next = std::ranges::find_if(chronicle.service_order,
                                         [this](FlowMap::iterator flow) { return has_capacity(*flow->second.sink); });
  if (next == chronicle.service_order.end()) return false;
  const auto flow = *next;
  chronicle.service_order.erase(next);
  serve_flow(chronicle, flow->second);
  if (flow->second.calls.empty()) {
    flows_.erase(flow);
  } else {
    chronicle.service_order.push_back(flow);
  }
  return true;
}

void AppendScheduler::serve_flows() {
  std::multimap<size_t, Chronicle*> waiting_chronicles;  // By served cost.
  for (auto& [name, chronicle] : chronicles_) {
    if (!chronicle.service_order.empty()) waiting_chronicles.emplace(chronicle.served_cost, &chronicle);
  }
  while (!waiting_chronicles.empty() && budget_.is_available()) {
    auto entry = waiting_chronicles.extract(waiting_chronicles.begin());
    if (!serve_next_flow(*entry.mapped())) continue;
    entry.key() = entry.mapped()->served_cost;
    waiting_chronicles.insert(std::move(entry));
  }
  if (!flows_.empty() && budget_.is_available()) budget_.schedule_renewal(kBacklogPollInterval);
}

std::vector<AppendCall> AppendScheduler::take_calls(PartitionId partition) {
  const auto is_taken = [&](FlowMap::iterator flow) { return flow->first.first == partition; };
  for (auto& [name, chronicle] : chronicles_) {
    for (const auto flow : chronicle.service_order) {
      if (is_taken(flow)) chronicle.queued_cost -= flow->second.queued_cost;
    }
    std::erase_if(chronicle.service_order, is_taken);
  }
  std::vector<AppendCall> calls;
  auto flow = flows_.lower_bound({partition, StoryId()});
  for (; flow != flows_.end() && flow->first.first == partition; flow = flows_.erase(flow)) {
    queued_cost_ -= flow->second.queued_cost;
    for (QueuedCall& queued_call : flow->second.calls) calls.push_back(std::move(queued_call.call));
  }
  return calls;
}

}  // namespace storylog::keeper
