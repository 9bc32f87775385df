"""An HTTP proxy in front of an S3 server, which misbehaves as its `fault` says."""

import random
import time
from collections import Counter
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import urllib3

# The last four change the body of a read.
FAULTS = ("missing", "error", "disconnect", "slow", "hang", "alter", "truncate", "swap", "ignore_range")
FORWARDED_HEADERS = ("content-type", "content-range", "etag", "last-modified", "accept-ranges")


class S3Proxy(ThreadingHTTPServer):
    def __init__(self, upstream_endpoint: str) -> None:
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.endpoint, self.upstream_endpoint = f"http://127.0.0.1:{self.server_port}", upstream_endpoint
        self.fault: str | None = None
        self.request_counts = Counter[tuple[str | None, str]]()
        self.previous_body = b""


class RequestHandler(BaseHTTPRequestHandler):
    server: S3Proxy

    def forward_request(self) -> None:
        proxy, fault = self.server, self.server.fault
        proxy.request_counts[fault, self.command] += 1
        request_body = self.rfile.read(int(self.headers.get("content-length", 0)))
        if fault in ("disconnect", "hang"):
            time.sleep(20 if fault == "hang" else 0)
            return
        if fault == "error" or (fault == "missing" and self.command in ("GET", "HEAD")):
            self.send_error(503 if fault == "error" else 404)
            return
        # The test's bucket allows anonymous reads, so a read needs no valid signature.
        headers = {} if fault == "ignore_range" and self.command == "GET" else dict(self.headers)
        url = proxy.upstream_endpoint + self.path
        response = urllib3.request(
            self.command, url, body=request_body or None, headers=headers, retries=False, timeout=60
        )
        body = response.data
        if self.command == "GET" and "?" not in self.path and body and response.status < 300:
            body, proxy.previous_body = damage_body(fault, body, proxy.previous_body), body
        with suppress(ConnectionError):
            self.send_response(response.status)
            for name in filter(response.headers.get, FORWARDED_HEADERS):
                self.send_header(name, response.headers[name])
            self.send_header("content-length", str(len(body) or response.headers.get("content-length", 0)))
            self.end_headers()
            chunk_bytes = 256 if fault == "slow" else 1 << 20
            for offset in range(0, len(body), chunk_bytes):
                time.sleep(1 if proxy.fault == "slow" else 0)
                self.wfile.write(body[offset : offset + chunk_bytes])

    do_GET = do_HEAD = do_PUT = do_POST = forward_request

    def log_message(self, *_: object) -> None:
        pass


def damage_body(fault: str | None, body: bytes, previous_body: bytes) -> bytes:
    index = random.randrange(len(body))
    if fault == "alter":
        return body[:index] + bytes([body[index] ^ 1]) + body[index + 1 :]
    if fault == "swap":
        return previous_body[: len(body)].ljust(len(body), b"\0")
    return body[:index] if fault == "truncate" else body
