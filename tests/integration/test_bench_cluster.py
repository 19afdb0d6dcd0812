"""The scripts in bench/cluster, with a loopback address for each host. No test asserts a speed."""

import random
import shutil
import subprocess
import sys

import pytest

from support.cli import REPOSITORY_ROOT

SCRIPT_DIRECTORY = REPOSITORY_ROOT / "bench/cluster"


def run_script(name, *arguments):
    return subprocess.check_output([sys.executable, SCRIPT_DIRECTORY / name, *arguments], text=True)


def test_full_size_has_248_server_cores():
    lines = run_script("make_hosts.py", *(f"host-{index}" for index in range(256))).splitlines()
    counts = {role: len(names) for role, *names in map(str.split, lines)}
    assert (counts.pop("load"), counts.pop("follower")) == (120, 12)
    assert 2 * sum(counts.values()) == 248


@pytest.mark.skipif(not shutil.which("minio"), reason="minio is not installed; run `make tools`")
def test_reports_the_phases_of_a_campaign_start(tmp_path):
    subnet = f"127.{random.randint(1, 254)}.{random.randint(1, 254)}"
    names = [f"{subnet}.{index}" for index in range(1, 13)]
    (tmp_path / "hosts").write_text(run_script("make_hosts.py", *names))

    def run_on_all_hosts(*arguments):
        processes = []
        for name in names:
            options = [f"--hosts={tmp_path / 'hosts'}", f"--host={name}"]
            options += [f"--{kind}-directory={tmp_path / kind / name}" for kind in ("data", "log", "output")]
            processes.append(subprocess.Popen([sys.executable, SCRIPT_DIRECTORY / "run_host.py", *options, *arguments]))
        assert [process.wait() for process in processes] == [0] * len(names)

    seconds = {
        "warmup": 1,
        "normal": 2,
        "ramp": 1,
        "early": 0,
        "steady": 2,
        "keeper-pause": 6,
        "pause": 2,
        "power-loss": 0,
    }
    try:
        run_on_all_hosts("start")
        options = [f"--{name}-seconds={value}" for name, value in seconds.items()]
        run_on_all_hosts("run", *options, "--scale=0.002", "small", "--threads=1", "--append-timeout=5s")
    finally:
        run_on_all_hosts("delete")

    report = run_script("report.py", tmp_path / "output", "small")
    tables = {section.split()[0].rstrip(","): section.splitlines()[1:] for section in report.split("## ")[1:]}
    phases = {name: values for name, *values in map(str.split, filter(None, tables["Phases"]))}
    assert phases["phase"] == ["normal", "campaign/ramp", "campaign/steady", "campaign", "keeper-pause"]
    assert int(phases["offered_per_second"][2]) > 3 * int(phases["offered_per_second"][0]) > 0
    assert int(phases["new_epochs"][-1]) > 0
    assert int(phases["max_hot_shards"][-1]) > 0
    assert "paused for" in tables["Processes"][1]
    stages = [row.split() for row in tables["Stages"] if row.startswith("campaign/steady final")]
    assert len(stages) == 2
    assert all(0 < float(half) <= float(most) <= float(last) for *_, half, most, last in stages)
    header, *events = map(str.split, filter(None, tables["Events"]))
    slowest = next(dict(zip(header, row, strict=True)) for row in events if row[:2] == ["keeper-pause", "final"])
    assert slowest["latency"] == phases["time_to_final_max"][-1]
    assert {slowest["writer"], slowest["reader"]} <= set(names)
    assert 5 <= int(slowest["second"]) < 11
    assert "violation_count=0" in report
    assert "keeper_wal_bytes" in report
