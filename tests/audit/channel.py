"""Calls to a public port, by `docs/spec/channel.md`. No request of the audit's needs two frames."""

import asyncio
import os
import struct

from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .claims import is_signed
from .formats import require
from .onion import hashed, hybrid_layer

PART, PLAIN, LAST, KEYED, KEPT = range(5)
RELEASE = b"\x07"


def masked(key: bytes, number: int, header: bytes) -> bytes:
    mask = hashed("lanternwire header", key + struct.pack(">Q", number))[:6]
    return (int.from_bytes(header) ^ int.from_bytes(mask)).to_bytes(6)


def frame(key: bytes, number: int, kind: int, body: bytes) -> bytes:
    header = struct.pack(">IBB", len(body), 1, kind)
    sealed = AESGCM(key).encrypt(header + number.to_bytes(6), body + RELEASE, None)
    return masked(key, number, header) + sealed


class Call:
    def __init__(
        self, network: bytes, ends: tuple[asyncio.StreamReader, asyncio.StreamWriter], first: bytes
    ) -> None:
        self.network, (self.reader, self.writer), salt = network, ends, os.urandom(12)
        self.up, self.down = hashed("lanternwire channel", network + salt), b""
        self.frames, self.kind, self.card, self.is_sealed = 0, PLAIN, b"", False
        self.writer.write(salt + frame(self.up, 0, PLAIN, first))

    async def response(self) -> bytes:
        if not self.down:
            self.down = hashed("lanternwire channel", self.up + await self.reader.readexactly(12))
        self.kind, body = PART, b""
        while self.kind == PART:
            header = masked(self.down, self.frames, await self.reader.readexactly(6))
            length, padding, self.kind = struct.unpack(">IBB", header)
            sealed = await self.reader.readexactly(length + padding + 16)
            nonce, self.frames = header + self.frames.to_bytes(6), self.frames + 1
            body += AESGCM(self.down).decrypt(nonce, sealed, None)[:length]
        if self.is_sealed:
            self.down, self.frames = hashed("lanternwire next key", self.down), 0
        if self.kind == KEYED:
            self.card, body = body[:1280], body[1280:]
        return body

    def go_on(self, server: bytes, request: bytes) -> None:
        key, signature = self.card[:1216], self.card[1216:]
        claim = hashed("lanternwire seal key", self.network + key)
        require(is_signed(server, signature, claim), "a door showed a key that is not its own")
        layer = hybrid_layer(key, b"lanternwire seal" + self.down)
        self.writer.write(frame(self.up, 1, KEYED, layer.wrap(request)))
        self.down, self.frames, self.is_sealed = layer.export(b"responses"), 0, True
