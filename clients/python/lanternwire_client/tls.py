"""A TLS connection to a gateway's site (docs/spec/http.md).

Python's own `ssl` can't ask for an Ed25519 certificate, and seldom has a post-quantum key exchange.
"""

import asyncio
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from ipaddress import ip_address
from typing import TypeVar

from cryptography import x509
from cryptography.hazmat.bindings.openssl.binding import Binding
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.x509.verification import PolicyBuilder, Store, VerificationError
from OpenSSL import SSL

from .codec import Invalid, require
from .documents import Site

CHUNK = 1 << 16

T = TypeVar("T")


@cache
def _context(wants_key: bool) -> SSL.Context:
    """It judges no certificate, but does check that its key has signed the handshake."""
    context = SSL.Context(SSL.TLS_CLIENT_METHOD)
    context.set_min_proto_version(SSL.TLS1_3_VERSION)
    context.set_alpn_protos([b"http/1.1"])
    if wants_key:
        Binding.lib.SSL_CTX_set1_sigalgs_list(context._context, b"ed25519")
    return context


@cache
def _roots() -> Store:
    roots = ssl.create_default_context().get_ca_certs(binary_form=True)
    require(roots, "this system has no root certificates")
    return Store([x509.load_der_x509_certificate(root) for root in roots])


def _name(host: str) -> x509.DNSName | x509.IPAddress:
    with suppress(ValueError):
        return x509.IPAddress(ip_address(host))
    return x509.DNSName(host)


class Connection:
    def __init__(self, site: Site, ends: tuple[asyncio.StreamReader, asyncio.StreamWriter]) -> None:
        self._reader, self._writer = ends
        self._tls = SSL.Connection(_context(bool(site.key)))
        if isinstance(_name(site.address.host), x509.DNSName):
            self._tls.set_tlsext_host_name(site.address.host.encode())
        self._tls.set_connect_state()

    @staticmethod
    async def open(site: Site, checks_key: bool) -> "Connection":
        one = Connection(site, await asyncio.open_connection(site.address.host, site.address.port))
        try:
            await one._drive(one._tls.do_handshake)
            if checks_key or not site.key:
                one._check(site)
            return one
        except BaseException:
            one.close()
            raise

    def _check(self, site: Site) -> None:
        try:
            own, *rest = self._tls.get_peer_cert_chain(as_cryptography=True) or []
            if site.key:
                is_listed = own.public_key() == Ed25519PublicKey.from_public_bytes(site.key)
                return require(is_listed, "it shows another key than the one that is listed")
            policy = PolicyBuilder().store(_roots())
            policy.build_server_verifier(_name(site.address.host)).verify(own, rest)
        except (ValueError, x509.InvalidVersion, VerificationError) as error:
            raise Invalid(f"its certificate doesn't hold: {error}") from None

    async def send(self, data: bytes) -> None:
        await self._drive(lambda: self._tls.sendall(data))

    async def receive(self) -> bytes:
        """Some bytes, or none once the server has ended its side."""
        with suppress(EOFError):
            return await self._drive(lambda: self._tls.recv(CHUNK))
        return b""

    def close(self) -> None:
        self._writer.close()

    async def _drive(self, step: Callable[[], T]) -> T:
        while True:
            try:
                return step()
            except SSL.WantReadError:
                pass
            except SSL.ZeroReturnError:
                raise EOFError from None
            except SSL.Error as error:
                raise Invalid(f"TLS has failed: {error}") from None
            finally:
                self._flush()
            if not (data := await self._reader.read(CHUNK)):
                raise EOFError
            self._tls.bio_write(data)

    def _flush(self) -> None:
        with suppress(SSL.WantReadError):
            while True:
                self._writer.write(self._tls.bio_read(CHUNK))
