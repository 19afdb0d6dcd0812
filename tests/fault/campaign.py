"""Injects random faults into local clusters under recorded load, and checks the histories.

Each round uses a new cluster whose size and settings are random, and deletes it if it passes. The first round that
fails ends the campaign and keeps its histories and logs. Round N uses the seed SEED + N. With an odd seed, the nodes
share machines that fail together. With a multiple of 4, they are in three zones that do.
"""

import argparse
import contextlib
import json
import random
import shutil
import tempfile
import time
from pathlib import Path

from fault.agents import load as agents
from fault.fault_cluster import run_fault_cluster
from fault.file_damage import LOG_END_DAMAGES, flip_bit, list_data_files, list_log_ends, truncate_file
from fault.mechanism_counter import MechanismCounter
from fault.network import PrivateNetwork, can_filter_packets
from fault.noisy_chronicle import keep_flooded, keep_memory_held
from fault.reader_faults import (
    keep_connections_idle,
    keep_http_reads_stalled,
    replay_recent_range,
    replay_without_leader_link,
)
from fault.recorded_load import run_checked_load
from fault.rolling_upgrade import RollingUpgrade
from support.cluster import reserve_ports
from support.minio import MinioServer

SETTING_CHOICES = {
    "stories.retention": ["0s", "6h"],  # No round lasts that long, so the checker requires every event.
    "tiers.merge_after": ["50ms", "200ms", "1s", "5s"],
    "tiers.archive_after": ["1s", "3s", "8s"],
    "tiers.permanent_pack_bytes": ["1KiB", "1MiB", "32MiB"],
    "tiers.repair_after": ["2s", "30s"],
    "tiers.scrub_interval": ["5s", "1h"],
    "merger.read_slice_bytes": ["16KiB", "1MiB"],
    "keeper.memory_bytes": ["160MiB", "2688MiB"],
    "keeper.snapshot_interval": ["500ms", "10s"],
    "balancer.replace_after": ["3s", "45s"],
}
# These are drawn by another generator, so that earlier seeds keep their faults.
ID_EVICTION_CHOICES = ["1s", "8s", "3d"]


def print_step(*words):
    print(time.strftime("%H:%M:%S", time.gmtime()), *words, flush=True)


