"""Runs one Python client until SIGTERM, and prints its calls and their results as JSON Lines.

Usage: python3 -m fault.agents.recorder ENDPOINT DIRECTORY WORKLOAD INDEX
"""

import contextlib
import dataclasses
import hashlib
import itertools
import json
import mmap
import os
import random
import signal
import sys
import threading
import time

import storylog

CHRONICLE = "agents"
QUOTA_CHRONICLE = "agents-quota"
SINGLE_STORY, SPLIT_STORY, WIDE_STORY = STORIES = ["agents/single", "agents/split", "agents/wide"]
EXPIRING_STORY = "agents-expiring/claims"
SPOOL_STORIES = [SPLIT_STORY, SPLIT_STORY, SINGLE_STORY, f"{QUOTA_CHRONICLE}/limited"]
FENCED_KIND = "fenced"
LEASE_NS = 300_000_000
RETENTION_NS = 10_000_000_000
TRANSIENT_ERRORS = (storylog.UnavailableError, storylog.OverloadedError, storylog.OutcomeUnknownError)


def get_key(event):
    return [event.timestamp, event.story, event.operation_id]


def compute_digest(rows):
    """Each row has the first six members of an Event."""
    return hashlib.sha256(repr(list(rows)).encode()).hexdigest()


def select_events(events, selection):
    """Applies the `last`, `latest` or `operation_ids` of a replay to all of its range's events."""
    if "last" in selection:
        return events[-selection["last"] :]
    if "latest" in selection:
        return sorted({(event.story, event.run_id, event.kind): event for event in events}.values())
    operation_ids = set(selection["operation_ids"])
    return [event for event in events if event.operation_id in operation_ids]


