"""The public port: one call on each connection (docs/spec/wire.md)."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing
from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated, TypeVar

from .channel import Channel, OtherRelease
from .codec import U8, U64, VERSION, Bytes16, Bytes32, Invalid, decode_file, encode, require
from .documents import Bundle, Certified, Delta, Endpoint
from .lanes import Group, Ride
from .merkle import Path
from .packet import BatchId
from .placards import Bulletin, Placard
from .signed import Signed
from .statements import Acceptance, Return
from .verdicts import Verdict

# What a server that is down, slow or hostile can cause.
FAILURES = (OSError, EOFError, Invalid, UnicodeError)

NEWEST_DIRECTORY, KEYS, TIME = b"\x01\x00", b"\x02", b"\x0f"


def directory_after_request(epoch: int) -> bytes:
    return b"\x0e" + encode(epoch, U64)


def signed_time_request(nonce: bytes) -> bytes:
    return b"\x15" + encode(nonce, Bytes16)


def hello_request(
    epoch: int, round: int, group: Group, is_waking: bool, ride: Ride | None
) -> bytes:
    fields = (epoch, round, group, is_waking, ride)
    return b"\x0d" + encode(fields, tuple[U64, U64, Group, bool, Ride | None])


@dataclass(frozen=True)
class Handling:
    guess: U8 | None
    stamp: Annotated[bytes, 8]


def submit_request(batch: BatchId, handling: Handling, packet: bytes) -> bytes:
    return b"\x03" + encode(batch) + encode(handling) + encode(packet)


def collect_request(batch: BatchId, packet_digest: bytes) -> bytes:
    return b"\x04" + encode(batch) + encode(packet_digest, Bytes32)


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
    onward: list[Signed[Return]]
    status: Status
    answer: bytes
    path: Path


@dataclass(frozen=True)
class Shown:
    status: Status
    bulletins: list[Signed[Bulletin]]
    placard: Signed[Placard]


@dataclass(frozen=True)
class Time:
    status: Status
    bulletins: list[Signed[Bulletin]]


@dataclass(frozen=True)
class Reading:
    network: Bytes32
    nonce: Bytes16
    status: Status


@dataclass(frozen=True)
class SignedTime:
    reading: Signed[Reading]
    bulletins: list[Signed[Bulletin]]


@dataclass(frozen=True)
class Stopped:
    pass


@dataclass(frozen=True)
class Judged:
    verdict: Verdict


Why = IntEnum(
    "Why", "INVALID WRONG_EPOCH WRONG_ROUND CLOSED BUSY PENDING UNKNOWN TAKEN ASK_FIRST", start=0
)


@dataclass(frozen=True)
class Declined:
    why: Why
    status: Status


# The other responses answer requests that this client never makes.
RESPONSES = {0: Status, 1: Certified, 2: Bundle, 3: Taken, 4: Acceptance, 5: Answered, 6: Judged}
RESPONSES |= {10: Declined, 11: Shown, 12: Delta, 13: Time, 16: Stopped, 17: SignedTime}


def read_response(body: bytes) -> object:
    require(len(body) > 1 and body[1] in RESPONSES, "a response is of the wrong kind")
    return decode_file(body[:1] + body[2:], RESPONSES[body[1]])


class Call(Channel):
    def ask(self, request: bytes) -> None:
        self.begin(VERSION + request)

    def go_on(self, server: bytes, request: bytes) -> None:
        self.seal(server, VERSION + request)

    async def receive(self) -> object:
        return read_response(await self.read())


async def connect(network: bytes, server: Endpoint) -> Call:
    return Call(network, *await asyncio.open_connection(server.peers.host, server.public_port))


@asynccontextmanager
async def call(network: bytes, server: Endpoint, request: bytes) -> AsyncIterator[Call]:
    """Connects and makes the first request. The caller sets the time limit."""
    with closing(await connect(network, server)) as one:
        one.ask(request)
        yield one


R = TypeVar("R")


async def ask_for(
    kind: type[R], network: bytes, server: Endpoint, request: bytes, seconds: float
) -> R | None:
    """The one response, if it comes in time and is of that kind. May raise `OtherRelease`."""
    try:
        async with asyncio.timeout(seconds), call(network, server, request) as one:
            response = await one.receive()
    except OtherRelease:
        raise
    except FAILURES:
        return None
    return response if isinstance(response, kind) else None
