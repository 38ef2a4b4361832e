"""Requests to a gateway, by `docs/spec/http.md`. All that comes back is signed, so no key is checked."""

import asyncio
import ssl
from collections.abc import AsyncGenerator
from contextlib import closing
from ipaddress import ip_address

import h11

from .formats import Value, require

TLS = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TLS.check_hostname, TLS.verify_mode = False, ssl.CERT_NONE


async def responses(
    to: Value, network: bytes, path: str, body: bytes
) -> AsyncGenerator[bytes, None]:
    """Each as it comes, from a witness's own gateway. With a body the request is a POST."""
    host, http, held = to.peers.host.decode(), h11.Connection(h11.CLIENT), b""
    require(ip_address(host).is_loopback, "the audit sends load only to loopback")
    reader, writer = await asyncio.open_connection(host, to.public_port, ssl=TLS)
    with closing(writer):
        head = f"{'POST' if body else 'GET'} /v1/{network.hex()[:16]}/{path}".split()
        fields = [("host", host), ("content-length", str(len(body)))]
        for one in h11.Request(method=head[0], target=head[1], headers=fields), h11.Data(body):
            writer.write(http.send(one))
        while not isinstance(event := http.next_event(), h11.EndOfMessage):
            if event is h11.NEED_DATA:
                if not (data := await reader.read(1 << 16)):
                    return
                http.receive_data(data)
            elif isinstance(event, h11.Response):
                require(event.status_code in (200, 429, 503), f"{path} got {event.status_code}")
            elif isinstance(event, h11.Data):
                held += event.data
            while len(held) >= (end := 4 + int.from_bytes(held[:4])):
                response, held = held[4:end], held[end:]
                yield response
