"""Runs a MinIO server on loopback."""

import contextlib
import os
import subprocess
from xml.etree import ElementTree

from support.waiting import wait_until

BUCKET = "archive"
ACCESS_KEY_ID = "test-access-key"
SECRET_ACCESS_KEY = "test-secret-key"


class MinioServer:
    def __init__(self, directory, port, log_file=None):
        self.directory = directory
        self.address = f"127.0.0.1:{port}"
        self.log_file = log_file
        self.process = None
        # MinIO treats each directory in its data directory as a bucket.
        (directory / "data" / BUCKET).mkdir(parents=True)
        self.secret_file = directory / "secret"
        self.secret_file.write_text(f"{SECRET_ACCESS_KEY}\n")

    def get_settings(self):
        return {
            "archive.s3.endpoints": f"http://{self.address}",
            "archive.s3.buckets": BUCKET,
            "archive.s3.access_key_id": ACCESS_KEY_ID,
            "archive.s3.secret_access_key_file": self.secret_file,
        }

    def start_process(self):
        environment = {
            "PATH": os.environ["PATH"],
            "HOME": str(self.directory),
            "MINIO_UPDATE": "off",
            "MINIO_BROWSER": "off",
            "MINIO_DOMAIN": "localhost",
            "MINIO_ROOT_USER": ACCESS_KEY_ID,
            "MINIO_ROOT_PASSWORD": SECRET_ACCESS_KEY,
        }
        command = ["minio", "server", "--quiet", "--address", self.address, self.directory / "data"]
        self.process = subprocess.Popen(command, env=environment, stdout=self.log_file, stderr=self.log_file)

    def create_temporary_credentials(self):
        """Returns the entries of a credentials file, from the server's security token service."""
        command = ["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:sts"]
        command += ["--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}", "--data", "Action=AssumeRole&Version=2011-06-15"]
        reply = wait_until(lambda: subprocess.run([*command, f"http://{self.address}/"], capture_output=True).stdout)
        names = {
            "aws_access_key_id": "AccessKeyId",
            "aws_secret_access_key": "SecretAccessKey",
            "aws_session_token": "SessionToken",
        }
        return {name: ElementTree.fromstring(reply).findtext(f".//{{*}}{element}") for name, element in names.items()}

    def kill_process(self):
        self.process.kill()
        self.process.wait()

    @contextlib.contextmanager
    def keep_killed(self):
        self.kill_process()
        yield
        self.start_process()
