"""Installs each package outside the checkout, and runs the steering loop with it."""

import os
import re
import shutil
import subprocess
import sys

import pytest

from support.cli import REPOSITORY_ROOT
from support.markdown import list_links
from support.secure_cluster import SecureCluster

EXAMPLES_DIRECTORY = REPOSITORY_ROOT / "examples"
PYTHON_VERSIONS = ["3.10", "3.11", "3.12", "3.13", "3.14"]


def run_command(*command, **variables):
    """Returns the output of a command whose environment does not lead to the build directory."""
    environment = os.environ | {"PATH": "/usr/bin:/usr/sbin", "PYTHONPATH": ""} | variables
    return subprocess.check_output(command, env=environment, cwd="/", text=True)


def check_cpp_consumer(directory, cluster, cmake_option):
    shutil.copytree(REPOSITORY_ROOT / "tests/packaging/consumer", directory)
    shutil.copy(EXAMPLES_DIRECTORY / "append_and_replay.cc", directory)
    run_command("cmake", "-S", directory, "-B", directory / "build", "-GNinja", cmake_option)
    run_command("cmake", "--build", directory / "build")
    assert run_command(directory / "build/append_and_replay", cluster.endpoint).endswith('{"step":3}\ncomplete\n')


def install_in_virtual_environment(directory, version, *pip_arguments):
    """Returns the interpreter of a new environment."""
    run_command(REPOSITORY_ROOT / f"build/interpreters/{version}/bin/python", "-m", "venv", directory)
    run_command(directory / "bin/pip", "install", "--no-cache-dir", *pip_arguments)
    return directory / "bin/python"


def check_steering_loop(interpreter, cluster):
    agent = EXAMPLES_DIRECTORY / "steering_agent.py"
    output = run_command(interpreter, agent, f"--endpoint={cluster.endpoint}")
    assert output.count("launching") == 12


def check_shared_libraries(path):
    lines = run_command("objdump", "--private-headers", path).splitlines()
    libraries = {line.split()[1] for line in lines if "NEEDED" in line and "ld-linux" not in line}
    assert libraries - {"libdl.so.2", "libm.so.6", "libpthread.so.0", "libgcc_s.so.1"} == {"libc.so.6"}
    assert max(map(int, re.findall(r"GLIBC_2\.(\d+)", " ".join(lines)))) <= 28
    assert not any("RPATH" in line or "RUNPATH" in line for line in lines)


@pytest.mark.parametrize("version", PYTHON_VERSIONS)
def test_wheel_is_self_contained(find_package, cluster, tmp_path, version):
    wheel = find_package(f"cp{version.replace('.', '')}-manylinux_2_28_*.whl")
    interpreter = install_in_virtual_environment(tmp_path, version, "--no-index", wheel)
    check_steering_loop(interpreter, cluster)
    run_command(interpreter, REPOSITORY_ROOT / "tests/packaging/append_before_exit.py", cluster.endpoint)
    *events, _ = cluster.run_client_command("replay", "wheel/exit").records
    assert sorted(event["kind"] for event in events) == ["asyncio", "atexit", "fork", "forkserver", "log", "spawn"]
    package_directory = tmp_path / f"lib/python{version}/site-packages/storylog"
    check_shared_libraries(next(package_directory.glob("*.so")))
    for pattern in ["py.typed", "_native.pyi", "../storylog-*/**/libssl.txt"]:
        assert list(package_directory.glob(pattern))
    assert (tmp_path / "bin/storylog-mcp").exists()


def test_tarball_is_relocatable(find_package, cluster, tmp_path):
    prefix = tmp_path / "any prefix"
    prefix.mkdir()
    run_command("tar", "--extract", "--strip-components=1", "--file", find_package(".tar.gz"), "-C", prefix)
    shutil.unpack_archive(find_package(f"cp3{sys.version_info.minor}-*.whl"), tmp_path / "python", "zip")

    demo = prefix / "share/doc/storylog/examples/demo.py"
    assert "ok: " in run_command(sys.executable, demo, prefix / "bin/storylog", PYTHONPATH=str(tmp_path / "python"))
    check_shared_libraries(prefix / "bin/storylog")
    assert (prefix / "share/doc/storylog/licenses/libssl.txt").exists()
    check_cpp_consumer(tmp_path / "consumer", cluster, f"-DCMAKE_PREFIX_PATH={prefix}")
    for header in prefix.glob("include/storylog/*"):
        includes = [line.split()[1] for line in header.read_text().splitlines() if line.startswith("#include")]
        assert all(name.startswith('"storylog/') or "." not in name for name in includes)


def test_links_of_the_packaged_manual_lead_to_files(find_package, tmp_path):
    run_command("tar", "--extract", "--strip-components=1", "--file", find_package(".tar.gz"), "-C", tmp_path)
    manual_directory = tmp_path / "share/doc/storylog"
    patterns = ["*.md", "docs/*.md", "docs/user/*.md", "docs/operator/*.md"]
    pages = [page for pattern in patterns for page in manual_directory.glob(pattern)]
    assert {"README.md", "known-issues.md"} <= {page.name for page in pages}
    assert [(page, path) for page in pages for path, _ in list_links(page) if not path.exists()] == []


def test_debian_package_passes_lintian(find_package):
    assert run_command("lintian", "--allow-root", "--fail-on=none", find_package(".deb")) == ""


@pytest.mark.skipif(subprocess.call(["unshare", "--mount", "true"]) != 0, reason="a mount namespace needs root")
@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_debian_package_runs_a_node_as_its_service_user(find_package, start_cluster, tmp_path):
    cluster = start_cluster(is_secure=True)
    credentials = SecureCluster(cluster)
    script = REPOSITORY_ROOT / "tests/packaging/check-debian-package"
    arguments = [find_package(".deb"), tmp_path, cluster.get_node("etcd-0")["address"], credentials.ca_file.parent]
    output = run_command(
        script,
        *arguments,
        STORYLOG_ENDPOINT=cluster.endpoint,
        STORYLOG_CA_FILE=str(credentials.ca_file),
        STORYLOG_TOKEN=credentials.admin_token,
    )
    assert '"payload":"installed"' in output
    assert '"verdict":"complete"' in output


@pytest.mark.soak
@pytest.mark.timeout(3600)
@pytest.mark.parametrize("version", PYTHON_VERSIONS)
def test_pip_builds_from_a_git_url(cluster, tmp_path, version):
    interpreter = REPOSITORY_ROOT / f"build/interpreters/{version}/bin/python"
    options = ["--no-index", "--no-build-isolation", "--no-cache-dir", f"--wheel-dir={tmp_path}"]
    run_command(interpreter, "-m", "pip", "wheel", *options, f"git+{REPOSITORY_ROOT.as_uri()}")
    (wheel,) = tmp_path.glob("*.whl")
    check_steering_loop(install_in_virtual_environment(tmp_path / "environment", version, "--no-index", wheel), cluster)


@pytest.mark.soak
@pytest.mark.timeout(3600)
def test_fetch_content_builds_from_a_git_url(cluster, tmp_path):
    check_cpp_consumer(tmp_path / "consumer", cluster, f"-DREPOSITORY_URL={REPOSITORY_ROOT.as_uri()}")
