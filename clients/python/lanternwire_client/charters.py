"""The parameters, and the chain of charters that sets them (docs/spec/documents.md)."""

from dataclasses import dataclass, field
from functools import cached_property

from .codec import U8, U16, U32, U64, Bytes32, Signature, digest, encode, require
from .packet import FIFTH, FOURTH, SECOND
from .signed import verifies

FIRST_VERSION, NEWEST_VERSION = 1, 3
DAY_MS = 86_400_000
LIFE_MS, GRACE_MS = 730 * DAY_MS, 90 * DAY_MS
FIXED = "round_ms room_in room_out max_in_flight key_rounds list_rounds keep_rounds"


def liars(seats: int) -> int:
    return (seats - 1) // 3


def quorum(seats: int) -> int:
    return (seats + liars(seats)) // 2 + 1


@dataclass(frozen=True)
class Params:
    rules: U8
    round_ms: U64
    epoch_rounds: U64
    lead_rounds: U64
    slot_rounds: U64
    lanes: U16
    room_in: U16
    room_out: U16
    max_batch: U32
    max_in_flight: U8
    relay_loops: U16
    witness_loops: U16
    key_rounds: U64
    list_rounds: U64
    keep_rounds: U64
    least_line: U64 = field(
        default=31_250_000, metadata={"present": lambda one: one.rules > SECOND}
    )
    stored_thousandths: U16 = field(
        default=1000, metadata={"present": lambda one: one.rules > FOURTH}
    )
    mailbox_cells: U32 = field(default=512, metadata={"present": lambda one: one.rules > FIFTH})

    @property
    def payload_size(self) -> int:
        """An earlier release's genesis may state too little room for a cell."""
        return max(self.room_in, 1218)


@dataclass(frozen=True)
class Charter:
    serial: U32
    previous: Bytes32
    seats: list[tuple[Bytes32, U32]]
    params: Params
    beacon: Bytes32
    version: U8
    expires: U64

    @cached_property
    def digest(self) -> bytes:
        return digest("charter", encode(self))

    @property
    def roots(self) -> list[bytes]:
        return [root for root, _ in self.seats]

    def retires(self, root: bytes, serial: int) -> bool:
        return serial < dict(self.seats).get(root, 0)


@dataclass(frozen=True)
class SignedCharter:
    charter: Charter
    signatures: list[tuple[Bytes32, Signature]]

    def after(self, last: Charter) -> Charter:
        new = self.charter
        require((new.serial, new.previous) == (last.serial + 1, last.digest), "the chain is broken")
        staying = [root for root in last.roots if root in new.roots]
        joining = dict.fromkeys(root for root in new.roots if root not in last.roots)
        require(bool(new.roots) and new.roots == [*staying, *joining], "the seats are out of order")
        sizes = len(last.roots), len(new.roots)
        least = min(max(sizes) - 1, max(map(quorum, sizes)))
        require(len(staying) >= least, "a charter changes too many seats")
        require(not any(last.retires(*seat) for seat in new.seats), "a retired key is back")
        require(new.roots == last.roots or new.beacon != last.beacon, "the seed's key is stale")
        require(new.version >= last.version, "a version is switched off")
        for name in FIXED.split():
            require(getattr(new.params, name) == getattr(last.params, name), f"{name} has changed")
        firsts = dict(reversed(self.signatures))
        signers = {root for root, one in firsts.items() if verifies(root, one, new.digest)}
        for roots in (last.roots, new.roots):
            require(len(signers & set(roots)) >= quorum(len(roots)), "a charter lacks a quorum")
        return new
