// The faults of FaultInjector that leave one node with an outdated list of mergers.
#include "core/coverage.h"
#include "core/logging.h"
#include "simulation/harness/fault_injector.h"

namespace storylog::simulation {
namespace {

constexpr size_t kMaxMergerCount = 6;
// An attempt of a drain has ended by then.
constexpr Duration kCancellationDelay = 6s;
constexpr Duration kMaxCutDuration = 60s;
static_assert(kMaxCutDuration + kCancellationDelay <= FaultInjector::kMaxFaultDuration);

std::vector<Host*> list_hosts(std::deque<Host>& hosts, NodeRole role) {
  std::vector<Host*> selected;
  for (Host& host : hosts) {
    if (host.role == role) selected.push_back(&host);
  }
  return selected;
}

}  // namespace

void FaultInjector::cut_node_from_metadata(Host& /*host*/, Duration /*duration*/) {
  if (std::exchange(has_cut_node_from_metadata_, true)) return;
  const NodeRole role =
      scenario_.coordinator_count > 1 && random_.draw_bool(0.7) ? NodeRole::kCoordinator : NodeRole::kMerger;
  std::vector<Host*> candidates = list_hosts(hosts_, role);
  const Host* node = random_.draw_element(candidates);
  const Duration duration = random_.draw_duration({5s, random_.draw_choice<Duration>({20s, 20s, kMaxCutDuration})});
  STORYLOG_COVER("fault.node_cut_from_metadata");
  STORYLOG_LOG(kInfo, "cutting {} from etcd for {}", node->get_name(), duration);
  network_.cut_link(node->get_name(), SimulatedMetadata::kMachineName);
  schedule_healing(duration, [this, node] { network_.heal_link(node->get_name(), SimulatedMetadata::kMachineName); });
  change_mergers(duration);
  if (role != NodeRole::kCoordinator) return;
  // The mergers then prefer the outdated coordinator.
  schedule_healing(random_.draw_duration({duration / 3, duration}), [this, candidates, node] {
    for (Host* coordinator : candidates) {
      if (coordinator != node) pause_process(*coordinator, 3s);
    }
  });
}

// Adds two mergers, or drains two, of which one may be drained again directly after a cancellation.
void FaultInjector::change_mergers(Duration duration) {
  std::vector<Host*> mergers = list_hosts(hosts_, NodeRole::kMerger);
  const bool adds_mergers = mergers.size() + 2 <= kMaxMergerCount && random_.draw_bool(mergers.size() < 3 ? 1 : 0.3);
  for (int count = 0; count < 2; ++count) {
    const Duration delay = random_.draw_duration({0ms, duration / 3});
    if (adds_mergers) {
      schedule_healing(delay, [this] {
        if (!operator_.get_metadata_loss().is_recovering()) operator_.add_merger();
      });
      continue;
    }
    const Host& merger = *random_.draw_element(mergers);
    const auto schedule_change = [&](Duration change_delay, NodeChange change) {
      schedule_healing(change_delay, [this, &merger, change] { operator_.change_drain(merger, change); });
    };
    schedule_change(delay, NodeChange::kDrain);
    if (random_.draw_bool(0.3)) {
      const Duration cancellation_time = random_.draw_duration({delay, duration - 1s});
      schedule_change(cancellation_time, NodeChange::kCancelDrain);
      schedule_change(cancellation_time + random_.draw_duration({0ms, 1s}), NodeChange::kDrain);
    }
    schedule_healing(duration + kCancellationDelay, [this, &merger] { operator_.cancel_drain(merger); });
  }
}

}  // namespace storylog::simulation
