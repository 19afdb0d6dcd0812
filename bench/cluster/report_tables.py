"""The tables of a run's report, from the headline figures to the details that explain them."""

import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

from host import NODE_ROLES, ROLES, SERVER_ROLES
from samples import Sample
from server_figures import Figures, summarize_metrics, summarize_usage
from slowest_events import ClientHosts
from time_tables import CLIENT_STAGES, KEEPER_STAGES, compare_keeper_groups, list_stage_latencies, split_machine_time

LISTED_HOST_COUNT = 5
LISTED_WARNING_COUNT = 15
# The metrics that the list of the slowest keepers shows, by column name. The first one orders the list.
KEEPER_COLUMNS = {
    "append_p99_ms": "Append:rpc_latency_p99_ms",
    "close_p99_ms": "keeper_time_to_close_p99_ms",
    "replicate_p99_ms": "Replicate:rpc_latency_p99_ms",
    "events/s": "partition_events_per_second",
    "led_partitions": "partition_leader",
    "loop_busy": "event_loop_busy_seconds/s",
}


def format_value(value: object) -> str:
    if not isinstance(value, float):
        return str(value)
    if abs(value) >= 1e6:
        return f"{value / 1e6:.3g}M" if abs(value) < 1e8 else f"{value / 1e6:.0f}M"
    return f"{value:.0f}" if abs(value) >= 100 else f"{round(value, 3):.3g}"


def format_spread(figures_by_host: Mapping[str, Figures]) -> dict[str, str]:
    """Returns the median and the maximum over the hosts, for each figure that is not zero on all of them."""
    values_by_name = defaultdict(list)
    for figures in figures_by_host.values():
        for name, value in figures.items():
            values_by_name[name].append(float(value))
    return {
        name: f"{format_value(statistics.median(values))}/{format_value(max(values))}"
        for name, values in values_by_name.items()
        if any(values)
    }


def convert_to_milliseconds(record: Sample) -> Sample:
    return dict((name[:-3], value / 1000) if name.endswith("_us") else (name, value) for name, value in record.items())


def print_table(title: str, records: Iterable[Mapping[str, Any]], is_transposed: bool = False) -> None:
    records = list(records)
    names = list(dict.fromkeys(name for record in records for name in record))
    rows = [names, *([format_value(record.get(name, "-")) for name in names] for record in records)]
    if is_transposed:
        rows = [list(column) for column in zip(*rows, strict=True)]
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    print(f"\n## {title}")
    for row in rows:
        print(" ".join(map(str.ljust, row, widths)).rstrip())


