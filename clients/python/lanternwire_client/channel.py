"""A caller's end of a connection: the mask and the seal (docs/spec/channel.md)."""

import asyncio
import os
import secrets
import socket
import struct
from contextlib import suppress
from enum import IntEnum

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .codec import Invalid, hashed, require
from .hpke import x_wing_sender
from .signed import verifies

HEADER = struct.Struct(">IBB")
SALT, TAG, MAX_BODY, KEY, CARD = 12, 16, 16 << 10, 1216, 1280
MAX_MESSAGE = 16 << 20
RELEASE = 7

Kind = IntEnum("Kind", "PART PLAIN LAST KEYED KEPT", start=0)


class OtherRelease(Invalid):
    def __init__(self, release: int) -> None:
        older = "the servers are older than this client, so their operators must upgrade"
        newer = "the servers are newer than this client, so upgrade it"
        super().__init__(older if release < RELEASE else newer)


def salted(parent: bytes, salt: bytes) -> bytes:
    return hashed("lanternwire channel", parent, salt)


class Flow:
    """The frames that go one way under one key."""

    def __init__(self, key: bytes, is_sealed: bool = False) -> None:
        self.key, self._frames, self.is_sealed = key, 0, is_sealed

    def write(self, kind: Kind, message: bytes) -> bytes:
        if len(message) > MAX_BODY:
            first = self._frame(Kind.PART, message[:MAX_BODY], b"")
            return first + self.write(kind, message[MAX_BODY:])
        last = self._frame(kind, message, bytes([RELEASE]) + bytes(secrets.randbelow(255)))
        self._end_message()
        return last

    async def read(self, reader: asyncio.StreamReader) -> tuple[Kind, bytes]:
        message, kind = bytearray(), Kind.PART
        while kind == Kind.PART:
            header = self._mask(await reader.readexactly(HEADER.size))
            length, padding, number = HEADER.unpack(header)
            require(number < len(Kind) and length <= MAX_BODY, "it speaks another protocol")
            require(number != Kind.PART or length == MAX_BODY, "a part is too short")
            require(len(message) + length <= MAX_MESSAGE, "a message is too long")
            sealed, kind = await reader.readexactly(length + padding + TAG), Kind(number)
            try:
                plain = AESGCM(self.key).decrypt(self._nonce(header), sealed, None)
            except InvalidTag:
                raise Invalid("a frame's tag doesn't verify") from None
            message += plain[:length]
        release = plain[length] if padding else 0
        if release != RELEASE:
            raise OtherRelease(release)
        self._end_message()
        return kind, bytes(message)

    def _end_message(self) -> None:
        if self.is_sealed:
            self.key, self._frames = hashed("lanternwire next key", self.key), 0

    def _frame(self, kind: Kind, body: bytes, padding: bytes) -> bytes:
        header = HEADER.pack(len(body), len(padding), kind)
        masked = self._mask(header)
        return masked + AESGCM(self.key).encrypt(self._nonce(header), body + padding, None)

    def _mask(self, header: bytes) -> bytes:
        mask = hashed("lanternwire header", self.key, self._frames.to_bytes(8, "big"))
        return bytes(a ^ b for a, b in zip(header, mask, strict=False))

    def _nonce(self, header: bytes) -> bytes:
        self._frames += 1
        return header + (self._frames - 1).to_bytes(6, "big")


class Channel:
    def __init__(
        self, network: bytes, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self._network, self._reader, self._writer = network, reader, writer
        self._salt = os.urandom(SALT)
        self._up = Flow(salted(network, self._salt))
        self._down: Flow | None = None
        self._card = b""
        # The server that it is sealed to, and the kind of the open request's latest response.
        self._server: bytes | None = None
        self._kind = Kind.PLAIN

    @property
    def is_over(self) -> bool:
        """Whether the request has had its last response."""
        return self._kind in (Kind.LAST, Kind.KEPT)

    @property
    def is_kept(self) -> bool:
        """Whether the server will read a new first request."""
        return self._kind == Kind.KEPT

    def begin(self, request: bytes) -> None:
        """Makes a first request, on a new connection or a kept one."""
        salt, self._salt, self._kind = self._salt, b"", Kind.PLAIN
        self._writer.write(salt + self._up.write(Kind.PLAIN, request))

    async def stirs(self) -> None:
        """Returns once a call that should be idle has brought a byte, or has ended."""
        with suppress(OSError):
            await self._reader.read(1)

    def close(self) -> None:
        if self.is_over:
            # A reset spares the server a minute of remembering this address.
            with suppress(OSError):
                at_once = socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                self._writer.get_extra_info("socket").setsockopt(*at_once)
        self._writer.close()

    async def read(self) -> bytes:
        if not self._down:
            self._down = Flow(salted(self._up.key, await self._reader.readexactly(SALT)))
        self._kind, message = await self._down.read(self._reader)
        if self._kind == Kind.KEYED and not self._server:
            self._card, message = message[:CARD], message[CARD:]
        return message

    def seal(self, server: bytes, request: bytes) -> None:
        """Makes the request that was invited. Raises `Invalid` unless `server` invited it."""
        if self._server == server:
            return self.begin(request)
        key, signature, self._card = self._card[:KEY], self._card[KEY:], b""
        claim = hashed("lanternwire seal key", self._network, key)
        if not (self._down and verifies(server, signature, claim)):
            raise Invalid("the key is not that server's")
        enc, context = x_wing_sender(key, b"lanternwire seal" + self._down.key)
        self._writer.write(self._up.write(Kind.KEYED, enc + context.seal(request)))
        self._server, self._kind = server, Kind.PLAIN
        self._down = Flow(context.export(b"responses"), is_sealed=True)
        self._up = Flow(context.export(b"requests"), is_sealed=True)
