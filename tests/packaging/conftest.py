import os
import subprocess

import pytest

from support.cli import REPOSITORY_ROOT


@pytest.fixture(scope="session")
def find_package(tmp_path_factory):
    """A function that returns the package with a file name suffix."""
    if not (REPOSITORY_ROOT / "build/portable").exists():
        pytest.skip("`make build-portable` needs micromamba")
    directory = tmp_path_factory.mktemp("dist")
    command = [REPOSITORY_ROOT / "scripts/build-packages", REPOSITORY_ROOT / "build/portable", directory]
    subprocess.check_output(command, env=os.environ | {"PATH": "/usr/bin:/usr/sbin", "PYTHONPATH": ""}, cwd="/")
    return lambda suffix: next(directory.glob(f"*{suffix}"))
