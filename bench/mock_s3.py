"""An S3 server on loopback that delays and counts requests. It has no authentication, and stores each object as a file.

It keeps no index, so a program may write objects directly into its directory.
"""

import asyncio
import collections
import contextlib
import itertools
import multiprocessing
import os
import socket
import urllib.parse
from collections.abc import Iterator
from multiprocessing.connection import Connection
from pathlib import Path

MAX_LISTED_KEY_COUNT = 1000
Response = tuple[int, bytes, dict[str, str]]


def make_error(status: int, code: str) -> Response:
    return status, f"<Error><Code>{code}</Code></Error>".encode(), {}


def iterate_objects(bucket: Path, prefix: str, start_after: str, is_recursive: bool) -> Iterator[tuple[str, str]]:
    """Yields keys and their XML elements in key order. `prefix` is empty or ends with a slash."""
    try:
        entries = {prefix + entry.name + "/" * entry.is_dir(): entry for entry in os.scandir(bucket / prefix)}
    except FileNotFoundError:
        return
    for key in sorted(entries):
        if not key.endswith("/"):
            if key > start_after:
                yield key, f"<Contents><Key>{key}</Key><Size>{entries[key].stat().st_size}</Size></Contents>"
        elif not is_recursive:
            if key > start_after and any(iterate_objects(bucket, key, "", is_recursive=True)):
                yield key, f"<CommonPrefixes><Prefix>{key}</Prefix></CommonPrefixes>"
        elif key > start_after or start_after.startswith(key):
            yield from iterate_objects(bucket, key, start_after, is_recursive)


def list_objects(bucket: Path, query: dict[str, str]) -> Response:
    limit = min(int(query.get("max-keys", MAX_LISTED_KEY_COUNT)), MAX_LISTED_KEY_COUNT)
    start_after = query.get("continuation-token") or query.get("start-after", "")
    iterator = iterate_objects(bucket, query.get("prefix", ""), start_after, "delimiter" not in query)
    objects = list(itertools.islice(iterator, limit + 1))
    body = "".join(element for _, element in objects[:limit])
    if len(objects) > limit:
        body += f"<NextContinuationToken>{objects[limit - 1][0]}</NextContinuationToken>"
    body += f"<IsTruncated>{str(len(objects) > limit).lower()}</IsTruncated>"
    return 200, f"<ListBucketResult>{body}</ListBucketResult>".encode(), {}


def read_object(path: str, byte_range: str) -> Response:
    try:
        descriptor = os.open(path, os.O_RDONLY)
    except FileNotFoundError:
        return make_error(404, "NoSuchKey")
    try:
        size = os.fstat(descriptor).st_size
        first, last = map(int, byte_range.removeprefix("bytes=").split("-"))
        if first >= size:
            return make_error(416, "InvalidRange")
        content = os.pread(descriptor, min(last + 1, size) - first, first)
        return 206, content, {"Content-Range": f"bytes {first}-{first + len(content) - 1}/{size}"}
    finally:
        os.close(descriptor)


class RequestHandler:
    """Runs in the server's process."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.delay_seconds = 0.0
        self.request_counts: collections.Counter[str] = collections.Counter()

    def execute_request(self, method: str, target: str, headers: dict[str, str], body: bytes) -> Response:
        url_path, _, query = target.partition("?")
        bucket, _, key = urllib.parse.unquote(url_path[1:]).partition("/")
        if ".." in (bucket, *key.split("/")):
            return make_error(400, "InvalidArgument")
        if not key:
            parameters = dict(urllib.parse.parse_qsl(query))
            self.request_counts[f"LIST {parameters.get('prefix', '').partition('/')[0]}"] += 1
            return list_objects(self.directory / bucket, parameters)
        self.request_counts[f"{method} {key.partition('/')[0]}"] += 1
        path = f"{self.directory}/{bucket}/{key}"
        if method == "GET":
            return read_object(path, headers["range"])
        if method == "DELETE":
            Path(path).unlink(missing_ok=True)
            return 204, b"", {}
        Path(path).parent.mkdir(parents=True, exist_ok=True)
        Path(path).write_bytes(body)
        return 200, b"", {"ETag": '"0"'}

    async def serve_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                request_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")
                headers = {name.lower(): value.strip() for name, _, value in (line.partition(":") for line in lines)}
                if "expect" in headers:
                    writer.write(b"HTTP/1.1 100 Continue\r\n\r\n")
                body = await reader.readexactly(int(headers.get("content-length", 0)))
                if self.delay_seconds:
                    await asyncio.sleep(self.delay_seconds)
                method, target, _ = request_line.split()
                status, content, reply_headers = self.execute_request(method, target, headers, body)
                reply_headers["Content-Length"] = str(len(content))
                header_lines = "".join(f"{name}: {value}\r\n" for name, value in reply_headers.items())
                writer.write(f"HTTP/1.1 {status} Status\r\n{header_lines}\r\n".encode() + content)
                await writer.drain()

    async def serve_requests(self, listener: socket.socket, control: Connection) -> None:
        def answer_control_message() -> None:
            self.delay_seconds = control.recv()
            control.send(self.request_counts)
            self.request_counts.clear()

        asyncio.get_running_loop().add_reader(control.fileno(), answer_control_message)
        server = await asyncio.start_server(self.serve_connection, sock=listener, backlog=4096)
        await server.serve_forever()


def run_server(directory: Path, listener: socket.socket, control: Connection) -> None:
    asyncio.run(RequestHandler(directory).serve_requests(listener, control))


class MockS3:
    """Each subdirectory of `directory` is a bucket. The server is a child process."""

    def __init__(self, directory: Path) -> None:
        self._control, child_control = multiprocessing.Pipe()
        with socket.create_server(("127.0.0.1", 0)) as listener:
            self.endpoint = f"http://127.0.0.1:{listener.getsockname()[1]}"
            self._process = multiprocessing.Process(target=run_server, args=(directory, listener, child_control))
            self._process.start()

    def start_interval(self, delay_seconds: float) -> collections.Counter[str]:
        """Sets the delay. Returns the previous interval's requests by method and first key part, as in "GET packs"."""
        self._control.send(delay_seconds)
        return collections.Counter(self._control.recv())

    def close(self) -> None:
        self._process.kill()
        self._process.join()
