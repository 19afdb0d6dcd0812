"""The workloads of tokens and quotas. It is run like fault.agents.recorder."""

import dataclasses
import os
import random
import sys
import time
from pathlib import Path

import storylog
from fault.agents.recorder import AgentRecorder
from storylog.admin import Grant

TOKEN_CHRONICLE, RATE_CHRONICLE, BYTES_CHRONICLE = "agents-tokens", "agents-rate", "agents-bytes"
TOKEN_STORY, RATE_STORY, BYTES_STORY = STORIES = [
    f"{chronicle}/story" for chronicle in (TOKEN_CHRONICLE, RATE_CHRONICLE, BYTES_CHRONICLE)
]
QUOTA_EVENTS_PER_SECOND = 100
QUOTA_BYTES = 10_000
QUOTA_STORY_COUNT = 2
# A token is refused about a second after its revocation. The samples of a healthy status are at least 0.25 s apart.
MAX_HEALTHY_SAMPLE_COUNT = 20


def replace_token_file(path, token):
    new_path = path.with_suffix(".new")
    new_path.write_text(token + "\n")
    new_path.rename(path)


class AccessRecorder(AgentRecorder):
    def record_append(self, call, story, payload=b"", **fields):
        with self.record_call(call, story=story.path, operation_id=os.urandom(12).hex(), **fields) as record:
            record["timestamp"] = story.append(payload, operation_id=record["operation_id"], timeout=2).timestamp
        return record

    def record_creation(self, admin, grants, lifetime_seconds=None):
        """Returns None if the call fails."""
        with self.record_call("create_token") as record:
            created = admin.create_token("agent", grants, expires=lifetime_seconds)
            record |= {"token_id": created.description.id, "secret": created.token}
            return created
        return None

    def record_revocation(self, admin, token_id):
        with self.record_call("revoke_token", token_id=token_id) as record:
            admin.revoke_token(token_id)
        return not record["error"]

    def record_rotations(self):
        """Replaces the token of all other recorders, and revokes the former one at once."""
        admin = storylog.connect(self.endpoint, token_file=Path(self.directory, "admin.token")).admin(timeout=2)
        former_ids = []
        for _ in self.iterate_steps(4):
            if created := self.record_creation(admin, [Grant("admin", None)]):
                replace_token_file(Path(os.environ["STORYLOG_TOKEN_FILE"]), created.token)
                former_ids = [token_id for token_id in former_ids if not self.record_revocation(admin, token_id)]
                former_ids.append(created.description.id)

    def record_tokens(self):
        """Uses each token before and after its expiry or revocation."""
        client = storylog.connect(self.endpoint)
        admin = client.admin(timeout=2)
        for step in self.iterate_steps(0.1):
            rights = [["read", "write"], ["write"], ["read"], []][step % 4]
            grants = [Grant(right, TOKEN_CHRONICLE) for right in rights] + [Grant("admin", "other")]
            has_expiry = self.index == 1
            created = self.record_creation(admin, grants, random.uniform(0.5, 2) if has_expiry else None)
            if not created:
                continue
            token = {"rights": rights, "expires_at": created.description.expires_at, "has_revocation": False}
            with (
                self.record_call("connect", token=token) as record,
                storylog.connect(self.endpoint, token=created.token) as user,
            ):
                self.record_token_lifetime(client, user, created.description.id, token)
            self.record_refusal(client, token, [record])
            with self.record_call("list_tokens", token=token) as record:
                listed = [item for item in admin.list_tokens() if item.id == created.description.id]
                record["descriptions"] = list(map(dataclasses.asdict, listed))
                record["is_used"] = any(item.last_used_at for item in listed)

    def record_token_lifetime(self, client, user, token_id, token):
        """Returns once the token has been refused a few times, or should have been."""
        admin, refusal_count, time_before = client.admin(timeout=2), 0, None
        token |= {"is_revoked": False, "healthy_sample_count": 0}
        for step in self.iterate_steps(0):
            if step >= 3 and not token["expires_at"] and not token["is_revoked"]:
                token["has_revocation"] = True
                token["is_revoked"] = self.record_revocation(admin, token_id)
            if token["is_revoked"]:
                with self.record_call("get_status"):
                    token["healthy_sample_count"] += admin.get_status().is_healthy
            records = self.record_token_uses(user, token=token, time_before=time_before)
            refusal_count += self.record_refusal(client, token, records)
            time_before = self.read_cluster_time(client) or time_before
            if refusal_count > 2 or token["healthy_sample_count"] > MAX_HEALTHY_SAMPLE_COUNT + 2:
                return
            time.sleep(0.25)

    def read_cluster_time(self, client):
        return self.record_append("read_time", client.story(TOKEN_STORY)).get("timestamp")

    def record_refusal(self, client, token, records):
        """Returns whether one of `records` is UNAUTHENTICATED, and records that one with a later cluster time."""
        refusal = next((record for record in records if record["error"] == "UNAUTHENTICATED"), None)
        if refusal:
            with self.record_call("token_refusal", token=token, refusal=refusal) as record:
                record["time_after"] = self.read_cluster_time(client)
        return refusal is not None

    def record_token_uses(self, user, **fields):
        story = user.story(TOKEN_STORY)
        records = [self.record_append("token_append", story, required_rights=["write"], **fields)]
        for call, required_rights, send_request in [
            ("token_replay", ["read"], lambda: story.replay(last=1, timeout=2)),
            ("token_summary", ["read"], lambda: story.summarize(timeout=2)),
            ("token_claim", ["read", "write"], lambda: story.claim("job", "owner", lease=0.1, timeout=2)),
            ("token_listing", ["admin"], user.admin(timeout=2).list_tokens),
        ]:
            with self.record_call(call, required_rights=required_rights, **fields) as record:
                send_request()
            records.append(record)
        return records

    def record_rate_quota(self):
        """Appends as fast as the quota permits, in periods of 10 s."""
        story = storylog.connect(self.endpoint).story(RATE_STORY)
        while not self.stop_event.is_set():
            with self.record_call("rate_period", acknowledged_count=0) as period:
                while time.monotonic() < period["start_time"] + 10 and not self.stop_event.is_set():
                    period["acknowledged_count"] += not self.record_append("rate_append", story)["error"]

    def record_bytes_quota(self):
        story, acknowledged_bytes = storylog.connect(self.endpoint).story(BYTES_STORY), 0
        for _ in self.iterate_steps(0.2):
            record = self.record_append("bytes_append", story, bytes(1000), earlier_bytes=acknowledged_bytes)
            acknowledged_bytes += 1000 * (record["error"] in (None, "OUTCOME_UNKNOWN"))

    def record_story_quota(self):
        """Creates one story more than a new chronicle's quota permits. No two creations overlap."""
        admin = storylog.connect(self.endpoint).admin(timeout=2)
        for step in self.iterate_steps(4):
            with self.record_call("story_quota", created_count=0) as record:
                admin.set_quota(f"agents-stories-{step}", story_count=QUOTA_STORY_COUNT)
                time.sleep(2)
                for index in range(QUOTA_STORY_COUNT + 1):
                    admin.create_story(f"agents-stories-{step}/{index}")
                    record["created_count"] += 1


if __name__ == "__main__":
    AccessRecorder.run_workload(*sys.argv[1:])
