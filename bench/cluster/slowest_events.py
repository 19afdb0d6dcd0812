"""Names the slowest events of each phase, and the hosts that delayed their own clients."""

from collections.abc import Iterable, Mapping

from samples import Sample
from server_figures import summarize_usage

LISTED_EVENT_COUNT = 5
# The prefixes of a slowest event's figures, and the name of its latency.
OUTCOMES = {"slowest_ack": "ack_max_us", "slowest_final": "time_to_final_max_us"}


class ClientHosts:
    def __init__(self, records_by_host: Mapping[str, list[Sample]], usage: list[Sample]) -> None:
        """`records_by_host` has the output of `storylog bench merge` for each load process by itself."""
        self.usage = [sample | {"role": "client"} for sample in usage if sample["role"] in ("load", "follower")]
        self.phase_records = [
            record | {"host": host}
            for host, records in records_by_host.items()
            for record in records
            if "phase" in record
        ]
        self.hosts_by_process = {
            record[f"{outcome}_process"]: record["host"]
            for record in self.phase_records
            for outcome in OUTCOMES
            if f"{outcome}_process" in record
        }

    def list_records(self, phase: str) -> list[Sample]:
        return [record for record in self.phase_records if record["phase"] == phase]

    def list_slowest_events(self, phase: str) -> Iterable[Sample]:
        """Yields at most one event of each outcome for each host, which acknowledged or read it."""
        for outcome, latency in OUTCOMES.items():
            records = [record for record in self.list_records(phase) if f"{outcome}_story" in record]
            for record in sorted(records, key=lambda record: -record[latency])[:LISTED_EVENT_COUNT]:
                yield self.describe_event(record, outcome)

    def describe_event(self, record: Sample, outcome: str) -> Sample:
        event = {name.removeprefix(f"{outcome}_"): value for name, value in record.items() if name.startswith(outcome)}
        latency_us = record[OUTCOMES[outcome]]
        seconds = range(event["second"], event["second"] + latency_us // 10**6 + 2)
        usage_by_host = summarize_usage(self.usage, "client", seconds)
        row = {"phase": record["phase"], "outcome": outcome.removeprefix("slowest_"), "latency_us": latency_us}
        row |= {name: value for name, value in event.items() if not name.endswith("process")}
        hosts = {"writer": self.hosts_by_process.get(event["writer_process"], "-")}
        if outcome == "slowest_final":
            hosts["reader"] = record["host"]
        for role, host in hosts.items():
            row |= {role: host, f"{role}_stolen_cores": usage_by_host.get(host, {}).get("stolen_cores", "-")}
        return row

    def list_starved_hosts(self, phase: str, seconds: range) -> Iterable[Sample]:
        usage_by_host = summarize_usage(self.usage, "client", seconds)
        for record in self.list_records(phase):
            if record.get("starved_process_count"):
                names = ("phase", "host", "host_delay_p99_us", "ack_p99_us", "time_to_final_p99_us")
                usage = usage_by_host.get(record["host"], {})
                yield {name: record.get(name, 0) for name in names} | {
                    name: usage.get(name, "-") for name in ("stolen_cores", "machine_cores")
                }
