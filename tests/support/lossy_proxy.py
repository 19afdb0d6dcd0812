"""An HTTP proxy that makes its clients retry requests that the server has executed."""

import contextlib
import http.server
import threading


@contextlib.contextmanager
def run_lossy_proxy(api):
    """Forwards POSTs to `api`, and answers the first with 503. Yields its URL and the list of forwarded bodies."""
    bodies = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            headers = {name: value for name, value in self.headers.items() if name.startswith("Content-")}
            response = api.send_request(self.path, body, expected_status=None, headers=headers)
            bodies.append(body)
            self.send_response(503 if len(bodies) == 1 else response.status)
            self.send_header("Content-Length", str(len(response.body)))
            self.end_headers()
            self.wfile.write(response.body)

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.02,), daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}", bodies
        finally:
            server.shutdown()
