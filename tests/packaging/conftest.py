import fcntl
import os
import subprocess

import pytest

from support.cli import REPOSITORY_ROOT
from support.shell_machines import UNSHARE, run_site


@pytest.fixture(scope="session")
def find_package(tmp_path_factory):
    """A function that returns the package with a file name suffix."""
    if not (REPOSITORY_ROOT / "build/portable").exists():
        pytest.skip("`make build-portable` needs micromamba")
    # The workers of one run share the parent of their base directories, and only the first builds the packages.
    base_directory = tmp_path_factory.getbasetemp()
    directory = (base_directory.parent if "PYTEST_XDIST_WORKER" in os.environ else base_directory) / "dist"
    command = [REPOSITORY_ROOT / "scripts/build-packages", REPOSITORY_ROOT / "build/portable", directory]
    with directory.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not directory.with_suffix(".done").exists():
            directory.mkdir(exist_ok=True)
            subprocess.check_output(command, env=os.environ | {"PATH": "/usr/bin:/usr/sbin", "PYTHONPATH": ""}, cwd="/")
            directory.with_suffix(".done").touch()
    return lambda suffix: next(directory.glob(f"*{suffix}"))


@pytest.fixture
def site(find_package, tmp_path):
    if subprocess.call([*UNSHARE, "true"]) != 0:
        pytest.skip("namespaces need root")
    with run_site(tmp_path, find_package(".deb")) as site:
        yield site
