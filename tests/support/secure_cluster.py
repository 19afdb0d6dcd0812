"""Clients of a local cluster that was started with --secure."""

import socket
import ssl
from pathlib import Path

import storylog
from support.cli import run_storylog
from support.frames import REPLY, decode_message, encode_frame, encode_message, exchange_frame

TOKEN_METHOD = 18


class SecureCluster:
    def __init__(self, local):
        status = local.run_local_command("status").record
        self.local = local
        self.ca_file = Path(status["ca_file"])
        self.certificate_file = self.ca_file.with_name("node.crt")
        self.key_file = self.ca_file.with_name("node.key")
        self.admin_token = Path(status["token_file"]).read_text().strip()
        self.addresses = {node["name"]: node["address"] for node in status["nodes"]}

    def run_command(self, token, *arguments, **options):
        environment = {
            "STORYLOG_ENDPOINT": self.local.endpoint,
            "STORYLOG_CA_FILE": str(self.ca_file),
            "STORYLOG_TOKEN": token,
        }
        return run_storylog(*arguments, environment=environment, **options)

    def run_admin_command(self, *arguments, **options):
        return self.run_command(self.admin_token, *arguments, **options)

    def create_token(self, *right_options):
        return self.run_admin_command("token", "create", "test", *right_options).record

    def connect_client(self, token):
        return storylog.connect(self.local.endpoint, ca_file=self.ca_file, token=token)

    def call_method(self, token, node_name, method, body=b"", certificate=None):
        """Sends one request straight to a node. Returns the numeric error code, or None, and the reply's body."""
        host, port = self.addresses[node_name].split(":")
        context = ssl.create_default_context(cafile=self.ca_file)
        if certificate:
            context.load_cert_chain(*certificate)
        connection = context.wrap_socket(socket.create_connection((host, port), timeout=60), server_hostname=host)
        with connection, connection.makefile("rwb") as stream:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            if token:
                stream.write(encode_frame(encode_message(token.encode()), call_id=0, method=TOKEN_METHOD))
            frame_type, reply = exchange_frame(stream, encode_frame(body, method=method))
        return None if frame_type == REPLY else decode_message(reply)[1], reply
