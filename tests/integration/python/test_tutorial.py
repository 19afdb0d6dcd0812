"""Runs the commands of docs/user/campaign.md. Only the cluster's directory and endpoint differ."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

import storylog
from support.cli import BUILD_DIRECTORY, REPOSITORY_ROOT


def run_script(commands, cluster):
    script = commands.replace("/tmp/storylog", str(cluster.directory)).replace("127.0.0.1:7400", cluster.endpoint)
    environment = {name: value for name, value in os.environ.items() if name != "STORYLOG_ENDPOINT"} | {
        "PATH": os.pathsep.join([str(BUILD_DIRECTORY / "bin"), str(Path(sys.executable).parent), os.environ["PATH"]]),
        "PYTHONPATH": str(Path(storylog.__file__).parents[1]),
    }
    return subprocess.check_output(["bash", "-ec", script], cwd=REPOSITORY_ROOT, env=environment, text=True)


def test_commands_print_the_documented_results(cluster):
    page = (REPOSITORY_ROOT / "docs/user/campaign.md").read_text()
    blocks = re.findall(r"^```sh\n(.*?)^```$", page, re.MULTILINE | re.DOTALL)
    expected_line = re.search(r"both print `(.*?)`", page)[1]

    output = run_script("".join(blocks), cluster)

    assert output.count(expected_line) == 2
    records = [json.loads(line) for line in output.splitlines() if line.startswith("{")]
    assert sum(record.get("state") == "finished" for record in records) == 13
    assert sum(record.get("kind") == "result" for record in records) == 13
    assert sum("fields" in record for record in records) == 3
    assert [record["verdict"] for record in records if "verdict" in record] == ["complete", "complete"]
