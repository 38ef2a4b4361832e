"""A caller's end of a connection: the mask and the seal (docs/spec/channel.md)."""

import asyncio
import os
import secrets
import struct
from enum import IntEnum

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .codec import Invalid, hashed, require
from .hpke import x_wing_sender
from .signed import verifies

HEADER = struct.Struct(">IBB")
SALT, TAG, MAX_BODY, KEY, CARD = 12, 16, 16 << 10, 1216, 1280
MAX_MESSAGE = 16 << 20
RELEASE = 3

Kind = IntEnum("Kind", "PART PLAIN LAST KEYED", start=0)


class OtherRelease(Invalid):
    def __init__(self, release: int) -> None:
        older = "the servers are older than this client, so their operators must upgrade"
        newer = "the servers are newer than this client, so upgrade it"
        super().__init__(older if release < RELEASE else newer)


def salted(parent: bytes, salt: bytes) -> bytes:
    return hashed("lanternwire channel", parent, salt)


class Flow:
    """The frames that go one way under one key."""

    def __init__(self, key: bytes) -> None:
        self.key, self._frames = key, 0

    def write(self, kind: Kind, message: bytes) -> bytes:
        if len(message) > MAX_BODY:
            first = self._frame(Kind.PART, message[:MAX_BODY], b"")
            return first + self.write(kind, message[MAX_BODY:])
        return self._frame(kind, message, bytes([RELEASE]) + bytes(secrets.randbelow(255)))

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
        return kind, bytes(message)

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
        self.is_over = False

    def begin(self, request: bytes) -> None:
        self._writer.write(self._salt + self._up.write(Kind.PLAIN, request))

    async def read(self) -> bytes:
        if not self._down:
            self._down = Flow(salted(self._up.key, await self._reader.readexactly(SALT)))
        kind, message = await self._down.read(self._reader)
        self.is_over = kind == Kind.LAST
        if kind == Kind.KEYED:
            self._card, message = message[:CARD], message[CARD:]
        return message

    def seal(self, server: bytes, request: bytes) -> None:
        """Makes the request that was invited. Raises `Invalid` unless `server` invited it."""
        key, signature, self._card = self._card[:KEY], self._card[KEY:], b""
        claim = hashed("lanternwire seal key", self._network, key)
        if not (self._down and verifies(server, signature, claim)):
            raise Invalid("the key is not that server's")
        enc, context = x_wing_sender(key, b"lanternwire seal" + self._down.key)
        self._writer.write(self._up.write(Kind.KEYED, enc + context.seal(request)))
        self._down = Flow(context.export(b"responses"))
