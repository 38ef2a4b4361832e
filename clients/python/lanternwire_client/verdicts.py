"""Checks verdicts, and the exhibit files that hold them (docs/spec/statements.md)."""

from dataclasses import dataclass, field

from .codec import U16, Bytes32, decode_file, require
from .documents import Certified, Directory, Genesis, Seat
from .merkle import HASHINGS, Path
from .packet import EXIT, HOPS, BatchId, mailbox_of, packet_digest
from .proofs import Proof, check_pair, hashing_of, judge
from .signed import Signed
from .statements import (
    Acceptance,
    Delivery,
    Notice,
    OwedBatch,
    OwedSlice,
    OwedStep,
    Receipt,
    Refusal,
    Return,
    Seen,
    Silence,
    Unaccounted,
    agreed,
    belonging,
    check_receipts,
    check_return,
    link_of,
)
from .trails import Trail


@dataclass(frozen=True)
class Outcome:
    """What a checked exhibit shows. `mailbox` is set if it is about one mailbox only."""

    kind: str
    batch: BatchId
    named: list[bytes] = field(default_factory=list)
    offence: str | None = None
    mailbox: int | None = None


@dataclass(frozen=True)
class Delivered:
    receipts: list[Signed[Receipt]]
    packet: bytes
    accepted: Path
    secrets: list[Bytes32]
    delivery: Signed[Delivery]
    delivered: Path

    def check(self, genesis: Genesis, directory: Directory) -> Outcome:
        batch, packet = self.delivery.body.batch, self.packet
        require(len(self.receipts) == len(self.secrets) == HOPS, "it needs all five hops")
        check_receipts(self.receipts, directory, batch)
        hashing = hashing_of(self.receipts[0].body, packet, self.accepted)
        for receipt, secret in zip(self.receipts, self.secrets, strict=True):
            packet, _ = receipt.body.layer.peel_revealed(packet, secret)
        delivery = belonging(self.delivery, directory, batch)
        require(delivery.receipt == self.receipts[EXIT].digest, "it names another exit's receipt")
        require(delivery.mailbox == mailbox_of(packet), "the delivery is another mailbox's")
        arrived = packet_digest(HOPS, packet, hashing)
        stored = self.delivered.places([arrived], delivery.packets, hashing)
        require(stored, "the delivery lacks the packet")
        return Outcome("delivered", batch, mailbox=delivery.mailbox)


@dataclass(frozen=True)
class Returned:
    receipt: Signed[Receipt]
    returned: Signed[Return]

    def check(self, genesis: Genesis, directory: Directory) -> Outcome:
        batch = self.receipt.body.batch
        check_receipts([self.receipt], directory, batch)
        belonging(self.returned, directory, batch)
        check_return(self.returned, self.receipt)
        return Outcome("returned", batch)


@dataclass(frozen=True)
class Lie:
    proof: Proof

    def check(self, genesis: Genesis, directory: Directory | None = None) -> Outcome:
        offence, first = judge(self.proof, genesis.id), self.proof.first
        return Outcome("lie", first.body.batch, [first.signer], offence)


@dataclass(frozen=True)
class Doubled:
    first: Signed[Receipt]
    second: Signed[Receipt]

    def check(self, genesis: Genesis, directory: Directory) -> Outcome:
        batch = self.first.body.batch
        belonging(self.first, directory, batch)
        belonging(self.second, directory, batch)
        check_pair(self.first, self.second, same_boot=False)
        return Outcome("doubled", batch, [self.first.signer])


@dataclass(frozen=True)
class Noticed:
    notice: Signed[Notice]


@dataclass(frozen=True)
class Refused:
    refusal: Signed[Refusal]


@dataclass(frozen=True)
class Silent:
    reports: list[Signed[Silence]]


@dataclass(frozen=True)
class FailedSlice:
    returned: Signed[Return]
    mailbox: U16


@dataclass(frozen=True)
class NoAccount:
    reports: list[Signed[Unaccounted]]


@dataclass(frozen=True)
class Inherited:
    reports: list[Signed[Unaccounted]]
    heirs: list[Signed[Seat]]


