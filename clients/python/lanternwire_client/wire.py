"""The public port: one request on each connection (docs/spec/wire.md)."""

import asyncio
import struct
from collections.abc import AsyncGenerator
from contextlib import aclosing, closing
from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated, TypeVar

from .codec import U32, U64, VERSION, Invalid, decode_file, encode, require
from .documents import Bundle, Certified, Endpoint
from .merkle import Path
from .packet import BatchId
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


def submit_request(batch: BatchId, packet: bytes) -> bytes:
    return b"\x03" + encode((batch.epoch, batch.round, packet), tuple[U64, U64, bytes])


def collect_request(batch: BatchId, packet_digest: bytes) -> bytes:
    return b"\x04" + encode((batch.epoch, batch.round), tuple[U64, U64]) + packet_digest


@dataclass(frozen=True)
class Status:
    time_ms: U64
    epoch: U64
    keys: Annotated[bytes, 8]


@dataclass(frozen=True)
class Taken:
    wait_ms: U32


@dataclass(frozen=True)
class Answered:
    returned: Signed[Return]
    path: Path
    answer: bytes
    status: Status
    outage: Signed[Return] | None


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
RESPONSES[10] = Declined


async def ask(
    server: Endpoint, request: bytes, connect_seconds: float | None = None
) -> AsyncGenerator[object, None]:
    """Yields each response. Once it has connected, the caller sets the time limit."""
    async with asyncio.timeout(connect_seconds):
        reader, writer = await asyncio.open_connection(server.peers.host, server.public_port)
    with closing(writer):
        writer.write(HEADER.pack(1 + len(request), 0) + VERSION + request)
        tag = 0
        while tag != LAST:
            length, tag = HEADER.unpack(await reader.readexactly(HEADER.size))
            require(2 <= length <= MAX_RESPONSE, "a response has an impossible length")
            body = await reader.readexactly(length)
            require(body[1] in RESPONSES, "a response is of the wrong kind")
            yield decode_file(body[:1] + body[2:], RESPONSES[body[1]])


R = TypeVar("R")


async def ask_for(kind: type[R], server: Endpoint, request: bytes, seconds: float) -> R | None:
    """The one response, if it comes in time and is of that kind."""
    try:
        async with asyncio.timeout(seconds), aclosing(ask(server, request)) as responses:
            response = await anext(responses)
    except FAILURES:
        return None
    return response if isinstance(response, kind) else None
