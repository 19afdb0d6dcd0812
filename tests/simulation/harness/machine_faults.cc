// The faults of FaultInjector that strike all nodes of a failure domain at once: a machine, or a zone.
#include "core/coverage.h"
#include "core/logging.h"
#include "simulation/harness/fault_injector.h"

namespace storylog::simulation {

std::vector<Host*> FaultInjector::list_machine_hosts(const Host& host) const {
  std::vector<Host*> hosts;
  for (Host& peer : hosts_) {
    if (peer.get_failure_domain() == host.get_failure_domain()) hosts.push_back(&peer);
  }
  return hosts;
}

void FaultInjector::kill_machine(Host& host, Duration duration) {
  for (Host* peer : list_machine_hosts(host)) kill_process(*peer, duration);
}

void FaultInjector::pause_machine(Host& host, Duration duration) {
  for (Host* peer : list_machine_hosts(host)) pause_process(*peer, duration);
}

// The nodes start at different times, so some are registered with the new boot id and others with the old one.
void FaultInjector::cut_machine_power(Host& host, Duration duration) {
  for (Host* peer : list_machine_hosts(host)) {
    cut_power(*peer, random_.draw_duration({duration / 2, duration}));
    ++peer->boot_count;
  }
}

// The machine's nodes still reach each other, and half of the time etcd, so they could commit by themselves.
void FaultInjector::isolate_machine(Host& host, Duration duration) {
  std::vector<std::string> remote_names;
  if (random_.draw_bool()) remote_names.emplace_back(SimulatedMetadata::kMachineName);
  for (const Host& peer : hosts_) {
    if (peer.role && peer.get_failure_domain() != host.get_failure_domain()) remote_names.push_back(peer.get_name());
  }
  for (const Host* peer : list_machine_hosts(host)) {
    for (const std::string& remote_name : remote_names) {
      network_.cut_link(peer->get_name(), remote_name);
      network_.cut_link(remote_name, peer->get_name());
      schedule_healing(duration, [this, name = peer->get_name(), remote_name] {
        network_.heal_link(name, remote_name);
        network_.heal_link(remote_name, name);
      });
    }
  }
}

bool FaultInjector::may_damage_machine(const Host& host) const {
  return std::ranges::all_of(list_machine_hosts(host), [this](const Host* peer) { return may_damage_disk(*peer); });
}

void FaultInjector::wipe_machine(Host& host, Duration duration) {
  if (!may_damage_machine(host)) return;
  host.zone.empty() ? STORYLOG_COVER("fault.empty_machine") : STORYLOG_COVER("fault.empty_zone");
  cut_machine_power(host, duration);
  for (Host* peer : list_machine_hosts(host)) {
    peer->disk_damage = std::max(peer->disk_damage, DiskDamage::kReplaced);
    peer->machine.get_disk().wipe();
  }
}

// While the machine is isolated, only its own disks could receive new entries. The rollback then discards them.
void FaultInjector::roll_back_machine(Host& host, Duration duration) {
  if (scenario_.exceeds_fault_model) return;  // Nothing can detect that all remaining copies were rolled back.
  std::vector<std::pair<Host*, DiskImage>> old_disks;
  for (Host* peer : list_machine_hosts(host)) old_disks.emplace_back(peer, peer->machine.get_disk().take_snapshot());
  if (random_.draw_bool()) isolate_machine(host, duration);
  schedule_healing(duration, [this, &host, old_disks = std::move(old_disks)] {
    if (!may_damage_machine(host)) return;
    STORYLOG_COVER("fault.old_machine");
    STORYLOG_LOG(kInfo, "rolling back the disks of {}", host.get_failure_domain());
    cut_machine_power(host, random_.draw_duration({0ms, 1s}));
    for (const auto& [peer, old_disk] : old_disks) {
      peer->disk_damage = std::max(peer->disk_damage, DiskDamage::kReplaced);
      peer->machine.get_disk().restore_snapshot(old_disk);
    }
  });
}

}  // namespace storylog::simulation
