"""Machines that are made of namespaces, and run the shell blocks of a page of the manual."""

import contextlib
import json
import re
import shutil
import socket
import subprocess

from fault.network import PrivateNetwork
from support.cli import REPOSITORY_ROOT

STAND_IN_DIRECTORY = REPOSITORY_ROOT / "tests/packaging/stand_ins"
SERVER_ADDRESSES = ["10.0.0.1", "10.0.0.2", "10.0.0.3"]
WORKSTATION_ADDRESS = "10.0.0.100"
UNSHARE = ["unshare", "--mount", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
END_MARKER = "end of the commands\n"

# Writes to /etc, /usr and /var go to a tmpfs, so the host does not change. A new /run hides the host's systemd.
MOUNT_COMMANDS = """
mount -t tmpfs tmpfs /run
for name in etc usr var; do
  mkdir /run/$name.{upper,work}
  mount -t overlay -o lowerdir=/$name,upperdir=/run/$name.upper,workdir=/run/$name.work overlay /$name
done
mount -t tmpfs tmpfs /var/lib/etcd -o uid=$(id -u etcd),mode=700
mount -t tmpfs tmpfs /var/log
mount -t tmpfs -o mode=755 tmpfs /mnt
mount --mkdir --bind ../shared /mnt/shared
"""


class Machine:
    """A root shell with its own network, mount and pid namespaces. Its processes end with it."""

    def __init__(self, directory, address):
        self.address = address
        self.home_directory = directory / address
        shutil.rmtree(self.home_directory, ignore_errors=True)  # Of a replaced machine with this address.
        self.home_directory.mkdir()
        self.process = subprocess.Popen(
            [*UNSHARE, "bash", "-euo", "pipefail"],
            cwd=self.home_directory,
            env={"HOME": self.home_directory, "PATH": f"{STAND_IN_DIRECTORY}:/usr/bin:/usr/sbin"},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            start_new_session=True,  # Linux shares the CPU among sessions, and each node of the other tests has one.
        )

    def start(self):
        self.run_commands(MOUNT_COMMANDS)
        self.run_commands("trap 'tail --lines=15 /var/log/{etcd,storylog@*}.log >&2' ERR")
        # The neighbour tables of other machines stay valid for a replacement with this address.
        mac_address = "02:00:" + socket.inet_aton(self.address).hex(":")
        link = f"link add to-{self.process.pid} up master switch type veth peer eth0 address {mac_address}"
        subprocess.run(["ip", *link.split(), "netns", str(self.process.pid)], check=True)
        self.run_commands(f"ip link set lo up\nip link set eth0 up\nip address add {self.address}/24 dev eth0\n")

    def run_commands(self, commands):
        """Returns the standard output. The first command that fails ends the shell, and so the test."""
        self.process.stdin.write(f"{{\n{commands}\n}} </dev/null\necho {END_MARKER}")
        self.process.stdin.flush()
        output = ""
        while (line := self.process.stdout.readline()) != END_MARKER:
            assert line, f"a command failed on {self.address}:\n{commands}\n{output}"
            output += line
        return output

    def close(self):
        self.process.kill()
        self.process.communicate()


class Site:
    """A workstation with the Debian package in dist/, and three servers, on one bridge."""

    def __init__(self, stack, directory, package):
        self.stack = stack
        self.directory = directory
        (directory / "shared").mkdir()
        subprocess.run(["ip", "link", "add", "switch", "up", "type", "bridge"], check=True)
        self.workstation = self.start_machine(WORKSTATION_ADDRESS)
        self.servers = [self.start_machine(address) for address in SERVER_ADDRESSES]
        (self.workstation.home_directory / "dist").mkdir()
        shutil.copy(package, self.workstation.home_directory / "dist")

    def start_machine(self, address):
        machine = self.stack.enter_context(contextlib.closing(Machine(self.directory, address)))
        machine.start()
        return machine

    def run_blocks(self, blocks, servers=None):
        """Runs each block where its first line says, and returns the last output. The last server is the newest."""
        machines_by_comment = {
            "# On the workstation": [self.workstation],
            "# On each machine": servers or self.servers,
            "# On each other machine": self.servers[:-1],
            "# On one machine": self.servers[:1],
        }
        for block in blocks:
            for machine in machines_by_comment[block.splitlines()[0]]:
                output = machine.run_commands(block)
        return output


@contextlib.contextmanager
def run_site(directory, package):
    with PrivateNetwork(), contextlib.ExitStack() as stack:
        yield Site(stack, directory, package)


def read_blocks(page):
    """Returns the shell blocks under each second-level heading."""
    sections = re.split(r"^## ", (REPOSITORY_ROOT / page).read_text(), flags=re.MULTILINE)[1:]
    return {
        text.splitlines()[0]: re.findall(r"^```sh\n(.*?)^```$", text, re.MULTILINE | re.DOTALL) for text in sections
    }


def read_deployment_steps():
    return [block for blocks in read_blocks("docs/operator/deployment.md").values() for block in blocks]


def parse_records(output):
    return [json.loads(line) for line in output.splitlines()]