class RandomFaults:
    """Stays within the fault model: one domain's damaged disks are repaired before the next ones are damaged."""

    def __init__(self, generator, load, network):
        self.generator = generator
        self.load = load
        self.cluster = load.cluster
        self.network = network
        self.keepers = self.cluster.list_node_names("keeper")
        self.storage_nodes = self.keepers + self.cluster.list_node_names("merger")
        self.servers = self.storage_nodes + self.cluster.list_node_names("coordinator")
        self.has_shared_domains = self.cluster.machines or self.cluster.list_zone_nodes("zone-0")

    def inject_fault(self, selected_names):
        """`selected_names` limits the choice to the methods with those names, unless it is empty."""
        weights = {
            self.overlap_faults: 10,
            self.degrade_node: 3,
            self.degrade_links: 3 if self.network else 0,
            self.overload_chronicle: 2,
            self.break_reader_link: 1 if self.network else 0,
            self.read_without_servers: 1,
            self.overload_http_port: 1,
            self.damage_disk: 3,
            self.damage_log_end: 2,
            self.fail_machine: 4 if self.has_shared_domains else 0,
            self.replace_machine_disks: 2 if self.has_shared_domains else 0,
            self.reshard_stories: 3,
            self.fail_id_owner: 5,
            self.fail_id_holders: 3,
            self.lose_recent_uploads: 2,
            self.step_clock: 2,
            self.restart_with_wrong_clocks: 2,
            self.restart_gracefully: 1,
            self.fail_all_nodes: 1,
            self.destroy_etcd: 1,
        }
        if selected_names:
            weights = {getattr(self, name): weights[getattr(self, name)] for name in selected_names}
        self.generator.choices(list(weights), list(weights.values()))[0]()
        self.sleep_randomly()

    def sleep_randomly(self):
        time.sleep(0.02 * 200 ** self.generator.random())  # From 20 ms to 4 s.

    def list_faults(self, name):
        faults = [self.cluster.keep_killed, self.cluster.keep_paused]
        if name in self.storage_nodes:
            faults += [self.cluster.keep_fsync_stalled, self.cluster.keep_powered_off]
            faults += [self.cluster.keep_disk_full, self.cluster.keep_disk_slow]
        return faults

    def overlap_faults(self):
        """Makes up to three nodes, the network and the archive fail, and ends the faults in a random order."""
        names = self.generator.sample(self.cluster.list_node_names(), self.generator.randint(1, 3))
        faults = [(self.generator.choice(self.list_faults(name)), name) for name in names]
        if self.generator.random() < 0.15:
            faults.append((self.cluster.keep_archive_unmounted,))
        with contextlib.ExitStack() as all_faults:
            stacks = {fault: all_faults.enter_context(contextlib.ExitStack()) for fault in faults}
            for (keep_fault, *arguments), stack in stacks.items():
                if self.generator.random() < 0.3:
                    self.reshard_stories()
                print_step(keep_fault.__name__, *arguments)
                stack.enter_context(keep_fault(*arguments))
                self.sleep_randomly()
            if self.generator.random() < 0.4 and self.network:
                self.cut_network()
            self.generator.shuffle(faults)
            # A restart waits for etcd, so the faults of etcd end first.
            for fault in sorted(faults, key=lambda fault: fault[-1] in self.servers):
                print_step("end", fault[0].__name__, *fault[1:])
                stacks[fault].close()

    def cut_network(self):
        source, destination = self.generator.sample(self.keepers, 2)
        keep_fault, argument = self.generator.choice(
            [
                (self.network.keep_isolated, source),
                (self.network.keep_replies_dropped, source),
                (self.network.keep_link_slow, source),
                (self.network.keep_requests_dropped, (source, destination)),
            ]
        )
        print_step(keep_fault.__name__, argument)
        with keep_fault(argument):
            time.sleep(self.generator.uniform(0.1, 4))

    def degrade_node(self):
        """Lasts until the cluster has adapted. Another node may then fail, so that the degraded one is needed."""
        name, other_name = self.generator.sample(self.storage_nodes, 2)
        faults = [self.cluster.keep_disk_full, self.cluster.keep_disk_slow, self.cluster.keep_fsync_stalled]
        faults += [self.network.keep_link_slow] if self.network and name in self.keepers else []
        keep_fault = self.generator.choice(faults)
        print_step(keep_fault.__name__, name)
        with keep_fault(name):
            time.sleep(self.generator.uniform(2, 8))
            if self.generator.random() < 0.5:
                keep_other_fault = self.generator.choice(self.list_faults(other_name))
                print_step(keep_other_fault.__name__, other_name)
                with keep_other_fault(other_name):
                    self.sleep_randomly()

    def degrade_links(self):
        """Slows the links of all keepers and mergers, or makes one keeper hard to reach. A node may fail meanwhile."""
        name, other_name = self.generator.choice(self.keepers), self.generator.choice(self.storage_nodes)
        keep_fault, *arguments = self.generator.choice(
            [
                (self.network.keep_servers_slow, 20),
                (self.network.keep_servers_slow, 200),
                (self.network.keep_one_way_packets_lost, name, "dport"),
                (self.network.keep_one_way_packets_lost, name, "sport"),
                (self.network.keep_new_connections_dropped, name),
                (self.network.keep_large_packets_dropped, name, self.generator.choice([1400, 4000])),
            ]
        )
        print_step(keep_fault.__name__, *arguments)
        with keep_fault(*arguments):
            time.sleep(self.generator.uniform(2, 8))
            if self.generator.random() < 0.5:
                print_step("keep_paused", other_name)
                with self.cluster.keep_paused(other_name):
                    self.sleep_randomly()

    def overload_chronicle(self):
        """Another chronicle floods the cluster or holds the keepers' memory. A node may fail meanwhile."""
        keep_fault, *arguments = self.generator.choice(
            [(keep_memory_held, 2), (keep_flooded, 1), (keep_flooded, 900), (keep_flooded, 10, 5000)]
        )
        self.cluster.wait_until_healthy()
        print_step(keep_fault.__name__, *arguments)
        with keep_fault(self.cluster, *arguments):
            self.load.wait_for_progress()
            if self.generator.random() < 0.5:
                name = self.generator.choice(self.storage_nodes)
                keep_other_fault = self.generator.choice(self.list_faults(name))
                print_step(keep_other_fault.__name__, name)
                with keep_other_fault(name):
                    self.sleep_randomly()

    def break_reader_link(self):
        self.cluster.wait_until_healthy()
        print_step("replay_without_leader_link")
        replay_without_leader_link(self.cluster, self.network)

    def read_without_servers(self):
        keep_fault = self.generator.choice([self.cluster.keep_killed, self.cluster.keep_paused])
        roles = self.generator.sample(["merger", "coordinator"], self.generator.randint(1, 2))
        self.cluster.wait_until_healthy()
        print_step("replay_recent_range", keep_fault.__name__, *roles)
        replay_recent_range(self.cluster, keep_fault, roles, duration_seconds=self.generator.uniform(1, 15))

    def overload_http_port(self):
        name = self.generator.choice(["coordinator-0", self.generator.choice(self.servers)])
        self.cluster.wait_until_healthy()
        print_step("keep_http_reads_stalled, keep_connections_idle", name)
        with keep_http_reads_stalled(self.cluster), keep_connections_idle(self.cluster, name):
            self.load.wait_for_progress()

    def fail_id_owner(self):
        """Makes the leader of a story's first shard fail, during or after a split or join."""
        story = f"fault/shared-{self.generator.randrange(3)}"
        name = self.cluster.wait_for_leader(story)
        network_faults = [self.network.keep_isolated, self.network.keep_replies_dropped] if self.network else []
        keep_fault = self.generator.choice(self.list_faults(name) + network_faults)
        self.reshard_story(story)
        self.sleep_randomly()
        print_step(keep_fault.__name__, name, "(id owner)")
        with keep_fault(name):
            self.sleep_randomly()
            if self.generator.random() < 0.5:
                self.reshard_story(story)

    def fail_id_holders(self):
        mergers = self.cluster.list_node_names("merger")
        if self.generator.random() < 0.5:
            return self.damage_disk(mergers)
        names = self.generator.sample(mergers, self.generator.randint(1, 2))
        keep_fault = self.generator.choice(self.list_faults(names[0]))
        print_step(keep_fault.__name__, *names)
        with keep_fault(*names):
            self.fail_id_owner()  # A new leader has no filters, and so looks up every id.

    def damage_disk(self, candidate_names=None):
        name = self.generator.choice(candidate_names or self.storage_nodes)
        damage = self.generator.choice(["wipe", "restore", "flip_bit", "truncate"])
        file_fraction, offset_fraction = self.generator.random(), self.generator.random()
        self.cluster.wait_until_healthy()
        print_step(damage, name)
        if damage == "restore":
            self.cluster.save_disks(name)
            self.sleep_randomly()
        with self.cluster.keep_killed(name):
            if damage == "wipe":
                self.cluster.wipe_node(name)
            elif damage == "restore":
                self.cluster.restore_disks(name)
            elif paths := list_data_files(self.cluster.get_data_directory(name)):
                path = paths[int(len(paths) * file_fraction)]
                print_step(damage, path, offset_fraction)
                (flip_bit if damage == "flip_bit" else truncate_file)(path, offset_fraction)
        self.load.wait_for_recovery()

    def damage_log_end(self):
        """Kills all keepers at once, so that none can vouch for the log of the damaged one."""
        name, damage = self.generator.choice(self.keepers), self.generator.choice(LOG_END_DAMAGES)
        file_age, removed_fraction = self.generator.choice([1, 1, 2, 3]), self.generator.random() ** 4
        self.cluster.wait_until_healthy()
        with self.cluster.keep_killed(*self.keepers):
            path, end_offset = list_log_ends(self.cluster.get_data_directory(name))[-file_age:][0]
            print_step(damage.__name__, path, removed_fraction)
            damage(path, int(end_offset * (1 - removed_fraction)))
        self.load.wait_for_recovery()

    def choose_machine_nodes(self):
        return self.cluster.list_machine_nodes(self.generator.choice(self.keepers))

    def keep_machine_isolated(self, *names):
        return self.network.keep_machine_isolated(names) if self.network else contextlib.nullcontext()

    def fail_machine(self):
        names = self.choose_machine_nodes()
        faults = [self.cluster.keep_killed, self.cluster.keep_paused, self.cluster.keep_powered_off]
        keep_fault = self.generator.choice([*faults, self.keep_machine_isolated])
        print_step(keep_fault.__name__, *names)
        with keep_fault(*names):
            time.sleep(self.generator.uniform(0.1, 6))

    def replace_machine_disks(self):
        """Until it fails, the machine is isolated, so that only its own disks could receive new entries."""
        names = self.choose_machine_nodes()
        is_rollback = self.generator.random() < 0.5
        self.cluster.wait_until_healthy()
        print_step("restore" if is_rollback else "wipe", *names)
        if is_rollback:
            self.cluster.save_disks(*names)
        with self.keep_machine_isolated(*names):
            self.sleep_randomly()
            with self.cluster.keep_killed(*names):
                for name in names:
                    (self.cluster.restore_disks if is_rollback else self.cluster.wipe_node)(name)
        self.load.wait_for_recovery()

    def lose_recent_uploads(self):
        print_step("lose_recent_uploads", len(self.cluster.lose_recent_uploads(self.generator)))
        if self.generator.random() < 0.5:
            self.overlap_faults()

    def reshard_stories(self):
        """Only starts the changes, so that they race the next fault."""
        for prefix in ["fault/quiet", "fault/shared"]:
            self.reshard_story(f"{prefix}-{self.generator.randrange(3)}")

    def reshard_story(self, story):
        shard_count = self.generator.choice([1, 2, 3, 8, 20])
        print_step("reshard", story, shard_count)
        self.cluster.start_change("story", "reshard", story, f"--shards={shard_count}")

    def step_clock(self):
        name = self.generator.choice(self.servers)
        offset_seconds = self.generator.choice([-1, 1]) * self.generator.choice([0, 0.01, 1, 8 * 3600])
        print_step("set_clock_offset", name, offset_seconds)
        self.cluster.set_clock_offset(name, offset_seconds)

    def restart_with_wrong_clocks(self):
        offset_seconds = self.generator.choice([-8, 8, 30]) * 24 * 3600
        if self.generator.random() < 0.5:
            name = self.generator.choice(self.cluster.list_node_names("coordinator"))
            print_step("restart_alone_with_clock_offset", name, offset_seconds)
            return self.cluster.restart_alone_with_clock_offset([name], offset_seconds)
        for cluster_offset_seconds in [offset_seconds, 0][: self.generator.randint(1, 2)]:
            print_step("restart_servers_with_clock_offset", cluster_offset_seconds)
            self.cluster.restart_servers_with_clock_offset(cluster_offset_seconds)
            self.sleep_randomly()

    def restart_gracefully(self):
        name = self.generator.choice(self.servers)
        print_step("restart_node", name)
        self.cluster.restart_node(name)

    def fail_all_nodes(self):
        print_step("keep_powered_off all nodes")
        etcd_members = self.cluster.list_node_names("etcd")
        with self.cluster.keep_powered_off(*self.servers), self.cluster.keep_killed(*etcd_members):
            self.sleep_randomly()

    def destroy_etcd(self):
        should_kill_servers = self.generator.random() < 0.5
        self.reshard_stories()
        print_step("destroy_and_recover_etcd", f"{should_kill_servers=}")
        self.cluster.destroy_and_recover_etcd(should_kill_servers)
        self.load.wait_for_recovery()


