"""Times plain JSON Lines and OTLP exports on a local cluster. Needs curl and storylog on the PATH."""

import argparse
import gzip
import http.client
import json
import os
import random
import statistics
import struct
import subprocess
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from typing import Any

RAW_FIELDS = {"run_id": "run", "operation_id": "id", "occurred_at": "time"}
RESOURCE = {"storylog.run_id": "run-42", "service.name": "trainer", "host.name": "gpu-17", "rank": "3"}


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_field(number: int, content: bytes) -> bytes:
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def encode_protobuf_attributes(number: int, values: dict[str, Any]) -> bytes:
    def encode_value(value: str | float) -> bytes:
        return encode_field(1, value.encode()) if isinstance(value, str) else b"\x21" + struct.pack("<d", value)

    pairs = (encode_field(1, key.encode()) + encode_field(2, encode_value(value)) for key, value in values.items())
    return b"".join(encode_field(number, pair) for pair in pairs)


def encode_json_attributes(values: dict[str, Any]) -> list[dict[str, Any]]:
    return [
        {"key": key, "value": {"stringValue" if isinstance(value, str) else "doubleValue": value}}
        for key, value in values.items()
    ]


def generate_metrics() -> dict[str, Any]:
    return {name: random.random() for name in ("loss", "score", "learning_rate", "gradient_norm")}


def generate_protobuf_export(record_count: int) -> bytes:
    def generate_record() -> bytes:
        body = encode_field(5, encode_field(1, os.urandom(30).hex().encode()))
        return b"\x09" + struct.pack("<Q", time.time_ns()) + body + encode_protobuf_attributes(6, generate_metrics())

    records = b"".join(encode_field(2, generate_record()) for _ in range(record_count))
    return encode_field(1, encode_field(1, encode_protobuf_attributes(1, RESOURCE)) + encode_field(2, records))


def generate_json_export(record_count: int) -> bytes:
    records = [
        {
            "timeUnixNano": str(time.time_ns()),
            "body": {"stringValue": os.urandom(30).hex()},
            "attributes": encode_json_attributes(generate_metrics()),
        }
        for _ in range(record_count)
    ]
    resource = {"attributes": encode_json_attributes(RESOURCE)}
    return json.dumps({"resourceLogs": [{"resource": resource, "scopeLogs": [{"logRecords": records}]}]}).encode()


def generate_lines(line_count: int) -> bytes:
    def generate_line(index: int) -> str:
        labels = {"id": str(uuid.uuid4()), "run": f"run-{index % 100}", "time": "2027-01-10T06:00:00.123456Z"}
        return json.dumps(labels | generate_metrics() | {"message": os.urandom(30).hex()}) + "\n"

    return "".join(map(generate_line, range(line_count))).encode()


class Measurement:
    def __init__(self, status: dict[str, Any], directory: Path) -> None:
        self.endpoint: str = status["endpoint"]
        self.url: str = status["http_endpoint"]
        self.coordinator_pid = next(node["pid"] for node in status["nodes"] if node["role"] == "coordinator")
        self.directory = directory

    def read_cpu_seconds(self) -> float:
        paths = Path(f"/proc/{self.coordinator_pid}/task").glob("*/schedstat")
        return sum(int(path.read_text().split()[0]) for path in paths) / 1e9

    def time_calls(self, label: str, event_count: int, calls: list[Callable[[], object]]) -> None:
        """Each call appends `event_count` events. The first is a warm-up."""
        calls[0]()
        durations = []
        start_cpu_seconds = self.read_cpu_seconds()
        for call in calls[1:]:
            start_time = time.monotonic()
            call()
            durations.append(time.monotonic() - start_time)
        cpu_us = (self.read_cpu_seconds() - start_cpu_seconds) * 1e6 / event_count / len(durations)
        median = statistics.median(durations)
        print(
            f"{label} x{event_count}: {median * 1e3:.2f} ms, max {max(durations) * 1e3:.1f}; "
            f"{event_count / median:,.0f}/s; coordinator {cpu_us:.1f} us each"
        )

    def time_requests(
        self, label: str, event_count: int, path: str, bodies: list[bytes], headers: dict[str, str]
    ) -> None:
        connection = http.client.HTTPConnection(self.url.removeprefix("http://"))

        def send_body() -> None:
            connection.request("POST", path, bodies.pop(), headers)
            response = connection.getresponse()
            content = response.read()
            assert response.status == 200 and b"error" not in content, content[:1000]

        self.time_calls(label, event_count, [send_body] * len(bodies))

    def time_exports(self, record_count: int, request_count: int) -> None:
        for name, generate_export in (("x-protobuf", generate_protobuf_export), ("json", generate_json_export)):
            bodies = [generate_export(record_count) for _ in range(request_count)]
            for encoding, contents in (("gzip", [gzip.compress(body, 1) for body in bodies]), ("identity", bodies)):
                headers = {"Content-Type": f"application/{name}", "Content-Encoding": encoding}
                path = f"/v1/logs?story=bench/{uuid.uuid4()}"
                self.time_requests(f"OTLP {name} {encoding}", record_count, path, contents, headers)

    def time_lines(self, line_count: int, request_count: int) -> None:
        query = "".join(f"&{name}_field={path}" for name, path in RAW_FIELDS.items())
        bodies = [generate_lines(line_count) for _ in range(request_count)]
        path = f"/v1/chronicles/bench/stories/{uuid.uuid4()}/events?format=raw{query}"
        self.time_requests("raw HTTP", line_count, path, bodies, {})

    def time_file(self, line_count: int) -> None:
        path = self.directory / "lines.jsonl"
        path.write_bytes(generate_lines(line_count))

        def run_command(options: list[str]) -> None:
            command = ["storylog", "append", f"bench/{uuid.uuid4()}", f"--endpoint={self.endpoint}", f"--file={path}"]
            subprocess.run([*command, "--raw", *options], stdout=subprocess.DEVNULL, check=True)

        def run_curl() -> None:
            query = "".join(f"&{name}_field={member}" for name, member in RAW_FIELDS.items())
            url = f"{self.url}/v1/chronicles/bench/stories/{uuid.uuid4()}/events?format=raw{query}"
            subprocess.run(["curl", "-sSf", "-XPOST", "-T", path, url], stdout=subprocess.DEVNULL, check=True)

        field_options = [f"--{name.replace('_', '-')}-field={member}" for name, member in RAW_FIELDS.items()]
        self.time_calls("raw CLI, no fields", line_count, [lambda: run_command([])] * 4)
        self.time_calls("raw CLI", line_count, [lambda: run_command(field_options)] * 4)
        self.time_calls("raw curl", line_count, [run_curl] * 4)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--line-count", type=int, default=1_000_000, help="of the large file")
    line_count = parser.parse_args().line_count
    with tempfile.TemporaryDirectory() as directory:

        def run_local_command(verb: str) -> bytes:
            return subprocess.check_output(["storylog", "local", verb, f"--directory={directory}/cluster"])

        run_local_command("start")
        try:
            measurement = Measurement(json.loads(run_local_command("status")), Path(directory))
            for event_count, request_count in ((1, 1000), (512, 100), (50_000, 4)):
                measurement.time_exports(event_count, request_count)
                measurement.time_lines(event_count, request_count)
            measurement.time_file(line_count)
        finally:
            run_local_command("stop")


if __name__ == "__main__":
    main()
