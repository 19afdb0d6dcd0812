"""Measures how many events per second one Python process appends and replays, and verifies the replay."""

import argparse
import itertools
import json
import random
import time
import uuid
from collections.abc import Callable, Iterable
from typing import TypeVar

import storylog

_Result = TypeVar("_Result")


def generate_payloads(event_count: int, payload_bytes: int) -> list[bytes]:
    """Return distinct JSON payloads, of which two fifths are random hexadecimal digits."""
    digest_bytes = payload_bytes // 5
    return [
        f'{{"step":{step},"digest":"{random.randbytes(digest_bytes).hex()}"}}'.encode().ljust(payload_bytes)
        for step in range(event_count)
    ]


def generate_dict(step: int) -> dict[str, object]:
    """Return the metrics of a training step, which have about 1 KB of JSON."""
    return {
        "step": step,
        "phase": "train",
        "host": f"node-{step % 64:04}",
        "checkpoint": f"/checkpoints/{random.randbytes(16).hex()}",
        "is_warmup": step < 1000,
        "metrics": {f"layer_{index}/grad_norm": random.random() for index in range(18)},
        "token_counts": [random.randrange(100_000) for _ in range(16)],
        "optimizer": {"name": "adamw", "learning_rate": 3e-4, "betas": (0.9, 0.95), "clip": None},
    }


def append_payloads(story: storylog.Story, payloads: Iterable[object]) -> None:
    with story.writer() as writer:
        for payload in payloads:
            writer.append(payload, kind="checkpoint", run_id="run-1")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--endpoint", help="HOST:PORT of a coordinator (default: STORYLOG_ENDPOINT)")
    parser.add_argument("--event-count", type=int, default=500_000)
    parser.add_argument("--payload-bytes", type=int, default=1000)
    arguments = parser.parse_args()
    payloads = generate_payloads(arguments.event_count, arguments.payload_bytes)
    rates: dict[str, int] = {}

    def measure_rate(name: str, operation: Callable[[], _Result]) -> _Result:
        start_time = time.perf_counter()
        result = operation()
        rates[f"{name}_events_per_second"] = round(len(payloads) / (time.perf_counter() - start_time))
        return result

    with storylog.connect(arguments.endpoint) as client:
        story = client.story(f"python-throughput/{uuid.uuid4()}")
        measure_rate("append", lambda: append_payloads(story, payloads))
        scanned_count = measure_rate(
            "scan", lambda: sum(event.payload == payload for event, payload in zip(story.scan(), payloads, strict=True))
        )
        result = measure_rate("replay", story.replay)
        if (
            scanned_count != len(payloads)
            or not result.complete
            or [event.payload for event in result.events] != payloads
        ):
            raise SystemExit(f"story {story.path} does not hold exactly the appended events")
        client.admin().delete_story(story.path)

        # A job's dicts are new, and so in the CPU's cache.
        dicts = [generate_dict(step) for step in range(256)]
        story = client.story(f"python-throughput/{uuid.uuid4()}")
        measure_rate(
            "dict_append", lambda: append_payloads(story, itertools.islice(itertools.cycle(dicts), len(payloads)))
        )
        texts = itertools.cycle(json.dumps(value, separators=(",", ":")).encode() for value in dicts)
        if sum(event.payload == text for event, text in zip(story.scan(), texts, strict=False)) != len(payloads):
            raise SystemExit(f"story {story.path} does not hold exactly the appended dicts")
        client.admin().delete_story(story.path)
    print(json.dumps(rates))


if __name__ == "__main__":
    main()
