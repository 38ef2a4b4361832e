"""Slips, and the dated tags that read them from a newsroom's table (docs/spec/messages.md)."""

from dataclasses import dataclass
from typing import Annotated

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

from .codec import U8, U16, U64, digest, encode
from .messages import Found

LetterName = Annotated[bytes, 4]

NEWEST = bytes(4)
DAY, PERIOD = 0, 1
PERIOD_SLOTS, ROW = 4, 32

# A kind, and a number that is negative for a date before the network's start.
Date = tuple[int, int]


@dataclass(frozen=True)
class Slip:
    name: bytes
    previous: bytes
    count: int
    data: bytes


@dataclass(frozen=True)
class Calendar:
    key_rounds: int
    slot_rounds: int

    def filed(self, built: int, now: int) -> list[Date]:
        """Those of a table's dates that have begun: its days and then its periods, latest first."""
        spans = (DAY, self.key_rounds, 15, 2), (PERIOD, PERIOD_SLOTS * self.slot_rounds, 2, 3)
        return [
            (kind, number)
            for kind, rounds, ahead, ago in spans
            for number in range(built // rounds + ahead, built // rounds - ago - 1, -1)
            if number <= now // rounds
        ]

    def period(self, now: int) -> Date:
        return PERIOD, now // (PERIOD_SLOTS * self.slot_rounds)


class ReplyKey:
    def __init__(self, thread_key: bytes, series: int = 0) -> None:
        self._key = digest("reply-key", thread_key, encode(series, U16))

    def tag(self, under: bytes, index: int, date: Date) -> bytes:
        number = date[1].to_bytes(8, "little", signed=True)
        return digest("read", self._key, under, encode(index, U8), encode(date[0], U8), number)[:16]

    def open(self, tag: bytes, found: Found) -> Slip | None:
        """None after a miss or a forgery."""
        salt = encode(found.built, U64) + encode(found.random, U64)
        cipher = AESGCM(digest("slip", self._key, salt))
        for length in range(ROW, len(found.rows) + 1, ROW):
            try:
                plain = cipher.decrypt(tag[:12], found.rows[:length], None)
            except InvalidTag:
                continue
            return Slip(plain[:4], plain[4:8], plain[8], plain[9:])
        return None
