"""The public port: one call on each connection (docs/spec/wire.md)."""

import asyncio
import struct
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated, TypeVar

from .codec import U8, U64, VERSION, Bytes16, Bytes32, Invalid, decode_file, encode, require
from .documents import Bundle, Certified, Endpoint
from .merkle import Path
from .packet import BatchId
from .placards import Bulletin, Placard
from .signed import Signed
from .statements import Acceptance, Return
from .verdicts import Verdict

HEADER = struct.Struct(">II")
LAST = 0x80000000
MAX_RESPONSE = 16 << 20

# What a server that is down, slow or hostile can cause.
FAILURES = (OSError, EOFError, Invalid, UnicodeError)

STATUS, KEYS = b"\x00", b"\x02"


def directory_request(epoch: int | None) -> bytes:
    return b"\x01" + encode(epoch, U64 | None)


def hello_request(batch: BatchId) -> bytes:
    return b"\x0d" + encode((batch.epoch, batch.round), tuple[U64, U64])


def submit_request(batch: BatchId, packet: bytes) -> bytes:
    return b"\x03" + _place(batch) + encode(packet)


def collect_request(batch: BatchId, packet_digest: bytes) -> bytes:
    return b"\x04" + _place(batch) + encode(packet_digest, Bytes32)


def _place(batch: BatchId) -> bytes:
    return encode((batch.epoch, batch.round, batch.part), tuple[U64, U64, U8])


@dataclass(frozen=True)
class Status:
    time_ms: U64
    epoch: U64
    keys: Annotated[bytes, 8]


@dataclass(frozen=True)
class Taken:
    token: Bytes16


@dataclass(frozen=True)
class Answered:
    returned: Signed[Return]
    outage: Signed[Return] | None
    status: Status
    path: Path
    answer: bytes


@dataclass(frozen=True)
class Shown:
    bulletins: list[Signed[Bulletin]]


@dataclass(frozen=True)
class Judged:
    verdict: Verdict


Why = IntEnum("Why", "INVALID WRONG_EPOCH WRONG_ROUND CLOSED BUSY PENDING UNKNOWN TAKEN", start=0)


@dataclass(frozen=True)
class Declined:
    why: Why
    status: Status


# Responses 7 to 9 answer requests that this client never makes.
RESPONSES = {0: Status, 1: Certified, 2: Bundle, 3: Taken, 4: Acceptance, 5: Answered, 6: Judged}
RESPONSES |= {10: Declined, 11: Signed[Placard], 12: Shown}


def read_response(body: bytes) -> object:
    require(body[1] in RESPONSES, "a response is of the wrong kind")
    return decode_file(body[:1] + body[2:], RESPONSES[body[1]])


class Call:
    def __init__(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.reader, self.writer, self.is_over = reader, writer, False

    def send(self, request: bytes) -> None:
        self.writer.write(HEADER.pack(1 + len(request), 0) + VERSION + request)

    async def receive(self) -> object:
        length, tag = HEADER.unpack(await self.reader.readexactly(HEADER.size))
        require(2 <= length <= MAX_RESPONSE, "a response has an impossible length")
        self.is_over = tag == LAST
        return read_response(await self.reader.readexactly(length))


@asynccontextmanager
async def call(server: Endpoint, request: bytes) -> AsyncIterator[Call]:
    """Connects and makes the first request. The caller sets the time limit."""
    one = Call(*await asyncio.open_connection(server.peers.host, server.public_port))
    with closing(one.writer):
        one.send(request)
        yield one


R = TypeVar("R")


async def ask_for(kind: type[R], server: Endpoint, request: bytes, seconds: float) -> R | None:
    """The one response, if it comes in time and is of that kind."""
    try:
        async with asyncio.timeout(seconds), call(server, request) as one:
            response = await one.receive()
    except FAILURES:
        return None
    return response if isinstance(response, kind) else None
