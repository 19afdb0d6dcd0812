"""The command runs in an empty network namespace, so that it cannot reach a cluster at the default address."""

import json
import os
import subprocess

import pytest

from support.cli import STORYLOG_BINARY


def test_an_empty_endpoint_variable_is_an_error():
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip("a network namespace needs root")
    command = ["unshare", "--net", STORYLOG_BINARY, "replay", "lab/run", "--timeout", "200ms"]
    process = subprocess.run(command, env=os.environ | {"STORYLOG_ENDPOINT": ""}, capture_output=True)
    assert "STORYLOG_ENDPOINT, is empty" in json.loads(process.stdout)["message"]
