"""An HTTPS proxy in front of a LocalCluster's etcd, which emulates a faulty member."""

import contextlib
import http.client
import json
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def is_read_only(target, request):
    """Returns whether etcd answers the request without an entry in its Raft log."""
    if target != "/v3/kv/txn":
        return target == "/v3/kv/range"
    return all("request_range" in operation for operation in request.get("success", []) + request.get("failure", []))


class RequestHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_arguments):
        pass

    def handle(self):
        proxy = self.server
        self.upstream = http.client.HTTPSConnection(proxy.etcd_address, context=proxy.client_context)
        with contextlib.closing(self.upstream), contextlib.suppress(OSError, http.client.HTTPException, ValueError):
            super().handle()

    def send_upstream(self, request):
        self.upstream.request("POST", self.path, json.dumps(request))
        return self.upstream.getresponse()

    def forward_request(self, request):
        response = self.send_upstream(request)
        return response.status, json.load(response)

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        if self.path == "/v3/watch":
            self.close_connection = True
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            for line in self.send_upstream(request):
                self.server.watches_enabled.wait()
                self.wfile.write(b"%x\r\n%s\r\n" % (len(line), line))
            return
        status, reply = self.server.filter_request(self.path, request, self.forward_request)
        body = json.dumps(reply).encode()
        self.wfile.write(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))


class EtcdProxy(ThreadingHTTPServer):
    """`filter_request(target, request, forward_request)` returns the HTTP status and reply of all but watches."""

    request_queue_size = 256

    def __init__(self, cluster):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        certificates = cluster.directory / "certificates"
        self.client_context = ssl.create_default_context(cafile=certificates / "ca.crt")
        server_context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
        for context in (self.client_context, server_context):
            context.load_cert_chain(certificates / "node.crt", certificates / "node.key")
        self.socket = server_context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.etcd_address = cluster.get_node("etcd-0")["address"]
        self.address = f"127.0.0.1:{self.server_address[1]}"
        self.filter_request = lambda _target, request, forward_request: forward_request(request)
        self.watches_enabled = threading.Event()
        self.watches_enabled.set()
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *exception):
        self.watches_enabled.set()
        self.shutdown()
        super().__exit__(*exception)
