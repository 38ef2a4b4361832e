"""A SOCKS5 and HTTP CONNECT proxy on loopback, which connects only to loopback."""

import base64
import socket
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from socketserver import StreamRequestHandler, ThreadingTCPServer

NAME, PASSWORD = b"ann", b"p@ss"


class Proxy(ThreadingTCPServer):
    daemon_threads, request_queue_size = True, 128

    def __init__(self, refuses: bool) -> None:
        super().__init__(("127.0.0.1", 0), Tunnel)
        self.refuses = refuses
        # What callers sent on each connection.
        self.recordings: list[bytearray] = []

    def url(self, scheme: str, password: str = "p%40ss") -> str:
        return f"{scheme}://ann:{password}@127.0.0.1:{self.server_address[1]}"


class Tunnel(StreamRequestHandler):
    server: Proxy
    rbufsize, disable_nagle_algorithm = 0, True

    def handle(self) -> None:
        with suppress(OSError, IndexError):
            is_socks = self.rfile.read(1) == b"\x05"
            if port := self.socks() if is_socks else self.http():
                with socket.create_connection(("127.0.0.1", port)) as far:
                    self.wfile.write(b"\5\0\0\1" + bytes(6) if is_socks else b"HTTP/1.1 200 \n\n")
                    self.server.recordings.append(sent := bytearray())
                    threading.Thread(target=self.carry, args=(self.connection, far, sent)).start()
                    self.carry(far, self.connection, bytearray())

    def carry(self, source: socket.socket, sink: socket.socket, recording: bytearray) -> None:
        with suppress(OSError):
            while chunk := source.recv(1 << 16):
                recording += chunk
                sink.sendall(chunk)
        with suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)

    def counted(self) -> bytes:
        return self.rfile.read(self.rfile.read(1)[0])

    def socks(self) -> int | None:
        self.counted()
        self.wfile.write(b"\5\2")
        is_known = (self.rfile.read(1), self.counted(), self.counted()) == (b"\1", NAME, PASSWORD)
        self.wfile.write(b"\1\0" if is_known else b"\1\1")
        request = self.rfile.read(10)
        if request[:8] == b"\5\1\0\1\x7f\0\0\1" and is_known and not self.server.refuses:
            return int.from_bytes(request[8:])
        self.wfile.write(b"\5\2\0\1" + bytes(6))
        return None

    def http(self) -> int | None:
        lines = list(iter(lambda: self.rfile.readline().strip(), b""))
        host, _, port = lines[0].split()[1].rpartition(b":")
        if b"Proxy-Authorization: Basic " + base64.b64encode(NAME + b":" + PASSWORD) not in lines:
            self.wfile.write(b"HTTP/1.1 407 \r\n\r\n")
        elif host != b"127.0.0.1" or self.server.refuses:
            self.wfile.write(b"HTTP/1.1 403 \r\n\r\n")
        else:
            return int(port)
        return None


@contextmanager
def proxy(refuses: bool = False) -> Iterator[Proxy]:
    with Proxy(refuses) as server:
        threading.Thread(target=server.serve_forever).start()
        try:
            yield server
        finally:
            server.shutdown()
