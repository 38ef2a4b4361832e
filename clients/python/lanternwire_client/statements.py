"""What is signed about a batch, and whether it belongs to a directory (docs/spec/statements.md)."""

from dataclasses import dataclass, replace
from enum import IntEnum
from typing import TypeVar

from .codec import U16, Bytes16, Bytes32, require
from .documents import Directory
from .merkle import Commitment, Path
from .packet import GROUPS, BatchId, Layer
from .placards import Placard
from .signed import Signed

Hop = IntEnum("Hop", "ENTRY SECOND THIRD FOURTH EXIT", start=0)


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


Owed = OwedBatch | OwedReceipt | OwedReturn | OwedSlice


@dataclass(frozen=True)
class Notice:
    batch: BatchId
    hop: Hop
    missing: Owed


@dataclass(frozen=True)
class Silence:
    batch: BatchId
    hop: Hop
    owed: Owed


@dataclass(frozen=True)
class Unaccounted:
    batch: BatchId


S = TypeVar(
    "S", bound=Receipt | Delivery | Return | Refusal | Notice | Silence | Unaccounted | Placard
)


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
    elif isinstance(body, Silence | Unaccounted):
        holders = witnesses or [seat.body.witness for seat in directory.seats]
    else:
        holders = [directory.cascades[batch.cascade][body.hop].id]
    require(statement.signer in holders, f"a {label}'s signer doesn't hold that place")
    if isinstance(body, Receipt):
        require(body.layer == directory.layers(batch)[body.hop], "a receipt has the wrong keys")
    return statement.body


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

    def check(self, directory: Directory, batch: BatchId, packet_digest: bytes) -> None:
        receipt = belonging(self.receipt, directory, batch)
        require(receipt.hop == 0, "the receipt is not the entry's")
        require(self.path.places([packet_digest], receipt.input), "the receipt lacks the packet")
