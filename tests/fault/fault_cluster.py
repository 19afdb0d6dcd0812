"""A local cluster whose processes, clocks and disks can be made to fail."""

import contextlib
import json
import os
import shutil
import signal
import sysconfig
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from support.cli import REPOSITORY_ROOT, run_storylog
from support.cluster import LocalCluster, run_cluster
from support.etcd import EtcdOperator
from support.http_client import HttpClient
from support.minio import BUCKET
from support.waiting import wait_until

TEST_BINARY_DIRECTORY = REPOSITORY_ROOT / "build/release/test_bin"
FAKETIME_LIBRARY = Path("/usr/lib", sysconfig.get_config_var("MULTIARCH"), "faketime/libfaketimeMT.so.1")
RECOVERY_TIMEOUT_SECONDS = 120
UNSYNCED_SECONDS = 0.3
ARCHIVE_UNSYNCED_SECONDS = 4

# With these, every handoff, trim and collection happens many times in a short run.
FAST_SETTINGS = {
    "tiers.merge_after": "500ms",
    "tiers.archive_after": "2s",
    "tiers.archive_grace": f"{ARCHIVE_UNSYNCED_SECONDS + 1}s",
    "tiers.collect_interval": "2s",
    "keeper.snapshot_interval": "1s",
}


def is_stopped(pid):
    with contextlib.suppress(FileNotFoundError):
        return all("State:\tT" in path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/status"))


def get_first_leader(description):
    return description["shards"][0]["leader"] if description["shards"] else None


def has_three_members(description):
    return description["shards"] and len(description["shards"][0]["members"]) == 3


class FaultCluster(LocalCluster):
    """Each `keep_` method is a context manager that injects a fault on entry and ends it on exit."""

    def __init__(self, directory, base_port):
        super().__init__(directory, base_port)
        self.group_ids = {}  # By node name; applied when the node restarts.
        self.archive_server = None  # A MinioServer, unless the archive is a directory.
        self.binaries = {}  # By node name; applied when the node restarts.
        self.recovery_binary = None
        self.recorder_environment = {}
        self.http_credentials = {}
        self.fault_directory = directory / "faults"
        self.fault_directory.mkdir(parents=True)

    def run_local_command(self, verb, *arguments, environment=None, **options):
        name = arguments[0] if verb == "restart" else None
        environment = {
            **(environment or {}),
            "LD_PRELOAD": "libfsync_stall.so",  # The loader would split a path at its spaces.
            "LD_LIBRARY_PATH": str(TEST_BINARY_DIRECTORY),
            "STORYLOG_FSYNC_STALL_DIRECTORY": str(self.fault_directory),
        }
        if (clock_file := self.fault_directory / f"{name}.clock").exists():
            environment["LD_PRELOAD"] += f":{FAKETIME_LIBRARY.resolve(strict=True)}"
            environment["FAKETIME_TIMESTAMP_FILE"] = str(clock_file)
            environment |= {"FAKETIME_CACHE_DURATION": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1"}
        group_id = self.group_ids.get(name)
        options.setdefault("binary", self.binaries.get(name))
        return super().run_local_command(verb, *arguments, environment=environment, group=group_id, **options)

    @contextlib.contextmanager
    def use_credentials(self):
        """Gives this process and its children the admin token of a secure cluster. Recorders get a copy to rotate."""
        status = self.run_local_command("status").record
        self.http_credentials = {"ca_file": status["ca_file"], "token": Path(status["token_file"]).read_text().strip()}
        rotated_file = shutil.copy(status["token_file"], self.directory / "recorders.token")
        self.recorder_environment = {"STORYLOG_TOKEN_FILE": str(rotated_file)}
        with mock.patch.dict(os.environ, STORYLOG_CA_FILE=status["ca_file"], STORYLOG_TOKEN_FILE=status["token_file"]):
            yield

    def create_http_client(self, name="coordinator-0"):
        return HttpClient(self, name, **self.http_credentials)

    def list_node_names(self, role=None):
        return [node["name"] for node in self.list_nodes(role)]

    def list_machine_nodes(self, name):
        """Returns the nodes that share the machine of the node `name`, including it, or the servers of its zone."""
        if zone := self.get_node(name).get("zone"):
            return [other for other in self.list_zone_nodes(zone) if not other.startswith("etcd")]
        return [other for other, label in self.machines.items() if label == self.machines.get(name)] or [name]

    def list_zone_nodes(self, zone):
        return [node["name"] for node in self.list_nodes() if node.get("zone") == zone]

    def find_etcd_leader(self):
        etcd = EtcdOperator(self)
        for name in etcd.members:
            [member] = json.loads(etcd.run_etcdctl("endpoint", "status", "--write-out=json", name=name))
            if member["Status"]["header"]["member_id"] == member["Status"].get("leader"):
                return name
        return None

    def get_data_directory(self, name):
        return Path(self.get_node(name)["data_directory"])

    def get_command_line(self, name):
        return Path(f"/proc/{self.get_node(name)['pid']}/cmdline").read_text().split("\0")[:-1]

    def start_change(self, *arguments):
        """Sends an administrative command without waiting for its result."""
        self.run_client_command(*arguments, "--timeout=50ms", expected_status=None)

    def wait_for_record(self, condition, *arguments):
        """Repeats a client command until it succeeds with a record that satisfies `condition`, and returns that."""
        results = []

        def poll_command():
            results.append(self.run_client_command(*arguments, expected_status=None))
            return results[-1].exit_status == 0 and condition(results[-1].record)

        try:
            wait_until(poll_command, RECOVERY_TIMEOUT_SECONDS)
        except AssertionError as error:
            raise AssertionError(f"{arguments} still returns {results[-1]}") from error
        return results[-1].record

    def wait_until_healthy(self):
        self.wait_for_record(lambda status: status["healthy"], "status")

    def wait_for_problem(self, text):
        self.wait_for_record(lambda status: any(text in problem for problem in status["problems"]), "status")

    def list_members(self, story):
        """Waits until the story's first shard has three keepers, and returns them, the leader first."""
        description = self.wait_for_record(has_three_members, "story", "describe", story)
        return description["shards"][0]["members"]

    def wait_for_leader(self, story):
        return get_first_leader(self.wait_for_record(get_first_leader, "story", "describe", story))

    def wait_for_watermark(self, story, watermark):
        """Waits until `watermark`, such as "archived_through", reaches the story's present complete_through."""
        command = ("story", "describe", story)
        target = self.wait_for_record(lambda record: record["complete_through"], *command)["complete_through"]
        self.wait_for_record(lambda record: (record[watermark] or "") >= target, *command)

    @contextlib.contextmanager
    def keep_paused(self, *names):
        pids = [self.get_node(name)["pid"] for name in names]
        with contextlib.ExitStack() as stack:
            for name in names:
                self.signal_node(name, signal.SIGSTOP)
                stack.callback(self.signal_node, name, signal.SIGCONT)
            wait_until(lambda: all(map(is_stopped, pids)))
            yield

    @contextlib.contextmanager
    def keep_killed(self, *names):
        with ThreadPoolExecutor(len(names)) as executor:
            list(executor.map(self.kill_node, names))
            yield
            list(executor.map(self.restart_node, names))

    @contextlib.contextmanager
    def keep_disk_fault(self, suffix, names):
        """See fsync_stall.cc for the suffixes."""
        paths = [self.fault_directory / f"{self.get_node(name)['pid']}{suffix}" for name in names]
        with contextlib.ExitStack() as stack:
            for path in paths:
                path.touch()
                stack.callback(path.unlink)
            yield lambda: any(path.stat().st_size for path in paths)

    def keep_fsync_stalled(self, *names):
        """Yields a function that returns whether any of the nodes has blocked in fsync."""
        return self.keep_disk_fault("", names)

    def keep_disk_slow(self, *names):
        return self.keep_disk_fault(".slow", names)

    def keep_disk_full(self, *names):
        return self.keep_disk_fault(".full", names)

    @contextlib.contextmanager
    def keep_powered_off(self, *names):
        """Kills the nodes, and discards what they wrote in their last moments, during which no fsync completed."""
        with self.keep_fsync_stalled(*names):
            self.save_disks(*names)
            time.sleep(UNSYNCED_SECONDS)
            with self.keep_killed(*names):
                for name in names:
                    self.retain_progress_inode(name)
                self.restore_disks(*names)
                yield

    def retain_progress_inode(self, name):
        """A keeper notices a copy of its progress file by the birth time, which a power loss does not change."""
        saved_path = self.fault_directory / name / "wal_progress"
        if saved_path.exists():
            original_path = Path(self.get_data_directory(name), "wal_progress")
            original_path.write_bytes(saved_path.read_bytes())
            original_path.rename(saved_path)

    @contextlib.contextmanager
    def keep_archive_unmounted(self):
        """Replaces the archive with an empty directory, or kills its server."""
        if self.archive_server:
            with self.archive_server.keep_killed():
                yield
            return
        archive = self.directory / "archive"
        moved_archive = archive.rename(self.fault_directory / "archive")
        archive.mkdir(exist_ok=True)
        yield
        shutil.rmtree(archive)
        moved_archive.rename(archive)

    def destroy_and_recover_etcd(self, should_kill_servers):
        """Servers that are not killed find the empty etcd, and then the recovery, by themselves."""
        etcd_members = self.list_node_names("etcd")
        merger_command = self.get_command_line("merger-0")
        settings = merger_command[merger_command.index("--set") :]
        killed_names = self.list_node_names() if should_kill_servers else etcd_members
        with ThreadPoolExecutor(len(killed_names)) as executor:
            list(executor.map(self.kill_node, killed_names))
            list(executor.map(self.wipe_node, etcd_members))
            list(executor.map(self.restart_node, etcd_members))
            run_storylog("recover", *settings, binary=self.recovery_binary)
            list(executor.map(self.restart_node, set(killed_names) - set(etcd_members)))

    def lose_recent_uploads(self, generator):
        """Deletes or truncates the archive's newest objects, as its server's power loss does. Returns their paths."""
        server = self.archive_server
        directory = server.directory / "data" / BUCKET if server else self.directory / "archive"
        with (
            self.keep_paused(*(node["name"] for node in self.list_nodes("merger") if node["pid"])),
            server.keep_killed() if server else contextlib.nullcontext(),
        ):
            synced_time = time.time() - ARCHIVE_UNSYNCED_SECONDS
            objects = [path for path in directory.rglob("*") if path.is_file()]
            paths = [path for path in objects if path.suffix != ".tmp" and path.stat().st_mtime > synced_time]
            for path in paths:
                if generator.random() < 0.5:
                    path.unlink()
                else:
                    os.truncate(path, int(path.stat().st_size * generator.random()))
        return paths

    def save_disks(self, *names):
        """Copies each running node's data directory as of one instant."""
        for name in names:
            data_directory = self.get_data_directory(name)
            with self.keep_paused(name):
                shutil.copytree(data_directory, self.fault_directory / name)

    def restore_disks(self, *names):
        """Replaces the data directories of nodes that are not running with the copies from save_disks."""
        for name in names:
            self.wipe_node(name)
            (self.fault_directory / name).rename(self.get_data_directory(name))

    def set_clock_offset(self, name, offset_seconds):
        """Steps the node's wall clock within 2 s. The first call for a node restarts it under libfaketime."""
        needs_restart = not (self.fault_directory / f"{name}.clock").exists()
        self.write_clock_offset(name, offset_seconds)
        if needs_restart:
            self.restart_node(name)

    def write_clock_offset(self, name, offset_seconds):
        temporary_file = self.fault_directory / f"{name}.new"
        temporary_file.write_text(f"{offset_seconds:+f}\n")
        temporary_file.rename(temporary_file.with_suffix(".clock"))

    def list_server_names(self):
        return [node["name"] for node in self.list_nodes() if node["role"] != "etcd"]

    def restart_servers_with_clock_offset(self, offset_seconds):
        names = self.list_server_names()
        with self.keep_killed(*names):
            for name in names:
                self.write_clock_offset(name, offset_seconds)

    def restart_alone_with_clock_offset(self, names, offset_seconds):
        """Restarts nodes while only etcd answers them, for longer than a coordinator waits for other nodes."""
        for name in names:
            self.kill_node(name)
            self.write_clock_offset(name, offset_seconds)
        other_names = [name for name in self.list_server_names() if name not in names]
        with ThreadPoolExecutor(len(names)) as executor, self.keep_paused(*other_names):
            restarts = executor.map(self.restart_node, names)
            time.sleep(5)
        list(restarts)


def run_fault_cluster(directory, settings=None, **node_counts):
    return run_cluster(directory, FAST_SETTINGS | (settings or {}), cluster_class=FaultCluster, **node_counts)
