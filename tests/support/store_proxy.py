"""An HTTP proxy on loopback that injects the failures of S3 in front of the tests' object store."""

import base64
import contextlib
import hashlib
import http.client
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit


class StoreProxy(ThreadingHTTPServer):
    """Like a bucket with Object Lock, it refuses a PUT without a checksum.

    `faults` has, for each kind of write, the functions that answer the next such requests.
    """

    def __init__(self, store_endpoint):
        super().__init__(("127.0.0.1", 0), _Request)
        self.store_address = urlsplit(store_endpoint).netloc
        self.endpoint = f"http://127.0.0.1:{self.server_port}"
        self.faults = {"probe": [], "creation": [], "part": [], "completion": []}
        self.is_down = False
        self.removed_headers = {"transfer-encoding"}
        self.expired_key = None
        self.upload_count = 0
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *arguments):
        self.shutdown()
        super().__exit__(*arguments)


class _Request(BaseHTTPRequestHandler):
    def answer_request(self):
        self.body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        kind = {"PUT": "part", "POST": "completion"}.get(self.command) if "uploadId=" in self.path else None
        kind = kind or {"POST": "creation"}.get(self.command)
        if ".shardfold-probe" in self.path:
            kind = "probe"
        checksum = base64.b64encode(hashlib.md5(self.body).digest()).decode()
        with contextlib.suppress(ConnectionError):
            if self.server.is_down:
                self.send_failure(503, "ServiceUnavailable")
            elif self.server.expired_key and f"Credential={self.server.expired_key}" in self.path:
                self.send_failure(400, "ExpiredToken")
            elif self.command == "PUT" and self.headers["Content-MD5"] != checksum:
                self.send_failure(400, "InvalidRequest")
            elif faults := self.server.faults.get(kind):
                faults.pop(0)(self)
            else:
                self.server.upload_count += kind == "creation"
                self.send_reply(*self.forward_request())

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer_request  # noqa: N815

    def forward_request(self):
        with contextlib.closing(http.client.HTTPConnection(self.server.store_address)) as connection:
            connection.request(self.command, self.path, self.body, dict(self.headers))
            response = connection.getresponse()
            headers = [
                item for item in response.getheaders() if item[0].lower() not in self.server.removed_headers
            ]
            return response.status, headers, response.read()

    def send_reply(self, status, headers, body):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(b"" if self.command == "HEAD" else body)

    def send_failure(self, status, code):
        self.send_reply(status, [], f'<?xml version="1.0"?><Error><Code>{code}</Code></Error>'.encode())

    def send_after_whitespace(self, duration_seconds):
        self.send_reply(200, [], b'<?xml version="1.0" encoding="UTF-8"?>')
        for _ in range(20 * duration_seconds):
            self.wfile.write(b" ")
            time.sleep(0.05)
        self.wfile.write(self.forward_request()[2].rpartition(b"?>")[2])

    def log_message(self, *arguments):
        pass
