"""A webhook receiver that appends each message to a file before it acknowledges it. Arguments: PORT FILE."""

import json
import sys
from http.server import BaseHTTPRequestHandler, HTTPServer


class Handler(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        body = self.rfile.read(byte_count := int(self.headers["content-length"]))
        if len(body) < byte_count:
            return
        message = {name: self.headers[f"webhook-{name}"] for name in ("id", "timestamp", "signature")}
        with open(sys.argv[2], "ab", buffering=0) as file:
            file.write(f"\n{json.dumps(message | {'path': self.path, 'body': body.decode()})}".encode())
        self.send_response(204)
        self.end_headers()


if __name__ == "__main__":
    HTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