def draw_machines(generator, node_counts):
    """Returns the labels of nodes on two or three machines. The first two keepers and mergers are on different ones."""
    labels = ["a", "b", "c"][: generator.randint(2, 3)]
    roles = ["keeper", "merger", "coordinator"]
    names = [f"{role}-{index}" for role in roles for index in range(node_counts[f"{role}s"])]
    # The checker requires reads of the merged tier, which mergers on one machine would bypass.
    fixed_labels = {"keeper-0": "a", "keeper-1": "b", "merger-0": "a", "merger-1": "b"}
    return {name: generator.choice(labels) for name in names} | fixed_labels


@contextlib.contextmanager
def run_archive_server(directory, archive_kind):
    """Yields None for a directory."""
    if archive_kind == "directory":
        yield None
        return
    with reserve_ports() as port, open(directory / "minio.log", "wb") as log_file:
        server = MinioServer(directory / "minio", port, log_file)
        server.start_process()
        try:
            yield server
        finally:
            server.kill_process()


def run_round(directory, seed, duration_seconds, options, network, archive_server):
    generator = random.Random(seed)
    settings = {key: generator.choice(values) for key, values in SETTING_CHOICES.items()}
    settings["tiers.evict_ids_after"] = random.Random(f"eviction {seed}").choice(ID_EVICTION_CHOICES)
    settings["http.idle_timeout"] = "10m"  # overload_http_port may stall its reads for longer than the default.
    settings |= archive_server.get_settings() if archive_server else {}
    node_counts = {
        "keepers": generator.randint(3, 6),
        "mergers": generator.randint(2, 3),
        "coordinators": generator.randint(1, 2),
        "etcd_members": generator.choice([1, 1, 3]),
    }
    machines = draw_machines(generator, node_counts) if seed % 2 else {}
    if seed % 4 == 0:
        node_counts |= {"zones": 3, "mergers": generator.randint(3, 4), "coordinators": 3, "etcd_members": 3}
    print_step(f"round with seed {seed} in {directory}:", node_counts, settings, machines)
    workloads = agents.BASIC_WORKLOADS | agents.QUERY_WORKLOADS | agents.QUOTA_WORKLOADS | agents.EXPORT_WORKLOADS
    workloads |= agents.TOKEN_WORKLOADS if options.secure else {}
    with (
        run_fault_cluster(directory, settings, machines=machines, is_secure=options.secure, **node_counts) as cluster,
        cluster.use_credentials() if options.secure else contextlib.nullcontext(),
    ):
        cluster.archive_server = archive_server
        if network:
            network.attach_cluster(cluster, ["keeper", "merger"])
        with (
            run_checked_load(cluster, options.rate, recorder_options=["--extended"]) as load,
            agents.run_checked_agents(cluster, workloads) as agent_counts,
        ):
            faults = RandomFaults(generator, load, network)
            mechanisms = MechanismCounter(cluster)
            upgrade = RollingUpgrade(cluster, print_step) if options.upgrade else None
            deadline = time.monotonic() + duration_seconds
            while time.monotonic() < deadline:
                faults.inject_fault(options.faults)
                mechanisms.sample_nodes()
                if upgrade:  # The last quarter of the round has the next release's formats.
                    upgrade.run_steps((1 - (deadline - time.monotonic()) / duration_seconds) / 0.75)
            if upgrade:
                faults.fail_all_nodes()  # The nodes read those formats from their disks.
    counts = load.outcome_counts
    print_step("counts", json.dumps(counts | mechanisms.get_counts()))
    print_step("agent counts", json.dumps(agent_counts))
    print_step(f"PASS seed {seed}: {counts['stored_events']} events stored, {counts['read_events']} read")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--duration", type=int, default=3600, help="seconds of faults in all rounds together")
    parser.add_argument("--seed", type=int, default=1, help="seed of the first round")
    parser.add_argument("--round-duration", type=int, default=120, help="seconds of faults per cluster")
    parser.add_argument("--rate", type=int, default=5000, help="events per second")
    parser.add_argument("--faults", nargs="+", default=[], help="inject only these faults, such as fail_id_owner")
    parser.add_argument("--archive", choices=["directory", "minio"], default="directory", help="the archive's store")
    parser.add_argument("--secure", action="store_true", help="use TLS, and rotate, revoke and expire tokens")
    parser.add_argument("--upgrade", action="store_true", help="upgrade to storylog_next_release between the faults")
    options = parser.parse_args()
    with PrivateNetwork() if can_filter_packets() else contextlib.nullcontext() as network:
        if not network:
            print_step("SKIPPED network faults: they need root and nftables")
        for seed, start_seconds in enumerate(range(0, options.duration, options.round_duration), options.seed):
            directory = Path(tempfile.mkdtemp(prefix=f"storylog-campaign-{seed}-"))
            duration_seconds = min(options.round_duration, options.duration - start_seconds)
            with run_archive_server(directory, options.archive) as server:
                run_round(directory, seed, duration_seconds, options, network, server)
            shutil.rmtree(directory)


if __name__ == "__main__":
    main()
