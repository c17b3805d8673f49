"""A proxy that gives an S3 server the latency and the limited throughput of a remote one."""

import contextlib
import socket
import socketserver
import threading
import time
from urllib.parse import urlsplit

from harness.proxies import serve_in_background
from harness.store import Store

CHUNK_BYTES = 64 << 10
REQUEST_PREFIXES = (b"GET /", b"PUT /", b"POST /", b"DELETE /")


class StoreProxy(socketserver.ThreadingTCPServer):
    """Delays each request by latency_s. All connections share bytes_per_second, in turns."""

    daemon_threads = True
    request_queue_size = 512

    def __init__(self, backend_url, latency_s=0, bytes_per_second=None):
        super().__init__(("127.0.0.1", 0), None)
        self.latency_s = latency_s
        self.bytes_per_second = bytes_per_second
        url = urlsplit(backend_url)
        self._backend_address = (url.hostname, url.port)
        self._lock = threading.Lock()
        self._idle_time = 0

    def finish_request(self, request, client_address):
        # A large buffer would keep taking its turns after the client has stopped reading.
        request.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CHUNK_BYTES)
        with socket.create_connection(self._backend_address) as backend:
            responses = threading.Thread(target=self._forward, args=(backend, request), daemon=True)
            responses.start()
            self._forward(request, backend, self.latency_s)
            responses.join()

    def _forward(self, source, destination, latency_s=0):
        with contextlib.suppress(OSError):
            destination.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while chunk := source.recv(CHUNK_BYTES):
                if chunk.startswith(REQUEST_PREFIXES):
                    time.sleep(latency_s)
                self._wait_for_turn(len(chunk))
                destination.sendall(chunk)
        with contextlib.suppress(OSError):
            destination.shutdown(socket.SHUT_RDWR)

    def _wait_for_turn(self, size_bytes):
        if not (bytes_per_second := self.bytes_per_second):
            return
        with self._lock:
            now = time.monotonic()
            self._idle_time = max(self._idle_time, now) + size_bytes / bytes_per_second
            delay_s = self._idle_time - now
        time.sleep(delay_s)


@contextlib.contextmanager
def start_store_proxy(store, **options):
    """Yields the Store behind a StoreProxy with options, which is its attribute proxy."""
    proxy = StoreProxy(store.environment["AWS_ENDPOINT_URL"], **options)
    with serve_in_background(proxy):
        url = f"http://127.0.0.1:{proxy.server_address[1]}"
        proxied_store = Store(store.uri, store.environment | {"AWS_ENDPOINT_URL": url})
        proxied_store.versions = store.versions
        proxied_store.proxy = proxy
        yield proxied_store