class RunReport:
    def __init__(self, records: list[Sample], usage: list[Sample], metrics: list[Sample], shards: list[Sample]) -> None:
        """`records` is the output of `storylog bench merge --timeline`, or its error if a load process failed."""
        self.usage = usage
        self.metrics = metrics
        self.hot_leaders = {sample["second"]: sample["leaders"] for sample in shards}
        self.timeline = {record["second"]: record for record in records if "second" in record}
        self.phase_records = {record["phase"]: record for record in records if "phase" in record}
        self.verdicts = [record for record in records if "second" not in record and "phase" not in record]
        self.seconds = range(min(sample["second"] for sample in usage), max(sample["second"] for sample in usage))
        self.phases = {
            name: range(record["start_second"], record["end_second"]) for name, record in self.phase_records.items()
        } or {"all": self.seconds}
        self.log_counts: Counter[tuple[str, int]] = Counter()
        for sample in usage:
            for name in ("handoffs", "epochs"):
                self.log_counts[name, sample["second"] - 1] += sample[name]

    def print_tables(self, records_by_host: Mapping[str, list[Sample]]) -> None:
        """`records_by_host` has the output of `storylog bench merge` for each load process by itself."""
        clients = ClientHosts(records_by_host, self.usage)
        print("## Whole run and verification, times in ms")
        for record in map(convert_to_milliseconds, self.verdicts):
            print(*(f"{name}={format_value(value)}" for name, value in record.items()))
        print_table(
            "Phases, by the time at which an event was due; times in ms",
            map(self.summarize_phase, self.phases),
            is_transposed=True,
        )
        self.print_time_tables(clients)
        events = (event for phase in self.phases for event in clients.list_slowest_events(phase))
        print_table(
            "Events that took longest, by the second in which they were due; times in ms",
            map(convert_to_milliseconds, events),
        )
        hosts = (host for phase, seconds in self.phases.items() for host in clients.list_starved_hosts(phase, seconds))
        print_table("Starved client hosts; times in ms", map(convert_to_milliseconds, hosts))
        print_table("Processes that paused or ended", self.list_faults())
        print_table("Roles, median/maximum over their hosts", self.list_role_usage())
        print_table("Most frequent warnings", self.list_warnings())
        print_table(
            "Timeline, by the time of an outcome; p99 and freeze in ms", map(self.summarize_second, self.seconds)
        )
        print_table("Slowest keepers", (row for phase in self.phases for row in self.list_slowest_keepers(phase)))
        for role in NODE_ROLES:
            columns = (
                {"phase": phase} | format_spread(summarize_metrics(self.metrics, role, seconds))
                for phase, seconds in self.phases.items()
            )
            print_table(f"Metrics of {role}s, median/maximum", columns, is_transposed=True)

    def print_time_tables(self, clients: ClientHosts) -> None:
        stage_rows: list[Sample] = []
        group_rows: list[Sample] = []
        role_rows: list[Sample] = []
        for phase, seconds in self.phases.items():
            metrics = summarize_metrics(self.metrics, "keeper", seconds)
            usage_by_role = {role: summarize_usage(self.usage, role, seconds) for role in ROLES}
            stages = [
                *list_stage_latencies(KEEPER_STAGES, list(metrics.values()), "ms"),
                *list_stage_latencies(CLIENT_STAGES, clients.list_records(phase), "us"),
            ]
            stage_rows += ({"phase": phase} | row for row in stages)
            group_rows += ({"phase": phase} | row for row in compare_keeper_groups(usage_by_role["keeper"], metrics))
            role_rows += (
                {"phase": phase, "role": role} | split_machine_time(list(usage.values()))
                for role, usage in usage_by_role.items()
                if usage
            )
        print_table("Stages of an append over the hosts, in ms", stage_rows)
        print_table("Mean cores of the fastest and the slowest leaders", group_rows)
        print_table("Mean cores of each role", role_rows)

    def summarize_phase(self, phase: str) -> Sample:
        seconds = self.phases[phase]
        handoff_count = sum(self.log_counts["handoffs", second] for second in seconds)
        servers = [host for role in SERVER_ROLES for host in summarize_usage(self.usage, role, seconds).values()]
        record = self.phase_records.get(phase, {"phase": phase})
        figures = {name: value for name, value in record.items() if not name.startswith("slowest_")}
        return convert_to_milliseconds(figures) | {
            "shard_handoffs": handoff_count,
            "shard_handoffs/minute": 60 * handoff_count / len(seconds),
            "new_epochs": sum(self.log_counts["epochs", second] for second in seconds),
            "max_hot_shards": max(len(self.hot_leaders.get(second, [])) for second in seconds),
            "server_machine_cores": sum(server["machine_cores"] for server in servers),
            "server_process_cores": sum(server["process_cores"] for server in servers),
        }

    def summarize_second(self, second: int) -> Sample:
        row = {"second": second}
        row |= {name: self.log_counts[name, second] for name in ("handoffs", "epochs")}
        row["hot_shards"] = len(self.hot_leaders.get(second + 1, []))
        keeper_usage = format_spread(summarize_usage(self.usage, "keeper", range(second, second + 1)))
        client_figures = convert_to_milliseconds(self.timeline.get(second, {}))
        columns = {name.removesuffix("_p99"): round(value) for name, value in client_figures.items()}
        return row | {"keeper_cores": keeper_usage.get("machine_cores")} | columns

    def list_faults(self) -> Iterable[Sample]:
        samples_by_process = defaultdict(list)
        for sample in self.usage:
            samples_by_process[f"{sample['role']}-{sample['host']}"].append(sample)
        for process, samples in samples_by_process.items():
            paused_seconds = [sample["second"] for sample in samples if sample["is_paused"]]
            faults = {f"paused for {len(paused_seconds)} s": paused_seconds[0] - 1} if paused_seconds else {}
            if samples[-1]["second"] < self.seconds.stop:
                faults["ended"] = samples[-1]["second"]
            for fault, second in faults.items():
                hot_shard_count = self.hot_leaders.get(second - 1, []).count(process)
                yield {"process": process, "fault": fault, "second": second, "led_hot_shards": hot_shard_count}

    def list_role_usage(self) -> Iterable[Sample]:
        for role in ROLES:
            for phase, seconds in self.phases.items():
                if figures_by_host := summarize_usage(self.usage, role, seconds):
                    yield {"role": role, "hosts": len(figures_by_host), "phase": phase} | format_spread(figures_by_host)

    def list_slowest_keepers(self, phase: str) -> list[Sample]:
        seconds = self.phases[phase]
        metrics = summarize_metrics(self.metrics, "keeper", seconds)
        hot_leaders = self.hot_leaders.get(seconds.stop, [])
        rows: list[Sample] = [
            {"phase": phase, "host": host, "hot_shards": hot_leaders.count(f"keeper-{host}")}
            | {column: metrics.get(host, {}).get(name, 0) for column, name in KEEPER_COLUMNS.items()}
            | {name: usage[name] for name in ("machine_cores", "process_cores", "stolen_cores", "sent_packets/s")}
            for host, usage in summarize_usage(self.usage, "keeper", seconds).items()
        ]
        rows.sort(key=lambda row: (row["append_p99_ms"], row["machine_cores"] + row["stolen_cores"]), reverse=True)
        return rows[:LISTED_HOST_COUNT]

    def list_warnings(self) -> list[Sample]:
        samples_by_warning = defaultdict(list)
        for sample in self.usage:
            for message in sample["warnings"]:
                samples_by_warning[sample["role"], message].append(sample)
        rows: list[Sample] = [
            {
                "count": sum(sample["warnings"][message] for sample in samples),
                "role": role,
                "hosts": len({sample["host"] for sample in samples}),
                "first_second": min(sample["second"] for sample in samples) - 1,
                "last_second": max(sample["second"] for sample in samples) - 1,
                "message": message,
            }
            for (role, message), samples in samples_by_warning.items()
        ]
        return sorted(rows, key=lambda row: -row["count"])[:LISTED_WARNING_COUNT]
