"""A stand-in for a gateway on loopback, which answers as a test tells it to."""

import ssl
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from tempfile import NamedTemporaryFile

from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric.ec import EllipticCurvePrivateKey
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

Key = Ed25519PrivateKey | EllipticCurvePrivateKey
PEM = serialization.Encoding.PEM


def certificate(key: Key, host: str, issuer: Key | None = None) -> x509.Certificate:
    """A server's, signed by the root `issuer`. Without one it is a root's own."""
    signer, now = issuer or key, datetime.now(UTC)
    own, root = (x509.Name.from_rfc4514_string(f"CN={name}") for name in (host, "root"))
    uses = x509.KeyUsage(bool(issuer), False, False, False, False, not issuer, False, False, False)
    made = (
        x509.CertificateBuilder(root, own if issuer else root, key.public_key(), 1)
        .not_valid_before(now - timedelta(1))
        .not_valid_after(now + timedelta(1))
        .add_extension(x509.BasicConstraints(not issuer, None), True)
        .add_extension(uses, True)
        .add_extension(x509.AuthorityKeyIdentifier(b"root", None, None), False)
        .add_extension(x509.SubjectAlternativeName([x509.DNSName(host)]), False)
    )
    return made.sign(signer, None if isinstance(signer, Ed25519PrivateKey) else hashes.SHA256())


def private_pem(key: Key) -> bytes:
    return key.private_bytes(PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption())


def framed(response: bytes) -> bytes:
    return len(response).to_bytes(4) + response


class Gateway(ThreadingHTTPServer):
    def __init__(self, body: Callable[[], Iterable[bytes]]) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.body, self.status, self.media_type = body, 200, "application/vnd.lanternwire"
        # Each request's path and headers, and whether its connection resumed a session.
        self.asked: list[tuple[str, dict[str, str], bool]] = []

    def handle_error(self, request: object, client_address: object) -> None:
        """Callers that refuse its certificate hang up."""


class Handler(BaseHTTPRequestHandler):
    server: Gateway
    protocol_version = "HTTP/1.1"

    def do_GET(self) -> None:
        self.rfile.read(int(self.headers.get("content-length", 0)))
        self.server.asked.append((self.path, dict(self.headers), self.connection.session_reused))
        with suppress(OSError):
            self.send_response_only(self.server.status)
            self.send_header("content-type", self.server.media_type)
            self.send_header("transfer-encoding", "chunked")
            self.end_headers()
            for piece in self.server.body():
                self.wfile.write(b"%x\r\n%b\r\n" % (len(piece), piece))
            self.wfile.write(b"0\r\n\r\n")

    do_POST = do_GET


@contextmanager
def gateway(
    body: Callable[[], Iterable[bytes]] = list, *identities: tuple[Key, x509.Certificate]
) -> Iterator[Gateway]:
    """It shows a fresh key, unless it is given any."""
    context, fresh = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), Ed25519PrivateKey.generate()
    for key, shown in identities or [(fresh, certificate(fresh, "localhost"))]:
        with NamedTemporaryFile(buffering=0) as file:
            file.write(private_pem(key) + shown.public_bytes(PEM))
            context.load_cert_chain(file.name)
    with Gateway(body) as server:
        server.socket = context.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield server
        finally:
            server.shutdown()
