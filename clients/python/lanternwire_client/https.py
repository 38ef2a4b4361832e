"""Requests to a gateway, over HTTP/1.1 (docs/spec/http.md)."""

import asyncio
from collections.abc import AsyncGenerator
from dataclasses import dataclass

import h11

from .codec import Invalid, require
from .documents import Site
from .tls import Connection

MEDIA_TYPE = b"application/vnd.lanternwire"
OLD_VERSION, NEW_VERSION = 410, 501


class OtherRelease(Invalid):
    def __init__(self, status: int) -> None:
        older = "the servers are older than this client, so their operators must upgrade"
        newer = "the servers are newer than this client, so upgrade it"
        super().__init__(newer if status == OLD_VERSION else older)


@dataclass(frozen=True)
class Request:
    # What follows the network's root.
    path: str
    # With one it is a POST.
    body: bytes | None = None
    # The most that is read in answer.
    limit: int = 512 << 10


class Exchange:
    """A connection, which has one request at a time."""

    def __init__(self, connection: Connection) -> None:
        self.connection, self._http = connection, h11.Connection(h11.CLIENT)
        self._held, self._allowed = bytearray(), 0
        self.loop = asyncio.get_running_loop()

    async def begin(self, site: Site, network: bytes, request: Request) -> None:
        """Sends the request, and takes the head of its answer."""
        host, port, body = site.address.host, site.address.port, request.body
        authority = (f"[{host}]" if ":" in host else host) + f":{port}" * (port != 443)
        headers = [(b"host", authority.encode()), (b"user-agent", b"lanternwire")]
        if body is not None:
            headers += [(b"content-type", MEDIA_TYPE), (b"content-length", b"%d" % len(body))]
        path = f"{site.path}/v1/{network.hex()[:16]}/{request.path}"
        first = h11.Request(method="GET" if body is None else "POST", target=path, headers=headers)
        events = first, h11.Data(body or b""), h11.EndOfMessage()
        await self.connection.send(b"".join(self._http.send(one) or b"" for one in events))
        head, self._allowed = await self._event(), request.limit
        if not isinstance(head, h11.Response) or (b"content-type", MEDIA_TYPE) not in head.headers:
            raise Invalid("it doesn't answer as a gateway does")
        if head.status_code in (OLD_VERSION, NEW_VERSION):
            raise OtherRelease(head.status_code)
        require(head.status_code in (200, 503), f"it refuses with status {head.status_code}")

    async def response(self) -> bytes | None:
        """The next one, or None at the end of the body."""
        while len(self._held) < (end := 4 + int.from_bytes(self._held[:4])):
            if not isinstance(event := await self._event(), h11.Data):
                return None
            self._held += event.data
            self._allowed -= len(event.data)
            require(self._allowed >= 0, "it sends more than an answer to that request can hold")
        response, self._held = self._held[4:end], self._held[end:]
        return bytes(response)

    def renew(self) -> bool:
        """Whether it can take another request."""
        if self._held or self._http.states != {h11.CLIENT: h11.DONE, h11.SERVER: h11.DONE}:
            return False
        self._http.start_next_cycle()
        return True

    async def _event(self) -> object:
        try:
            while (event := self._http.next_event()) is h11.NEED_DATA:
                self._http.receive_data(await self.connection.receive())
        except h11.RemoteProtocolError as error:
            raise Invalid(f"HTTP has failed: {error}") from None
        return event


class Session:
    """Requests that a gateway may link. It keeps one idle connection, the last to be used."""

    def __init__(self, network: bytes, checks_keys: bool = True) -> None:
        self._network, self._checks_keys = network, checks_keys
        self._idle: tuple[Site, Exchange] | None = None

    def close(self) -> None:
        if self._idle and not self._idle[1].loop.is_closed():
            self._idle[1].connection.close()
        self._idle = None

    async def ask(self, site: Site, request: Request) -> AsyncGenerator[bytes, None]:
        """Gives each encoded response as it comes. The caller sets the time limit."""
        exchange = await self._begin(site, request)
        try:
            while (response := await exchange.response()) is not None:
                yield response
        finally:
            if exchange.renew():
                self.close()
                self._idle = site, exchange
            else:
                exchange.connection.close()

    async def _begin(self, site: Site, request: Request) -> Exchange:
        # A connection ends with the event loop that made it.
        if self._idle and self._idle[1].loop.is_closed():
            self._idle = None
        idle = self._idle[1] if self._idle and self._idle[0] == site else None
        if idle:
            self._idle = None
        exchange = idle or Exchange(await Connection.open(site, self._checks_keys))
        try:
            await exchange.begin(site, self._network, request)
            return exchange
        except BaseException as error:
            exchange.connection.close()
            # The gateway may have closed it meanwhile, and every request is safe to send twice.
            if idle and isinstance(error, OSError | Invalid):
                return await self._begin(site, request)
            raise
