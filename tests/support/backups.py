"""Runs `storylog backup`."""

import shutil

from support.cli import run_storylog
from support.recovery import restore_archive


def format_settings(settings):
    return [f"--set={key}={value}" for key, value in settings.items()]


class BackupLocation:
    """`settings` name the location and the archive."""

    def __init__(self, settings):
        self.options = format_settings(settings)

    @classmethod
    def in_directory(cls, directory, archive_directory):
        return cls({"backup.directory": directory, "archive.directory": archive_directory})

    def run_command(self, verb, *arguments, **options):
        return run_storylog("backup", verb, *self.options, *arguments, **options)

    def create_backup(self):
        return self.run_command("create").record["name"]

    def list_names(self):
        return [record["name"] for record in self.run_command("list").records]

    def restore_cluster(self, cluster, name, **options):
        """Loses all disks and the directory archive of a local cluster, and restores it. Returns the output."""
        cluster.stop_nodes()
        shutil.rmtree(cluster.directory / "archive")
        records = self.run_command("restore", name).records
        restore_archive(cluster, **options)
        return records
