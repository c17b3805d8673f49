"""A TCP load balancer and a DNS server."""

import contextlib
import itertools
import select
import socket
import socketserver
import struct
import threading


class TcpBalancer(socketserver.ThreadingTCPServer):
    """Assigns each connection to the next backend, as a Kubernetes Service does."""

    def __init__(self, backends, listen_address=("127.0.0.1", 0)):
        super().__init__(listen_address, None)
        self._backends = itertools.cycle(backends)
        self._is_closed = False

    def choose_backend(self):
        return next(self._backends).grpc_address.split(":")

    def finish_request(self, request, client_address):
        with (
            contextlib.suppress(OSError),
            socket.create_connection(self.choose_backend()) as backend,
        ):
            while not self._is_closed:
                for source in select.select([request, backend], [], [], 0.05)[0]:
                    if not (data := source.recv(1 << 16)):
                        return
                    (backend if source is request else request).sendall(data)

    def server_close(self):
        """Returns once every connection is closed."""
        self._is_closed = True
        super().server_close()


class DnsServer(socketserver.UDPServer):
    """Answers each query of type A with its attribute host, and a TTL of 0."""

    def __init__(self, host, listen_address=("127.0.0.1", 0)):
        super().__init__(listen_address, None)
        self.host = host

    def find_host(self, name):
        return self.host

    def finish_request(self, request, client_address):
        query, server_socket = request
        question = query[12 : query.index(0, 12) + 5]
        labels, offset = [], 0
        while length := question[offset]:
            labels.append(question[offset + 1 : offset + 1 + length].decode())
            offset += 1 + length
        answer = b""
        if question.endswith(struct.pack(">2H", 1, 1)) and (
            host := self.find_host(".".join(labels))
        ):
            answer = struct.pack(">3HIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(host)
        header = query[:2] + struct.pack(">5H", 0x8180, 1, bool(answer), 0, 0)
        server_socket.sendto(header + question + answer, client_address)


@contextlib.contextmanager
def serve_in_background(server):
    threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
    with server:
        try:
            yield server
        finally:
            server.shutdown()
