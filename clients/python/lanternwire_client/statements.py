"""What is signed about a batch, and whether it belongs to a directory (docs/spec/statements.md)."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from enum import IntEnum
from typing import TypeVar

from .codec import U16, Bytes16, Bytes32, require
from .documents import Directory, Seat
from .merkle import Commitment, Hashing, Path, keyed
from .packet import EXIT, GROUPS, HOPS, BatchId, Layer
from .placards import Placard
from .signed import Signed

Hop = IntEnum("Hop", "ENTRY SECOND THIRD FOURTH EXIT", start=0)
Step = IntEnum("Step", "ONE TWO THREE FOUR FIVE SIX SEVEN EIGHT NINE TEN")


def link_of(step: int) -> list[int]:
    """The hops at the ends of the link that owes a step. The first step has only the entry."""
    far = step - 1 if step <= HOPS else min(2 * HOPS + 1 - step, EXIT)
    return sorted({max(far - 1, 0), far})


@dataclass(frozen=True)
class Receipt:
    batch: BatchId
    hop: Hop
    boot: Bytes16
    mix_key: Bytes32
    mailboxes: U16
    input: Commitment
    output: Commitment

    @property
    def layer(self) -> Layer:
        return Layer(self.batch, self.hop, self.mix_key, self.mailboxes)


@dataclass(frozen=True)
class Delivery:
    batch: BatchId
    mailbox: U16
    receipt: Bytes32
    packets: Commitment
    answers: Commitment


@dataclass(frozen=True)
class Return:
    batch: BatchId
    hop: Hop
    boot: Bytes16
    receipt: Bytes32
    onward: Bytes32
    failed: list[U16]
    answers_in: Commitment
    answers_out: Commitment


Reason = IntEnum(
    "Reason", "TOO_LATE TOO_LARGE BUSY DISK_FULL NO_MIX_KEY RESTARTED INVALID", start=0
)


@dataclass(frozen=True)
class Refusal:
    batch: BatchId
    hop: Hop
    reason: Reason


@dataclass(frozen=True)
class OwedBatch:
    pass


@dataclass(frozen=True)
class OwedReceipt:
    pass


@dataclass(frozen=True)
class OwedReturn:
    pass


@dataclass(frozen=True)
class OwedSlice:
    mailbox: U16


@dataclass(frozen=True)
class OwedStep:
    step: Step


Owed = OwedBatch | OwedReceipt | OwedReturn | OwedSlice | OwedStep


@dataclass(frozen=True)
class Notice:
    batch: BatchId
    hop: Hop
    missing: Owed

    def misses(self, step: int) -> bool:
        """Whether it is from an end of a step's link, and says that the step is missing."""
        ends = link_of(step)
        if len(ends) < 2 or self.hop not in ends:
            return False
        if isinstance(self.missing, OwedStep):
            return self.missing.step == step
        older = {(True, 0): OwedReceipt(), (True, 1): OwedBatch(), (False, 0): OwedReturn()}
        return self.missing == older.get((step <= HOPS, ends.index(self.hop)))


@dataclass(frozen=True)
class Silence:
    batch: BatchId
    hop: Hop
    owed: Owed


@dataclass(frozen=True)
class Unaccounted:
    batch: BatchId


@dataclass(frozen=True)
class Seen:
    batch: BatchId
    missing: Step


Report = Silence | Unaccounted | Seen
S = TypeVar("S", bound=Receipt | Delivery | Return | Refusal | Notice | Report | Placard)


def belonging(
    statement: Signed[S], directory: Directory, batch: BatchId, witnesses: list[bytes] | None = None
) -> S:
    """The statement's body, if it is about `batch` and signed by whoever holds its place."""
    body, label = statement.verified(), statement.label
    require(body.batch == batch, f"a {label} is about another batch")
    require(
        replace(batch, part=0) == directory.batch(batch.cascade, batch.round)
        and batch.part < GROUPS
        and batch.cascade < len(directory.cascades)
        and batch.round >= directory.starts,
        "the batch is not this directory's",
    )
    if isinstance(body, Delivery):
        holders = directory.replicas(body.mailbox)
    elif isinstance(body, Report):
        holders = witnesses or [seat.body.witness for seat in directory.seats]
    else:
        holders = [directory.cascades[batch.cascade][body.hop].id]
    require(statement.signer in holders, f"a {label}'s signer doesn't hold that place")
    if isinstance(body, Receipt):
        require(body.layer == directory.layers(batch)[body.hop], "a receipt has the wrong keys")
    return statement.body


def check_receipts(receipts: list[Signed[Receipt]], directory: Directory, batch: BatchId) -> None:
    for hop, signed in enumerate(receipts):
        receipt = belonging(signed, directory, batch)
        require(receipt.hop == hop, "the receipts are out of order")
        require(
            not hop or receipt.input == receipts[hop - 1].body.output, "the receipts don't join"
        )


R = TypeVar("R", bound=Report)


def agreed(reports: Sequence[Signed[R]], heirs: list[Signed[Seat]], directory: Directory) -> R:
    """What more witnesses than may lie have all signed. Each of the heirs takes the place of its
    root's earlier seat, which keeps one voice."""
    seats = {seat.signer: seat.body for seat in directory.seats}
    require(len(heirs) <= len(seats), "there are more later seats than seats")
    for heir in heirs:
        require(heir.signer in seats, "a later seat has no root in the directory")
        require(heir.verified().serial > seats[heir.signer].serial, "a seat is not later")
        seats[heir.signer] = heir.body
    witnesses = {report.signer for report in reports}
    require(len(witnesses) == len(reports), "a witness reports twice")
    require(len(witnesses) > (len(seats) - 1) // 3, "too few witnesses report")
    first, seated = reports[0].body, [seat.witness for seat in seats.values()]
    for report in reports:
        require(belonging(report, directory, first.batch, seated) == first, "reports differ")
    return first


def check_return(returned: Signed[Return], receipt: Signed[Receipt]) -> Return:
    """The return's body, if it is the same relay's and names the receipt."""
    body = returned.verified()
    require(returned.signer == receipt.signer, "the return is another relay's")
    require(body.receipt == receipt.digest, "the return names another receipt")
    return body


@dataclass(frozen=True)
class Acceptance:
    receipt: Signed[Receipt]
    path: Path

    def check(
        self,
        directory: Directory,
        batch: BatchId,
        packet_digest: bytes,
        hashings: tuple[Hashing, ...] = (keyed,),
    ) -> None:
        receipt = belonging(self.receipt, directory, batch)
        require(receipt.hop == 0, "the receipt is not the entry's")
        placed = any(self.path.places([packet_digest], receipt.input, each) for each in hashings)
        require(placed, "the receipt lacks the packet")
