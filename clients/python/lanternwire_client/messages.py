"""Payloads, answers, and the layer between a source and a desk (docs/spec/messages.md)."""

import itertools
import os
import zlib
from dataclasses import dataclass
from typing import Annotated

from .codec import (
    U16,
    U32,
    U64,
    Bytes16,
    Bytes32,
    Invalid,
    decode_padded,
    digest,
    encode,
    require,
)

MAX_TEXT, MAX_PIECES, MAX_WORK_BITS, MAX_SEEN = 65536, 512, 28, 1024
ERAS, TAKE_OVER = 7, 65536


@dataclass(frozen=True)
class Piece:
    index: U16
    count: U16
    data: bytes

    def __post_init__(self) -> None:
        require(self.index < self.count <= MAX_PIECES, "there is no such piece")


@dataclass(frozen=True)
class Loop:
    pass


@dataclass(frozen=True)
class Cell:
    tag: Bytes16
    sealed: Annotated[bytes, 1201]


@dataclass(frozen=True)
class Read:
    tag: Bytes16


@dataclass(frozen=True)
class Complaint:
    name: Bytes16
    piece: Piece


@dataclass(frozen=True)
class WantFinding:
    name: Bytes16
    index: U16


Payload = Loop | Cell | Read | Complaint | WantFinding


@dataclass(frozen=True)
class Nothing:
    pass


@dataclass(frozen=True)
class Stored:
    pass


@dataclass(frozen=True)
class Found:
    """What a table has under a tag. Its salt is the round of its building and a random number."""

    built: U64
    random: U64
    rows: Annotated[bytes, 480]


Answer = Nothing | Stored | Found


def cover() -> Read:
    return Read(os.urandom(16))


def read_answer(data: bytes) -> Answer:
    """Whatever doesn't decode, or answers a complaint, counts as `Nothing`."""
    try:
        answer: Answer = decode_padded(data[8:], Answer)
    except Invalid:
        return Nothing()
    return answer


def era_rounds(keep_rounds: int) -> int:
    return -(-keep_rounds // 6)


@dataclass(frozen=True)
class Tip:
    key: Bytes32
    nonce: U64
    era: U64
    number: U32
    seen: list[Annotated[bytes, 4]]
    # UTF-8, or that compressed.
    text: bytes


def deflate(text: bytes) -> bytes:
    return zlib.compress(text, 9, wbits=-zlib.MAX_WBITS)


def inflate(packed: bytes) -> bytes:
    stream = zlib.decompressobj(-zlib.MAX_WBITS)
    try:
        text = stream.decompress(packed, MAX_TEXT + 1)
    except zlib.error as error:
        raise Invalid("a compressed text is damaged") from error
    require(stream.eof and len(text) <= MAX_TEXT, "a compressed text is cut short or too long")
    return text


def thread_key(restore_secret: bytes, mailbox: int, conversation: int) -> bytes:
    return digest("thread-key", restore_secret, encode(mailbox, U16), encode(conversation, U32))


def find_nonce(key: bytes, newsroom: bytes, bits: int, start: int = 0) -> int:
    puzzle, limit = digest("puzzle", key, newsroom)[:16], 1 << 32 - min(bits, MAX_WORK_BITS)
    return next(
        nonce
        for nonce in itertools.count(start)
        if int.from_bytes(digest("work", puzzle, nonce.to_bytes(8, "little"))[:4], "big") < limit
    )


ReplyName = Annotated[bytes, 4]


@dataclass(frozen=True)
class Reply:
    id: Bytes16
    text: str


@dataclass(frozen=True)
class Answered:
    """The last tip that a reply's writer had seen."""

    number: U32
    name: Annotated[bytes, 4]


@dataclass(frozen=True)
class Posted:
    reply: Reply
    earlier: list[ReplyName]
    round: U64
    answers: Answered | None


@dataclass(frozen=True)
class Letter:
    posted: Posted | None
    opened: list[Annotated[bytes, 4]]


def read_letter(data: bytes) -> Letter:
    """From its slips' bytes. A first byte of 2 says that the text after the id is compressed."""
    if data[:1] == b"\x02":
        end = 21 + int.from_bytes(data[17:21], "little")
        data = b"\x01" + data[1:17] + encode(inflate(data[21:end]), bytes) + data[end:]
    letter: Letter = decode_padded(data, Letter)
    return letter
