"""An in-memory S3 server on loopback, for responses that MinIO cannot produce on demand.

It does not verify signatures; tests/test_s3.py covers those.
"""

import contextlib
import re
import threading
import time
from dataclasses import dataclass
from datetime import UTC, datetime
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from harness.store import Store

CHUNK_INTERVAL_S = 2


@dataclass
class Request:
    method: str
    path: str
    query: dict
    headers: Message
    body: bytes

    @property
    def access_key_id(self):
        return re.search(r"Credential=([^/]+)", self.headers["Authorization"])[1]


def make_error(status, code, **headers):
    return status, f"<Error><Code>{code}</Code></Error>".encode(), headers


@contextlib.contextmanager
def serve_http(handle_request, host="127.0.0.1"):
    """Yields the URL of a server that answers with handle_request(Request).

    That returns (status, body) or (status, body, headers). A body that is a list is sent as one
    chunk per CHUNK_INTERVAL_S.
    """

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        def answer_request(self):
            url = urlsplit(self.path)
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            query = dict(parse_qsl(url.query))
            request = Request(self.command, unquote(url.path), query, self.headers, body)
            status, body, headers = (*handle_request(request), {})[:3]
            chunks = body if isinstance(body, list) else [body]
            self.send_response_only(status)
            for name, value in (headers | {"Content-Length": sum(map(len, chunks))}).items():
                self.send_header(name.replace("_", "-"), value)
            self.end_headers()
            for index, chunk in enumerate(chunks):
                time.sleep(CHUNK_INTERVAL_S if index > 0 else 0)
                self.wfile.write(chunk)

        do_GET = do_PUT = do_POST = do_DELETE = answer_request  # noqa: N815

    class Server(ThreadingHTTPServer):
        # A reader of the change log opens 32 connections at once.
        request_queue_size = 512

    with Server((host, 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        try:
            yield f"http://{host}:{server.server_port}"
        finally:
            server.shutdown()


class MockS3(contextlib.ExitStack):
    """intercept_request(Request) may change the request, or return a response in its place."""

    def __init__(self, host="127.0.0.1"):
        super().__init__()
        # By key: the content and the modification time.
        self.objects = {}
        self.intercept_request = lambda request: None
        self._lock = threading.Lock()
        self.url = self.enter_context(serve_http(self._handle_request, host))

    def make_store(self, **variables):
        """variables give the credentials; the default is a fixed key."""
        fixed_key = {"AWS_ACCESS_KEY_ID": "fixed", "AWS_SECRET_ACCESS_KEY": "secret"}
        return Store("s3://bucket", {"AWS_ENDPOINT_URL": self.url} | (variables or fixed_key))

    def put_object(self, key, content):
        self.objects[key] = (content, datetime.now(UTC))

    def _handle_request(self, request):
        if response := self.intercept_request(request):
            return response
        key = request.path.removeprefix("/bucket/")
        with self._lock:
            if "prefix" in request.query:
                return 200, self._list_objects(request.query["prefix"])
            if request.method == "GET":
                return self._read_object(key, request.headers.get("Range"))
            if request.method == "DELETE":
                self.objects.pop(key, None)
            elif "If-None-Match" in request.headers and key in self.objects:
                return make_error(412, "PreconditionFailed")
            else:
                self.put_object(key, request.body)
            return 200, b""

    def _read_object(self, key, byte_range):
        if key not in self.objects:
            return make_error(404, "NoSuchKey")
        content = self.objects[key][0]
        if byte_range is None:
            return 200, content
        first, _, last = byte_range.removeprefix("bytes=").partition("-")
        part = content[int(first) : int(last) + 1 if last else None]
        if not part:
            return make_error(416, "InvalidRange")
        content_range = f"bytes {first}-{int(first) + len(part) - 1}/{len(content)}"
        return 206, part, {"Content_Range": content_range}

    def _list_objects(self, prefix):
        entries = "".join(
            f"<Contents><Key>{escape(key)}</Key><Size>{len(content)}</Size>"
            f"<LastModified>{modified.isoformat()}</LastModified></Contents>"
            for key, (content, modified) in sorted(self.objects.items())
            if key.startswith(prefix)
        )
        return f"<ListBucketResult>{entries}</ListBucketResult>".encode()
