"""What a phone is shown by a gateway: the entry's word and the witnesses' (docs/spec/gateways.md)."""

from dataclasses import dataclass

from .codec import U8, U32, U64, Bytes8
from .packet import GROUPS, BatchId

BULLETIN_ROUNDS = 2


@dataclass(frozen=True)
class Offer:
    parts: U8
    room: U32

    def part(self, group: int) -> int:
        return group * min(max(self.parts, 1), GROUPS) // GROUPS


@dataclass(frozen=True)
class Closed:
    pass


@dataclass(frozen=True)
class Full:
    pass


@dataclass(frozen=True)
class Placard:
    batch: BatchId
    says: Offer | Closed | Full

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
    troubled: bytes = b""
    keys: Bytes8 = bytes(8)

    def listing(self, epoch: int, round: int) -> Listing | None:
        those = (one for one in self.listings if (one.epoch, one.round) == (epoch, round))
        return next(those, None)

    def lists(self, epoch: int, round: int, cascade: int) -> bool:
        listing = self.listing(epoch, round)
        return listing is not None and _has(listing.closed, cascade)


def _has(cascades: bytes, cascade: int) -> bool:
    return bool(int.from_bytes(cascades, "little") >> cascade & 1)


@dataclass(frozen=True)
class Bulletins:
    """Those of enough seats to include an honest one. Only what they all say is believed."""

    all: list[Bulletin]

    @property
    def time_ms(self) -> int:
        """A time that has surely passed."""
        return min(one.time_ms for one in self.all)

    @property
    def epoch(self) -> int:
        """No later one had started, or the honest seat would have said so."""
        return max(one.epoch for one in self.all)

    def names(self, keys: bytes) -> bool:
        """Whether an honest seat holds just these keys and cards."""
        return all(one.keys == keys for one in self.all)

    def lists(self, epoch: int, round: int, cascade: int) -> bool:
        return all(one.lists(epoch, round, cascade) for one in self.all)

    def warns_of(self, epoch: int, round: int, cascade: int) -> bool:
        """Whether each calls a cascade troubled, or lists it."""
        return all(
            one.epoch == epoch and _has(one.troubled, cascade) or one.lists(epoch, round, cascade)
            for one in self.all
        )