class AgentRecorder:
    def __init__(self, endpoint, directory, index):
        self.endpoint = endpoint
        self.directory = directory
        self.spool_directory = os.path.join(directory, "spool")
        self.index = index
        self.stop_event = threading.Event()
        signal.signal(signal.SIGTERM, lambda *_: self.stop_event.set())

    @classmethod
    def run_workload(cls, endpoint, directory, workload, index):
        getattr(cls(endpoint, directory, int(index)), f"record_{workload}")()

    def iterate_steps(self, max_delay_seconds):
        for step in itertools.count():
            time.sleep(max_delay_seconds * random.random())
            if self.stop_event.is_set():
                return
            yield step

    @contextlib.contextmanager
    def record_call(self, call, **fields):
        """Yields the record, to which the block adds its result. Suppresses and records a StorylogError."""
        record = {"call": call, "start_time": time.monotonic(), "error": None, **fields}
        try:
            yield record
        except storylog.StorylogError as error:
            record |= {"error": error.code, "message": str(error)}
        print(json.dumps(record | {"end_time": time.monotonic()}, default=bytes.decode), flush=True)

    def record_claims(self):
        """Each call of `claim` has its own owner name. Some owners outlast their leases or abandon them."""
        client = storylog.connect(self.endpoint)
        for step in self.iterate_steps(0.02):
            if random.random() < 0.1:  # A new client has no cached steps.
                client.close()
                client = storylog.connect(self.endpoint)
            path = random.choice([*STORIES, EXPIRING_STORY])
            story, owner = client.story(path), f"agent-{self.index}-{step}"
            can_finish = path != EXPIRING_STORY and random.random() < 0.5
            claim_id = f"job-{int(time.monotonic() / 3)}" if can_finish else "endless"
            fields = {"story": path, "claim_id": claim_id}
            with self.record_call("list_claims", **fields) as record:
                record["status"] = dataclasses.asdict(story.list_claims([claim_id], timeout=2)[0])
            condition, claim = {}, None
            if random.random() < 0.5:
                with self.record_call("read_view", **fields):
                    view = story.replay(last=1, kinds=["probe"], wait=0, timeout=2)
                    condition = {"unchanged_since": view.complete_through, "kinds": ["probe"]}
            with self.record_call("claim", owner=owner, **fields, **condition) as record:
                timeout = random.choice([0.002, 0.02, 2, 2])
                claim = story.claim(claim_id, owner, lease=LEASE_NS / 1e9, payload=owner, timeout=timeout, **condition)
                record["status"] = dataclasses.asdict(claim)
            while claim and random.random() < 0.85:
                time.sleep(random.choice([0, 0, 0, 0.05, 0.3, 0.5]))
                action = random.choice(["renew"] * 3 + ["release"] + ["finish"] * can_finish)
                with self.record_call(action, owner=owner, **fields) as record:
                    arguments = [owner] if action == "finish" else []
                    status = getattr(claim, action)(*arguments, timeout=random.choice([0.002, 2, 2]))
                    record["status"] = dataclasses.asdict(status)
                if record["error"] == "LEASE_LOST":
                    break

    def record_fenced_writes(self):
        """Each owner appends its generation, and at times continues after a delay that outlasts its lease."""
        story = storylog.connect(self.endpoint).story(SPLIT_STORY)
        for step in self.iterate_steps(0.1):
            with self.record_call("fenced_take") as record:
                claim = story.claim("fenced", f"writer-{self.index}-{step}", lease=LEASE_NS / 1e9, timeout=2)
                record |= {"generation": claim.generation, "taken_at": claim.timestamp} if claim.won else {}
            if "taken_at" not in record:
                continue
            with self.record_call("fenced_write"), story.writer(claim=claim, timeout=2) as writer:
                for _ in range(20):
                    writer.append(claim.generation, kind=FENCED_KIND, run_id=f"fenced-{random.randrange(8)}")
                    time.sleep(random.choice([0.01] * 8 + [0.3, 1]))

    def record_probes(self):
        """Appends the events that make claims stale."""
        client = storylog.connect(self.endpoint)
        for _ in self.iterate_steps(0.02):
            with self.record_call("probe"):
                client.story(random.choice(STORIES)).append({"score": random.uniform(-1, 1)}, kind="probe", timeout=2)

    def record_changes(self):
        admin = storylog.connect(self.endpoint).admin(timeout=2)
        for step in self.iterate_steps(4):
            with self.record_call("change"):
                admin.set_quota(QUOTA_CHRONICLE, stored_bytes=[1, 2**50][step % 2])
                for path in [SPLIT_STORY, SPOOL_STORIES[-1], EXPIRING_STORY]:
                    admin.reshard_story(path, random.choice([1, 2, 5]))

    def append_numbered_event(self, writer, run_id, number):
        operation_id = f"{random.getrandbits(64):x}" if number // 500 % 2 else None
        writer.append(number, kind=f"kind-{number % 3}", run_id=run_id, operation_id=operation_id)

    def write_spool(self, first_number, next_number):
        with storylog.connect(self.endpoint) as client:
            if random.random() < 0.2:
                with contextlib.suppress(*TRANSIENT_ERRORS, storylog.QuotaExceededError):
                    client.flush_spool(self.spool_directory)
            writer = client.story(SPOOL_STORIES[self.index]).writer(spool_directory=self.spool_directory)
            for number in itertools.count(first_number):
                self.append_numbered_event(writer, f"spool-{self.index}", number)
                next_number[0] = number + 1
                if random.random() < 0.1:
                    time.sleep(0.04)

    def record_spool(self):
        """Starts writers of one run one after another, and kills each at a random time."""
        next_number = memoryview(mmap.mmap(-1, 8)).cast("q")
        for step in self.iterate_steps(0.05):
            first_number = next_number[0] = step * 1_000_250
            with self.record_call("spool", run_id=f"spool-{self.index}", first_number=first_number) as record:
                if (pid := os.fork()) == 0:
                    try:
                        self.write_spool(first_number, next_number)
                    finally:
                        sys.excepthook(*sys.exc_info())
                        os._exit(1)
                time.sleep(0.005 * 600 ** random.random())  # From 5 ms to 3 s.
                os.kill(pid, signal.SIGKILL)
                assert os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]) == -signal.SIGKILL
                record["end_number"] = next_number[0]

    def record_resends(self):
        run_id = f"resend-{self.index}"
        writer = storylog.connect(self.endpoint).story(STORIES[self.index]).writer(timeout=0.5)

        def call_with_resends(function, *arguments):
            for resend_count in itertools.count():
                try:
                    function(*arguments)
                    return resend_count
                except TRANSIENT_ERRORS as error:
                    writer.resend(error.failed_events)

        with self.record_call("resend", run_id=run_id, first_number=0, end_number=0, resend_count=0) as record:
            for number in self.iterate_steps(0.01):
                record["resend_count"] += call_with_resends(self.append_numbered_event, writer, run_id, number)
                record["end_number"] = number + 1
            call_with_resends(writer.flush)

    def record_selections(self):
        """Compares each selection with a later replay of its whole range."""
        client = storylog.connect(self.endpoint)
        known_ids = {}
        for _ in self.iterate_steps(0.1):
            path = random.choice([*STORIES, "fault/shared-0", "fault/shared-1", "fault/shared-2"])
            chronicle = path.partition("/")[0]
            is_chronicle = random.random() < 0.15
            source = client.chronicle(chronicle) if is_chronicle else client.story(path)
            selection = random.choice(
                [
                    {"last": random.choice([1, 2, 50, 3000])},
                    {"latest": True},
                    {"operation_ids": ["absent", *known_ids.get(path, [])]},
                ]
            )
            with self.record_call("select", story=path, is_chronicle=is_chronicle, selection=selection) as record:
                options, tier = self.draw_read_options(client, path, can_choose_tier=not is_chronicle)
                record |= {"options": options, "tier": tier}
                result = source.replay(tier=tier, **selection, **options)
                events = source.replay(**options | {"end": result.end, "wait": 2})
                if not (result.complete and events.complete):
                    continue
                expected_events = select_events(events.events, selection)
                record["is_equal"] = result.events == expected_events
                record["missing"] = [get_key(event) for event in set(expected_events) - set(result.events)][:5]
                record["unexpected"] = [get_key(event) for event in set(result.events) - set(expected_events)][:5]
                sample = random.sample(events.events, min(len(events.events), 20))
                known_ids[path] = [event.operation_id for event in sample] + known_ids.get(path, [])[:40]

    def draw_read_options(self, client, path, can_choose_tier):
        newest = client.story(path).replay(last=20, wait=0, timeout=2)
        options, tier, end = {"timeout": 2, "wait": 2, "skip_expired": True}, None, newest.end
        max_length_ns = 10**12 if path in STORIES else 10**10
        length_ns = int(10**7 * (max_length_ns / 10**7) ** random.random())
        start = 0
        if can_choose_tier and random.random() < 0.4:
            story = client.admin(timeout=2).describe_story(path)
            bounds = [story.retained_from, story.archived_through, story.merged_through, story.complete_through]
            index = random.randrange(3)
            if all(bounds) and bounds[index] < bounds[index + 1]:
                tier, start = ["archive", "merged", "keeper"][index], bounds[index]
                end = options["end"] = random.choice([bounds[index + 1], random.randint(start, bounds[index + 1])])
        options["start"] = max(start, end - length_ns)
        for name, field in [("kinds", "kind"), ("run_ids", "run_id")]:
            values = [value for event in newest.events if (value := getattr(event, field))]
            if values and random.random() < 0.3:
                options[name] = random.choices(values, k=2)
        return options, tier

    def draw_query(self, client):
        """Returns one of STORIES or their chronicle, and the fields of its record."""
        query = {"story": random.choice([*STORIES, None]), "kinds": random.choice([[], ["probe"], ["probe", "kind-1"]])}
        return client.story(query["story"]) if query["story"] else client.chronicle(CHRONICLE), query

    def record_summaries(self):
        """The client answers a repeated summary with the default start partly from its cache."""
        client = storylog.connect(self.endpoint)
        for _ in self.iterate_steps(0.5):
            source, query = self.draw_query(client)
            query["group_by"], query["bucket_ns"] = random.choice([(["story", "kind"], None), (["run_id"], 60 * 10**9)])
            with self.record_call("summary", **query) as record:
                summary = source.summarize(
                    ["score"],
                    group_by=query["group_by"],
                    bucket=query["bucket_ns"] and query["bucket_ns"] / 1e9,
                    kinds=query["kinds"],
                    start=random.choice([None, None, f"now-{random.randint(1, 30)}s"]),
                    wait=random.choice([0, 2]),
                    timeout=2,
                )
                record |= {"start": summary.start, "end": summary.complete_through, "rows": summary.rows}

    def record_follow(self):
        """Resumes from its cursor after each error, and at random times."""
        source = storylog.connect(self.endpoint).chronicle(CHRONICLE)
        kinds, cursor = [[], ["claim", "kind-1"]][self.index], None
        for _ in self.iterate_steps(0.02):
            with (
                self.record_call("follow", kinds=kinds, keys=[], marks=[]) as record,
                source.follow(cursor=cursor, kinds=kinds, progress=True, timeout=5) as stream,
            ):
                for item in stream:
                    cursor = item.cursor
                    if isinstance(item, storylog.ProgressMark):
                        record["marks"].append([len(record["keys"]), item.complete_through])
                    else:
                        record["keys"].append(get_key(item))
                    if self.stop_event.is_set() or random.random() < 0.0001:
                        break


if __name__ == "__main__":
    AgentRecorder.run_workload(*sys.argv[1:])
