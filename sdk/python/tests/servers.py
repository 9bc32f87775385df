"""HTTP servers on the loopback interface that stand in for a node, or for a proxy of one."""

import json
import ssl
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import urllib3


class Request(BaseHTTPRequestHandler):
    body: bytes
    extra_headers: tuple[tuple[str, str], ...] = ()

    def send_json(self, document: Any, status: int = 200) -> None:
        self.send_content(json.dumps(document).encode(), status)

    def send_content(self, content: bytes, status: int) -> None:
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(content)))
        for name, value in self.extra_headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    def forward_to(self, node_url: str, **options: Any) -> urllib3.BaseHTTPResponse:
        headers = dict(self.headers)
        return urllib3.request(
            self.command, node_url + self.path, body=self.body, headers=headers, timeout=180, **options
        )


@contextmanager
def run_server(handle_request: Callable[[Request], object], tls_context: ssl.SSLContext | None = None) -> Iterator[str]:
    """Yields the server's URL."""

    class Handler(Request):
        def do_GET(self) -> None:
            self.body = self.rfile.read(int(self.headers.get("content-length", 0)))
            with suppress(ConnectionError):
                handle_request(self)

        def do_POST(self) -> None:
            self.do_GET()

    class Server(ThreadingHTTPServer):
        request_queue_size = 128

    with Server(("127.0.0.1", 0), Handler) as server:
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            yield f"http{'s' if tls_context else ''}://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


@contextmanager
def run_proxy(node_url: str, rewrite_response: Callable[[str, Any], Any]) -> Iterator[str]:
    """`rewrite_response` receives each request's path and the node's JSON body."""

    def forward_request(request: Request) -> None:
        response = request.forward_to(node_url)
        # A slow block on a busy machine must not change a test's result.
        document = rewrite_response(request.path, response.json() | {"withheld_reason": None})
        request.send_json(document, 400 if document.get("error") else response.status)

    with run_server(forward_request) as url:
        yield url


def create_refusal(code: str, is_retryable: bool = False) -> dict[str, Any]:
    return {"error": {"code": code, "message": code, "retryable": is_retryable}}
