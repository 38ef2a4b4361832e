"""What a phone asks of a gateway, and what it gets back (docs/spec/wire.md)."""

import asyncio
from collections.abc import AsyncGenerator
from contextlib import aclosing, closing, suppress
from dataclasses import dataclass
from enum import IntEnum
from typing import Annotated, TypeVar

from .catalogue import Catalogue
from .codec import U64, VERSION, Bytes16, Bytes32, Invalid, decode_file, encode, require
from .documents import Bundle, Certified, Delta, Site
from .https import OtherRelease, Request, Session
from .merkle import Commitment, Path
from .packet import BatchId
from .placards import Bulletin, Placard
from .signed import Signed
from .statements import Acceptance, Return
from .verdicts import Verdict

# What a server that is down, slow or hostile can cause.
FAILURES = (OSError, EOFError, Invalid, UnicodeError)

NEWEST_DIRECTORY, KEYS = Request("directory", limit=4 << 20), Request("keys", limit=8 << 20)
PRESENT = Request("present")

TryKind = IntEnum("TryKind", "OWN MOVED RIDE EXTRA", start=0)


@dataclass(frozen=True)
class Upload:
    batch: BatchId
    kind: TryKind
    packet: bytes


def offer_request(round: int, cascade: int) -> Request:
    return Request(f"present/{round}/{cascade}")


def time_request(nonce: bytes) -> Request:
    return Request("time", VERSION + b"\x02" + encode(nonce, Bytes16))


def timestamp_request(nonce: bytes) -> Request:
    return Request("timestamp", VERSION + b"\x15" + encode(nonce, Bytes16))


def directory_after_request(epoch: int) -> Request:
    return Request(f"directory/after/{epoch}", limit=NEWEST_DIRECTORY.limit)


def named_directory_request(name: bytes, base: bytes) -> Request:
    return Request(f"directory/{name.hex()}/from/{base.hex()}", limit=NEWEST_DIRECTORY.limit)


def named_keys_request(name: bytes) -> Request:
    return Request(f"keys/{name.hex()}", limit=KEYS.limit)


def submit_request(upload: Upload) -> Request:
    return Request("submit", VERSION + b"\x08" + encode(upload))


def collect_request(batch: BatchId, packet_digest: bytes) -> Request:
    name = f"{batch.epoch}/{batch.directory.hex()}/{batch.cascade}/{batch.round}/{batch.part}"
    return Request(f"batch/{name}/packet/{packet_digest.hex()}")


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
class Present:
    status: Status
    epoch: U64
    bulletins: list[Signed[Bulletin]]
    placard: Signed[Placard] | None
    catalogue: Catalogue | None = None


@dataclass(frozen=True)
class Reading:
    network: Bytes32
    nonce: Bytes16
    status: Status


@dataclass(frozen=True)
class Gateway:
    """An authority's certificate for one of its seat's gateways."""

    network: Bytes32
    gateway: Bytes32


@dataclass(frozen=True)
class Time:
    reading: Signed[Reading]
    certificate: Signed[Gateway] | None
    bulletins: list[Signed[Bulletin]]


@dataclass(frozen=True)
class Timestamp:
    nonces: Commitment
    time_ms: U64


@dataclass(frozen=True)
class Timestamps:
    signed: list[Signed[Timestamp]]
    path: Path


@dataclass(frozen=True)
class Stopped:
    pass


@dataclass(frozen=True)
class Judged:
    verdict: Verdict


Why = IntEnum("Why", "INVALID WRONG_EPOCH WRONG_ROUND CLOSED BUSY PENDING UNKNOWN TAKEN", start=0)


@dataclass(frozen=True)
class Declined:
    why: Why
    status: Status


# The other responses answer requests that this client never makes.
RESPONSES = {0: Status, 1: Present, 2: Time, 3: Certified, 4: Delta, 5: Bundle, 6: Taken}
RESPONSES |= {7: Acceptance, 8: Stopped, 9: Answered, 10: Judged, 16: Declined, 17: Timestamps}


def read_response(body: bytes) -> object:
    require(len(body) > 1 and body[1] in RESPONSES, "a response is of the wrong kind")
    return decode_file(body[:1] + body[2:], RESPONSES[body[1]])


async def call(session: Session, site: Site, request: Request) -> AsyncGenerator[object, None]:
    """Gives a request's responses. By the last, its connection is free for another."""
    async with aclosing(session.ask(site, request)) as bodies:
        async for body in bodies:
            response = read_response(body)
            if isinstance(response, Status | Taken | Acceptance | Stopped):
                yield response
                continue
            with suppress(*FAILURES):
                await anext(bodies, None)
            yield response
            return


R = TypeVar("R")


async def ask_for(
    kind: type[R], network: bytes, site: Site, request: Request, seconds: float
) -> R | None:
    """The one response, if it comes in time and is of that kind. May raise `OtherRelease`.

    It is public and signed, and the keys that a phone knows for the site may have been replaced.
    """
    with closing(Session(network, checks_keys=False)) as session:
        return await ask_on(kind, session, site, request, seconds)


async def ask_on(
    kind: type[R], session: Session, site: Site, request: Request, seconds: float
) -> R | None:
    """The same, on a session's connection."""
    try:
        async with asyncio.timeout(seconds), aclosing(call(session, site, request)) as all:
            response = await anext(all, None)
    except OtherRelease:
        raise
    except FAILURES:
        return None
    return response if isinstance(response, kind) else None
