"""Judges proofs (docs/spec/statements.md). Each `check` passes only if the accused lied."""

from dataclasses import dataclass
from typing import TypeVar

from .codec import Bytes32, Invalid, encode, require
from .merkle import HASHINGS, Absence, Hashing, Path
from .packet import answer_digest, bound_secret, open_answer, packet_digest
from .signed import Signed
from .statements import Receipt, Return, check_return

MAX_PROOF = 20480
BOOT_MARK = b"lw/2"


def hashing_of(receipt: Receipt, packet: bytes, path: Path) -> Hashing:
    """The one under which the receipt's input holds the packet."""
    for hashing in HASHINGS:
        if path.places([packet_digest(receipt.hop, packet, hashing)], receipt.input, hashing):
            return hashing
    raise Invalid("the relay didn't sign for the packet")


@dataclass(frozen=True)
class Opening:
    receipt: Signed[Receipt]
    packet: bytes
    path: Path
    secret: Bytes32

    def peel(self) -> tuple[bytes, bytes, Hashing]:
        """The peeled digest, the layer's answer key, and the hashing of the whole proof."""
        receipt = self.receipt.verified()
        hashing = hashing_of(receipt, self.packet, self.path)
        inner, key = receipt.layer.peel_revealed(self.packet, self.secret)
        peeled = packet_digest(receipt.hop + 1, inner, hashing)
        if receipt.boot.startswith(BOOT_MARK):
            require(self.secret == bound_secret(self.secret[:16], peeled), "the secret isn't bound")
        return peeled, key, hashing


@dataclass(frozen=True)
class Omission:
    opening: Opening
    absence: Absence

    @property
    def first(self) -> Signed[Receipt]:
        return self.opening.receipt

    def check(self) -> str:
        peeled, _, hashing = self.opening.peel()
        absent = self.absence.excludes(peeled, self.first.body.output, hashing)
        require(absent, "the packet isn't absent")
        return "omission"


@dataclass(frozen=True)
class Garbling:
    opening: Opening
    output: Path
    returned: Signed[Return]
    answer_in: tuple[Bytes32, Path]
    answer_out: tuple[bytes, Path]

    @property
    def first(self) -> Signed[Receipt]:
        return self.opening.receipt

    def check(self) -> str:
        peeled, key, hashing = self.opening.peel()
        returned = check_return(self.returned, self.first)
        (received, path_in), (sent, path_out) = self.answer_in, self.answer_out
        passed = self.output.places([peeled], self.first.body.output, hashing)
        require(passed, "the output lacks the packet")
        require(
            path_in.first == self.output.first
            and path_in.places([received], returned.answers_in, hashing),
            "the relay didn't receive that answer for the packet",
        )
        require(
            path_out.first == self.opening.path.first
            and path_out.places([answer_digest(sent, hashing)], returned.answers_out, hashing),
            "the relay didn't send that answer for the packet",
        )
        opened = open_answer(key, sent, returned.failed)
        changed = opened is None or answer_digest(opened, hashing) != received
        require(changed, "the answer is sealed truly")
        return "garbling"


Forkable = TypeVar("Forkable", Receipt, Return)


def check_pair(first: Signed[Forkable], second: Signed[Forkable], *, same_boot: bool) -> None:
    """Passes if one relay signed two different statements for one place in one batch."""
    a, b = first.verified(), second.verified()
    require(first.signer == second.signer, "the statements have two signers")
    require((a.batch, a.hop) == (b.batch, b.hop), "the statements are about two places")
    require(first.digest != second.digest, "the statements are the same")
    one_receipt = isinstance(a, Return) and isinstance(b, Return) and a.receipt == b.receipt
    one_process = a.boot == b.boot or one_receipt
    require(one_process == same_boot, f"the boot ids {'differ' if same_boot else 'match'}")


@dataclass(frozen=True)
class ReceiptFork:
    first: Signed[Receipt]
    second: Signed[Receipt]

    def check(self) -> str:
        check_pair(self.first, self.second, same_boot=True)
        return "fork"


@dataclass(frozen=True)
class ReturnFork:
    first: Signed[Return]
    second: Signed[Return]

    def check(self) -> str:
        check_pair(self.first, self.second, same_boot=True)
        return "fork"


Proof = Omission | Garbling | ReceiptFork | ReturnFork


def judge(proof: Proof, network: bytes) -> str:
    """The offence of which the proof convicts `proof.first.signer`."""
    require(len(encode(proof, Proof)) <= MAX_PROOF, "the proof is too long")
    require(proof.first.body.batch.network == network, "the proof is about another network")
    return proof.check()
