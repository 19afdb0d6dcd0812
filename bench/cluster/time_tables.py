"""Splits the machines' time by activity, and an append's latency by stage."""

import math
import statistics
from collections.abc import Iterable, Mapping

from samples import Sample
from server_figures import Figures

# The stages that keepers measure, by the prefix of their histogram.
KEEPER_STAGES = {
    "request to acknowledgement": "Append:rpc_latency",
    "follower's sync": "Replicate:rpc_latency",
    "id registration": "RegisterIds:rpc_latency",
    "timestamp to close": "keeper_time_to_close",
}
CLIENT_STAGES = {
    "host's delay": "host_delay",
    "late start": "send_delay",
    "timestamp": "time_to_stamp",
    "acknowledgement": "ack",
    "final": "time_to_final",
    "timestamp to final": "stamp_to_final",
}
SHARE_OF_FASTEST_HOSTS = 0.9


def count_fastest_hosts(host_count: int) -> int:
    return math.ceil(host_count * SHARE_OF_FASTEST_HOSTS)


def rank_hosts(values: Iterable[float]) -> Figures:
    """Returns the value that half of the hosts, 90% of them and all of them stay within."""
    ordered = sorted(values)
    return {
        "half": statistics.median_low(ordered),
        "90%": ordered[count_fastest_hosts(len(ordered)) - 1],
        "last": ordered[-1],
    }


def list_stage_latencies(stages: Mapping[str, str], host_figures: list[Figures], unit: str) -> Iterable[Sample]:
    """Yields milliseconds. `unit` is the suffix of the names in `host_figures`."""
    divisor = {"ms": 1, "us": 1000}[unit]
    for stage, prefix in stages.items():
        for quantile in ("p50", "p99"):
            name = f"{prefix}_{quantile}_{unit}"
            if values := [figures[name] / divisor for figures in host_figures if name in figures]:
                yield {"stage": stage, "quantile": quantile, "hosts": len(values)} | rank_hosts(values)


def split_machine_time(usages: list[Figures]) -> Figures:
    """Returns mean cores. Besides its process, a machine runs the network stack, the file system and any tunnel."""

    def compute_mean(name: str) -> float:
        return statistics.fmean(usage[name] for usage in usages)

    return {
        "process_user": compute_mean("process_user_cores"),
        "process_kernel": compute_mean("process_cores") - compute_mean("process_user_cores"),
        "rest_of_machine": compute_mean("machine_cores") - compute_mean("process_cores"),
        "stolen": compute_mean("stolen_cores"),
        "io_wait": compute_mean("io_wait_cores"),
        "process_waits_for_core": compute_mean("runnable_cores"),
        "disk_busy": compute_mean("disk_busy"),
        "sent_packets/s": compute_mean("sent_packets/s"),
    }


def compare_keeper_groups(
    usage_by_host: Mapping[str, Figures], metrics_by_host: Mapping[str, Figures]
) -> Iterable[Sample]:
    """Compares the leaders that have the slowest appends with the others."""
    latency = "Append:rpc_latency_p99_ms"
    hosts = [host for host in usage_by_host if latency in metrics_by_host.get(host, {})]
    hosts.sort(key=lambda host: metrics_by_host[host][latency])
    boundary = count_fastest_hosts(len(hosts))
    for group, members in {"fastest 90%": hosts[:boundary], "slowest 10%": hosts[boundary:]}.items():
        if members:
            means = {
                name: statistics.fmean(metrics_by_host[host].get(name, 0) for host in members)
                for name in (latency, "partition_events_per_second", "event_loop_busy_seconds/s")
            }
            machine_time = split_machine_time([usage_by_host[host] for host in members])
            yield {"keepers": group, "hosts": len(members)} | means | machine_time
