"""Files of samples, which are compressed JSON lines. Each sample has its host, scheduled second and actual time."""

import gzip
import json
import zlib
from collections import defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

Sample = dict[str, Any]
GZIP_WINDOW_BITS = 31


def write_sample(output: gzip.GzipFile, sample: Sample) -> None:
    output.write(json.dumps(sample).encode() + b"\n")
    output.flush()


def read_samples(paths: Iterable[Path]) -> list[Sample]:
    """Accepts the unterminated file that a host leaves when it loses power."""
    contents = (zlib.decompressobj(GZIP_WINDOW_BITS).decompress(path.read_bytes()) for path in sorted(paths))
    return [json.loads(line) for content in contents for line in content.split(b"\n")[:-1]]


def group_by_host(samples: list[Sample], role: str, seconds: range) -> dict[str, list[Sample]]:
    """Returns the samples of `role` from the start through the stop of `seconds`, for each host with at least two."""
    samples_by_host = defaultdict(list)
    for sample in samples:
        if sample["role"] == role and seconds.start <= sample["second"] <= seconds.stop:
            samples_by_host[sample["host"]].append(sample)
    return {host: host_samples for host, host_samples in samples_by_host.items() if len(host_samples) > 1}
