"""The workloads of exports, which need pyarrow. It is run like fault.agents.recorder."""

import random
import sys
from pathlib import Path

import pyarrow.parquet

import storylog
from fault.agents.recorder import CHRONICLE, AgentRecorder, compute_digest
from storylog import export

COLUMN_NAMES = ["timestamp_ns", "story", "operation_id", "kind", "run_id"]


def describe_table(table):
    payloads = (
        binary if text is None else text.encode()
        for text, binary in zip(table["payload"].to_pylist(), table["payload_binary"].to_pylist(), strict=True)
    )
    rows = zip(*(table[name].to_pylist() for name in COLUMN_NAMES), payloads, strict=True)
    return {"row_count": table.num_rows, "digest": compute_digest(rows)}


class ExportRecorder(AgentRecorder):
    def record_exports(self):
        """Replaces one file with random ranges, and records whether a failure has changed it."""
        client, path = storylog.connect(self.endpoint), Path(self.directory, "export.parquet")
        path.touch()
        for _ in self.iterate_steps(2):
            source, query = self.draw_query(client)
            previous_content = path.read_bytes()
            with self.record_call("export", **query) as record:
                options = {"kinds": query["kinds"], "wait": random.choice([0, 2]), "timeout": random.choice([0.01, 2])}
                verdict = export.write_parquet(source, path, f"now-{random.randint(1, 30)}s", **options)
                record |= {"start": verdict.start, "end": verdict.complete_through}
                record |= describe_table(pyarrow.parquet.read_table(path))
            if record["error"]:
                with self.record_call("failed_export", is_file_unchanged=path.read_bytes() == previous_content):
                    pass

    def record_backups(self):
        """After each increment, the whole directory must be the chronicle up to its verdict."""
        client, directory = storylog.connect(self.endpoint), Path(self.directory, "backup")
        for _ in self.iterate_steps(8):
            with self.record_call("backup", story=None, kinds=[], start=0) as record:
                record["end"] = export.write_backup(client, CHRONICLE, directory).complete_through
                tables = map(pyarrow.parquet.read_table, sorted(directory.glob("*.parquet")))
                record |= describe_table(pyarrow.concat_tables(tables))


if __name__ == "__main__":
    ExportRecorder.run_workload(*sys.argv[1:])