@dataclass(frozen=True)
class Stalled:
    receipts: list[Signed[Receipt]]
    stall: Noticed | Refused | Silent | FailedSlice | NoAccount | Inherited

    def check(self, genesis: Genesis, directory: Directory) -> Outcome:
        batch, hops, mailbox = self._place(directory)
        require(all(0 <= hop < HOPS for hop in hops), "the stall names no link")
        require(mailbox is None or hops == [EXIT], "only the exit has slices")
        check_receipts(self.receipts, directory, batch)
        require(len(self.receipts) >= hops[0], "a receipt before the stall is missing")
        relays = directory.cascades[batch.cascade]
        return Outcome("stalled", batch, [relays[hop].id for hop in hops], mailbox=mailbox)

    def _place(self, directory: Directory) -> tuple[BatchId, list[int], int | None]:
        """The batch, the hops and the mailbox that the stall names."""
        match self.stall:
            case Noticed(signed):
                notice = belonging(signed, directory, signed.body.batch)
                require(not isinstance(notice.missing, OwedStep), "the notice may be void")
                if isinstance(notice.missing, OwedSlice):
                    require(directory.replicas(notice.missing.mailbox), "there is no such mailbox")
                    return notice.batch, [notice.hop], notice.missing.mailbox
                upstream = notice.hop - isinstance(notice.missing, OwedBatch)
                return notice.batch, [upstream, upstream + 1], None
            case Refused(refused):
                refusal = belonging(refused, directory, refused.body.batch)
                return refusal.batch, sorted({max(refusal.hop - 1, 0), refusal.hop}), None
            case Silent(reports) | NoAccount(reports) | Inherited(reports):
                heirs = self.stall.heirs if isinstance(self.stall, Inherited) else []
                first = agreed(list[Signed[Silence | Unaccounted]](reports), heirs, directory)
                return first.batch, [first.hop if isinstance(first, Silence) else 0], None
            case FailedSlice(exits, mailbox):
                returned = belonging(exits, directory, exits.body.batch)
                require(mailbox in returned.failed, "the return doesn't list the slice as failed")
                return returned.batch, [returned.hop], mailbox


@dataclass(frozen=True)
class Word:
    """What a relay has signed in place of a step."""

    said: Noticed | Refused

    def link(self, directory: Directory, batch: BatchId, missing: int) -> list[int]:
        """The hops that it names, in a batch that lacks this step."""
        if isinstance(self.said, Noticed):
            notice = belonging(self.said.notice, directory, batch)
            require(notice.misses(missing), "the notice is about another step")
            return link_of(missing)
        hop = belonging(self.said.refusal, directory, batch).hop
        if hop in link_of(missing):
            return link_of(missing)
        require(hop < missing <= 2 * HOPS - hop, "the batch has no need of the refuser")
        return link_of(hop + 1)


@dataclass(frozen=True)
class Steps:
    trail: Trail
    word: Word | None
    seen: list[Signed[Seen]]
    heirs: list[Signed[Seat]]

    def check(self, genesis: Genesis, directory: Directory) -> Outcome:
        batch, missing = self.trail.batch, self.trail.checked_steps(directory) + 1
        require(missing <= 2 * HOPS, "no step is missing")
        hops = self.word.link(directory, batch, missing) if self.word else []
        require(self.seen or not self.heirs, "there are later seats, and no reports")
        if self.seen:
            seen = agreed(self.seen, self.heirs, directory)
            require((seen.batch, seen.missing) == (batch, missing), "another step was missed")
            require(missing > 1, "there may be no such batch")
            hops = link_of(missing)
        has_arrived = missing > HOPS + 1
        require(hops or has_arrived, "nothing shows that the batch stopped there")
        named = [directory.cascades[batch.cascade][hop].id for hop in hops]
        return Outcome("arrived" if has_arrived else "stalled", batch, named)


Verdict = Delivered | Returned | Lie | Doubled | Stalled | Steps


@dataclass(frozen=True)
class ReceiptExhibit:
    directory: Certified
    packet: Bytes32
    acceptance: Acceptance

    def check(self, genesis: Genesis) -> Outcome:
        batch = self.acceptance.receipt.body.batch
        self.acceptance.check(self.directory.verified(genesis), batch, self.packet, HASHINGS)
        return Outcome("accepted", batch)


@dataclass(frozen=True)
class VerdictExhibit:
    directory: Certified
    verdict: Verdict

    def check(self, genesis: Genesis) -> Outcome:
        return self.verdict.check(genesis, self.directory.verified(genesis))


Exhibit = ReceiptExhibit | VerdictExhibit | Lie


def verify_exhibit(data: bytes, genesis: Genesis) -> Outcome:
    """What an exhibit file shows. Raises `Invalid` if it doesn't hold."""
    exhibit: Exhibit = decode_file(data, Exhibit)
    return exhibit.check(genesis)
