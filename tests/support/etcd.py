"""Operates on the etcd members of a LocalCluster, with the commands of docs/operator/operations.md."""

import json
import shutil
import subprocess
from pathlib import Path

from support.cli import REPOSITORY_ROOT
from support.waiting import wait_until

# The directories of each version's programs, by the name of its origin. `make tools` installs the others.
ETCD_DIRECTORIES = {"installed": Path(shutil.which("etcd")).parent} | {
    path.parent.name: path for path in sorted(REPOSITORY_ROOT.glob("build/etcd/*/bin"))
}


class EtcdOperator:
    def __init__(self, cluster):
        self.cluster = cluster
        self.members = {member["name"]: member for member in cluster.list_nodes("etcd")}
        self.commands = {
            name: Path(f"/proc/{member['pid']}/cmdline").read_text().split("\0")[:-1]
            for name, member in self.members.items()
        }

    def get_option(self, name, option):
        return dict(argument.partition("=")[::2] for argument in self.commands[name])[option]

    def get_peer_url(self, name):
        return self.get_option(name, "--initial-advertise-peer-urls")

    def make_etcdctl_command(self, *arguments, name="etcd-0"):
        command = ["etcdctl", f"--endpoints={self.members[name]['address']}", *arguments]
        for option, file_name in {"cacert": "ca.crt", "cert": "node.crt", "key": "node.key"}.items():
            command.append(f"--{option}={self.cluster.directory}/certificates/{file_name}")
        return command

    def run_etcdctl(self, *arguments, name="etcd-0"):
        """Repeats a command on one member until it succeeds, and returns its output."""
        command = self.make_etcdctl_command(*arguments, name=name)

        def attempt_command():
            process = subprocess.run(command, stdout=subprocess.PIPE, text=True)
            return process.returncode == 0 and process

        return wait_until(attempt_command).stdout

    def get_revision(self, name="etcd-0"):
        fields = self.run_etcdctl("get", "/storylog/cluster", "--write-out=fields", name=name)
        return int(fields.split('"Revision" :')[1].split()[0])

    def list_keys(self):
        return self.run_etcdctl("get", "--prefix", "--keys-only", "/").split()

    def destroy_member(self, name):
        if self.cluster.get_node(name)["pid"]:
            self.cluster.kill_node(name)
        if Path(self.members[name]["data_directory"]).exists():
            self.cluster.wipe_node(name)

    def restore_snapshot(self, path, *options):
        """Replaces the data of every member, and leaves the members stopped."""
        for name in self.members:
            self.destroy_member(name)
            keys = ["--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls"]
            member_options = [f"{key}={self.get_option(name, key)}" for key in keys]
            program = shutil.which("etcdutl") or "etcdctl"  # etcd 3.4 has no etcdutl.
            subprocess.run([program, "snapshot", "restore", path, *options, *member_options], check=True)

    def remove_member(self, name):
        members = json.loads(self.run_etcdctl("member", "list", "--write-out=json"))["members"]
        (member_id,) = (member["ID"] for member in members if member["name"] == name)
        self.run_etcdctl("member", "remove", f"{member_id:x}")

    def add_member(self, name):
        output = self.run_etcdctl("member", "add", name, f"--peer-urls={self.get_peer_url(name)}")
        initial_cluster = output.split('ETCD_INITIAL_CLUSTER="')[1].split('"')[0]
        command = [*self.commands[name], "--initial-cluster-state=existing", f"--initial-cluster={initial_cluster}"]
        with subprocess.Popen(command, stderr=subprocess.DEVNULL) as process:
            try:
                self.run_etcdctl("endpoint", "health", name=name)
            finally:
                process.terminate()
        self.cluster.restart_node(name)
