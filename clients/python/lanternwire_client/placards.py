"""What a phone is shown at a door, by the entry and by witnesses (docs/spec/doors.md)."""

from dataclasses import dataclass

from .codec import U8, U16, U32, U64
from .packet import GROUPS, BatchId

JOURNEY_ROUNDS, BULLETIN_ROUNDS = 3, 2


@dataclass(frozen=True)
class Offer:
    parts: U8
    share: U32
    journey: U16

    def part(self, group: int) -> int:
        return group * min(max(self.parts, 1), GROUPS) // GROUPS

    @property
    def allowed(self) -> int:
        """The journey that a phone allows for, whatever the entry says."""
        return min(self.journey, 100 * JOURNEY_ROUNDS)

    @property
    def lag(self) -> float:
        """What a slow cascade adds to the wait for its acceptance, in rounds."""
        return max(self.allowed - 100, 0) // 2 / 100

    @property
    def answered_by(self) -> float:
        """When the answer should have come, in rounds from the start of the packet's own."""
        return (125 + self.allowed * 3 // 2) / 100


@dataclass(frozen=True)
class Closed:
    pass


@dataclass(frozen=True)
class Stalling:
    pass


@dataclass(frozen=True)
class Placard:
    batch: BatchId
    says: Offer | Closed | Stalling

    @property
    def hop(self) -> int:
        return 0


@dataclass(frozen=True)
class Listing:
    epoch: U64
    round: U64
    closed: bytes


@dataclass(frozen=True)
class Bulletin:
    time_ms: U64
    epoch: U64
    listings: list[Listing]
    crowded: bool
    parts: U8

    def lists(self, epoch: int, round: int, cascade: int) -> bool:
        those = (one for one in self.listings if (one.epoch, one.round) == (epoch, round))
        return any(int.from_bytes(one.closed, "little") >> cascade & 1 for one in those)


@dataclass(frozen=True)
class Bulletins:
    """Those of enough seats to include an honest one. Only what they all say is believed."""

    all: list[Bulletin]
    last_round: int

    def lists(self, epoch: int, round: int, cascade: int) -> bool:
        return all(one.lists(epoch, round, cascade) for one in self.all)

    @property
    def crowded(self) -> bool:
        return all(one.crowded for one in self.all)

    @property
    def parts(self) -> int | None:
        told = {one.parts for one in self.all}
        return min(max(told.pop(), 1), GROUPS) if len(told) == 1 else None
