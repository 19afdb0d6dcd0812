"""Drops or delays packets between the nodes of a cluster that runs in a private network namespace."""

import contextlib
import ctypes
import itertools
import os
import re
import subprocess

CLONE_NEWNET = 0x40000000
FIRST_GROUP_ID = 61_000
CLIENT_GROUP_ID = FIRST_GROUP_ID - 1


def can_filter_packets():
    command = ["unshare", "--net", "nft", "add", "table", "inet", "faults"]
    return os.geteuid() == 0 and subprocess.run(command, capture_output=True).returncode == 0


def call_libc(function_name, *arguments):
    if getattr(ctypes.CDLL(None, use_errno=True), function_name)(*arguments) != 0:
        raise OSError(ctypes.get_errno(), f"{function_name}{arguments} failed")


def get_port(cluster, name):
    return cluster.get_node(name)["address"].rpartition(":")[2]


class PrivateNetwork:
    """Moves the calling thread, and so the processes that it starts, to a new namespace that has only loopback."""

    def __enter__(self):
        self.original_namespace = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        call_libc("unshare", CLONE_NEWNET)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        return self

    def __exit__(self, *exception):
        call_libc("setns", self.original_namespace, CLONE_NEWNET)
        os.close(self.original_namespace)

    def attach_cluster(self, cluster, roles=("keeper",)):
        """Restarts each node of `roles`, or of all, with a group id by which the rules recognize its connections."""
        self.cluster = cluster
        names = [name for role in roles or [None] for name in cluster.list_node_names(role)]
        for group_id, name in enumerate(names, FIRST_GROUP_ID):
            cluster.group_ids[name] = group_id
            cluster.restart_node(name)

    def keep_requests_dropped(self, *links):
        """For each (keeper, node) in `links`, drops what the keeper sends on the connections that it opens."""
        return self.keep_packets_dropped(
            f"meta skgid {self.cluster.group_ids[source]} tcp dport {get_port(self.cluster, destination)}"
            for source, destination in links
        )

    def keep_isolated(self, keeper):
        """Cuts a keeper off from etcd and the other keepers. Clients still reach it."""
        outgoing = [(keeper, name) for name in self.cluster.list_node_names() if name != keeper]
        incoming = [(name, keeper) for name in self.cluster.list_node_names("keeper") if name != keeper]
        return self.keep_requests_dropped(*outgoing, *incoming)

    def keep_machine_isolated(self, names):
        """Cuts the keepers among `names` off from the other keepers. They still reach each other, and etcd."""
        keepers = self.cluster.list_node_names("keeper")
        return self.keep_requests_dropped(
            *(link for link in itertools.product(keepers, keepers) if (link[0] in names) != (link[1] in names))
        )

    def keep_cut_off(self, names, drops_replies=False):
        """Cuts the nodes `names` off from all others, but not from clients. Requires that all nodes are attached.

        Without `drops_replies`, the accepting side of a connection still sends until it lacks too many ACKs.
        """
        ports = {name: int(get_port(self.cluster, name)) for name in self.cluster.group_ids}
        matches = [
            f"meta skgid {group_id} tcp dport {port}-{port + 1}"
            for source, group_id in self.cluster.group_ids.items()
            for destination, port in ports.items()
            if (source in names) != (destination in names)
        ]
        if drops_replies:
            port_pairs = ", ".join(f"{remote} . {local}" for local, remote in self.list_crossing_connections(names))
            matches.append(f"tcp sport . tcp dport {{ {port_pairs} }}")
        return self.keep_packets_dropped(matches)

    def list_crossing_connections(self, names):
        """Returns the local and the remote port of each connection that one of `names` and another node share."""
        nodes = self.cluster.list_nodes()
        sides_by_pid = {node["pid"]: node["name"] in names for node in nodes}
        sockets = re.findall(
            r":(\d+) +\S+:(\d+) +users:.*?pid=(\d+)", subprocess.check_output(["ss", "-tnp"], text=True)
        )
        sides = {(local, remote): sides_by_pid[int(pid)] for local, remote, pid in sockets if int(pid) in sides_by_pid}
        return [(local, remote) for (local, remote), side in sides.items() if sides.get((remote, local), side) != side]

    def keep_client_link_broken(self, name):
        """Drops what the processes with CLIENT_GROUP_ID send to a node."""
        return self.keep_packets_dropped([f"meta skgid {CLIENT_GROUP_ID} tcp dport {get_port(self.cluster, name)}"])

    def keep_incoming_packets_lost(self, name, percent=30):
        """Drops a share of the packets of the connections that a node has accepted, in both directions."""
        port = get_port(self.cluster, name)
        matches = [f"tcp {end} {port} numgen random mod 100 < {percent}" for end in ("dport", "sport")]
        return self.keep_packets_dropped(matches, hook="input")

    def keep_one_way_packets_lost(self, name, end):
        """Drops 30% of the packets to ("dport") or from ("sport") the port of a node."""
        return self.keep_packets_dropped(
            [f"tcp {end} {get_port(self.cluster, name)} numgen random mod 100 < 30"], hook="input"
        )

    def keep_new_connections_dropped(self, name):
        return self.keep_packets_dropped([f"tcp dport {get_port(self.cluster, name)} tcp flags syn"], hook="input")

    def keep_large_packets_dropped(self, name, max_packet_bytes=1400):
        """Drops the larger packets of the connections that a node has accepted."""
        matches = [
            f"tcp {end} {get_port(self.cluster, name)} ip length > {max_packet_bytes}" for end in ("dport", "sport")
        ]
        return self.keep_packets_dropped(matches, hook="input")

    def keep_jumbo_packets_dropped(self, name):
        return self.keep_large_packets_dropped(name, 8000)

    def keep_replies_dropped(self, name):
        """Drops the data that a node sends on accepted connections. It still receives requests."""
        return self.keep_packets_dropped([f"tcp sport {get_port(self.cluster, name)} tcp flags psh"])

    def keep_link_slow(self, keeper, rate="2mbit"):
        """Limits the bandwidth of everything that a keeper sends."""
        return self.keep_group_slow(self.cluster.group_ids[keeper], rate)

    def keep_group_slow(self, group_id, rate):
        return self.keep_groups_slow([group_id], rate)

    @contextlib.contextmanager
    def keep_servers_slow(self, megabits_per_second):
        """Limits what each attached node sends. As on a switch, packets that would wait over 50 ms are dropped."""
        queue_bytes = megabits_per_second * 125_000 // 20
        # A packet of loopback's usual 64 KiB would take 26 ms at 20 Mbit/s.
        subprocess.run(["ip", "link", "set", "lo", "mtu", "1500", "gso_max_size", "8000"], check=True)
        try:
            with self.keep_groups_slow(self.cluster.group_ids.values(), f"{megabits_per_second}mbit", queue_bytes):
                yield
        finally:
            subprocess.run(["ip", "link", "set", "lo", "mtu", "65536", "gso_max_size", "65536"], check=True)

    @contextlib.contextmanager
    def keep_groups_slow(self, group_ids, rate, queue_bytes=None):
        rules, shaping = "", "qdisc add dev lo root handle 1: htb\n"
        for number, group_id in enumerate(group_ids, 1):
            rules += f"meta skgid {group_id} meta priority set 1:{number}\n"
            shaping += f"class add dev lo classid 1:{number} htb rate {rate} quantum 65536\n"
            shaping += f"qdisc add dev lo parent 1:{number} bfifo limit {queue_bytes}\n" if queue_bytes else ""
        table = f"table inet shaping {{\nchain output {{\ntype filter hook output priority 0\n{rules}}}\n}}\n"
        subprocess.run(["tc", "-batch", "-"], input=shaping, text=True, check=True)
        subprocess.run(["nft", "--file", "-"], input=table, text=True, check=True)
        try:
            yield
        finally:
            subprocess.run(["nft", "delete table inet shaping"], check=True)
            subprocess.run(["tc", "qdisc", "delete", "dev", "lo", "root"], check=True)

    @contextlib.contextmanager
    def keep_packets_dropped(self, matches, hook="output"):
        """Yields a function that returns whether a packet has been dropped. A sender notices a drop at "output"."""
        rules = "".join(f"{match} counter name dropped drop\n" for match in matches)
        chain = f"chain {hook} {{\ntype filter hook {hook} priority 0\n{rules}}}"
        table = f"table inet faults {{\ncounter dropped {{}}\n{chain}\n}}\n"
        subprocess.run(["nft", "--file", "-"], input=table, text=True, check=True)
        try:
            yield lambda: b"packets 0 " not in subprocess.check_output(["nft", "list counter inet faults dropped"])
        finally:
            subprocess.run(["nft", "delete table inet faults"], check=True)
