"""Follows docs/operator/upgrades.md in steps, so that faults can be injected between them."""

import functools

from support.releases import CURRENT_BINARY, NEXT_BINARY, NEXT_VERSION, install_release, list_machines


class RollingUpgrade:
    """Upgrades the first machine, rolls it back, upgrades all machines, and finalizes the upgrade."""

    def __init__(self, cluster, print_step=print):
        self.cluster = cluster
        self.print_step = print_step
        machines = list_machines(cluster)
        installations = [(machines[0], NEXT_BINARY), (machines[0], CURRENT_BINARY)]
        installations += [(names, NEXT_BINARY) for names in machines]
        self.steps = [functools.partial(self.install_binary, *arguments) for arguments in installations]
        self.steps.append(self.finalize_upgrade)
        self.finished_count = 0

    def run_steps(self, fraction):
        """Runs those of the first `fraction` of all steps that have not run."""
        while self.finished_count < min(len(self.steps), int(fraction * len(self.steps))):
            self.cluster.wait_until_healthy()
            self.steps[self.finished_count]()
            self.finished_count += 1

    def install_binary(self, names, binary):
        self.print_step("install_release", binary.name, *names)
        self.cluster.binaries |= dict.fromkeys(names, binary)
        install_release(self.cluster, names, binary)

    def finalize_upgrade(self):
        self.print_step("finalize_upgrade")
        status = self.cluster.run_client_command("upgrade", "finalize", "--timeout=2m").record
        assert status["cluster_version"] == NEXT_VERSION
        self.cluster.recovery_binary = NEXT_BINARY
