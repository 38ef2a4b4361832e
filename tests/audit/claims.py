"""Directories, proofs, verdicts and trails, checked against the genesis alone."""

from dataclasses import dataclass
from functools import cache
from typing import Any

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

from .formats import GENESIS, HOPS, Broken, Value, decode, require
from .onion import (
    Layer,
    Loop,
    answer_digest,
    bound_secret,
    hashed,
    open_answer,
    packet_digest,
    relay_layer,
    require_placed,
)

P = 2**255 - 19
ORDER_8 = 0x05FC536D880238B13933C6D305ACDFD5F098EFF289F4C345B027B2C28F95E826


@cache
def is_signed(key: bytes, signature: bytes, digest: bytes) -> bool:
    try:
        Ed25519PublicKey.from_public_bytes(key).verify(signature, digest)
    except InvalidSignature:
        return False
    y = int.from_bytes(key, "little") % 2**255
    return 1 < y < P - 1 and ORDER_8 not in (y, P - y)


def digest_of(statement: Value) -> bytes:
    return hashed(f"lanternwire/1/{statement.label}", statement.raw)


def directory_digest(directory: Value) -> bytes:
    return hashed("lanternwire/1/directory", directory.raw)


def standing(head: Value, name: str) -> set[bytes]:
    return {member.id for member in head.members if member.standing[0] == name}


def require_signed(statement: Value, *signers: bytes) -> None:
    require(statement.signer in signers, f"the wrong node signed a {statement.label}")
    digest = digest_of(statement)
    if statement.label in ("receipt", "return"):
        digest = hashed(f"lanternwire/4/{statement.label}", digest)
    valid = is_signed(statement.signer, statement.signature, digest)
    require(valid, f"a {statement.label} has a false signature")


def quorum(seats: int) -> int:
    return (seats + (seats - 1) // 3) // 2 + 1


class Network:
    def __init__(self, file: bytes) -> None:
        self.genesis = decode(GENESIS, file).genesis
        self.id = hashed("lanternwire/1/genesis", self.genesis.raw)
        self.liars = (len(self.genesis.seats) - 1) // 3

    def rounds_at(self, seconds: float) -> float:
        """The time in rounds, given seconds since 1970."""
        return float((1000 * seconds - self.genesis.start_ms) / self.genesis.params.round_ms)

    def roots(self, directory: Value) -> list[dict[bytes, int]]:
        """For each of its charters from the genesis on: each root, and its keys' least serial."""
        genesis = self.genesis
        chain = [{seat.signer: seat.serial for seat in genesis.seats}]
        key = len(genesis.beacon).to_bytes(4, "little") + genesis.beacon + bytes(4)
        fields = [bytes(4), self.id, len(genesis.seats).to_bytes(4, "little")]
        fields += [root + serial.to_bytes(4, "little") for root, serial in chain[0].items()]
        fields += [genesis.params.raw, hashed("lanternwire/1/beacon-key", key)]
        fields += [bytes([genesis.version])]
        last = b"".join(fields) + (730 * 86_400_000 // genesis.params.round_ms).to_bytes(
            8, "little"
        )
        for link in directory.charters if directory.params.rules > 4 else []:
            previous, digest = (
                hashed("lanternwire/1/charter", raw) for raw in (last, link.charter.raw)
            )
            require(link.charter.previous == previous, "the charters are no chain")
            chain.append({seat.root: seat.serial for seat in link.charter.seats})
            signers = {
                one.root for one in link.signatures if is_signed(one.root, one.signature, digest)
            }
            for roots in chain[-2:]:
                require(len(signers & set(roots)) >= quorum(len(roots)), "a charter lacks a quorum")
            last = link.charter.raw
        return chain

    def check(self, certified: Value) -> Value:
        """Gives the directory."""
        directory, chain = certified.directory, self.roots(certified.directory)
        require(directory.network == self.id, "another network")
        former = directory.former if directory.params.rules > 4 else []
        require(not former or len(chain) > 1, "former seats without a charter")
        for listed, roots in zip(
            filter(None, [directory.seats, former]), chain[::-1], strict=False
        ):
            require([seat.signer for seat in listed] == list(roots), "a seat is not in the charter")
            for seat in listed:
                require_signed(seat, seat.signer)
                require(seat.serial >= roots[seat.signer], "a retired key is listed")
        seats = former or directory.seats
        if directory.params.rules > 3 and (old := directory.outgoing[1]):
            require_signed(old, *chain[-1])
            require(old.serial >= chain[-1][old.signer], "a retired key has signed")
            seats = [old if seat.signer == old.signer else seat for seat in seats]
        digest = directory_digest(directory)
        signers = {
            one.seat
            for one in certified.signatures
            if one.seat < len(seats) and is_signed(seats[one.seat].authority, one.signature, digest)
        }
        require(len(signers) >= quorum(len(seats)), "a directory lacks a quorum")
        return directory


def require_fork(one: Value, other: Value, same_boot: bool) -> None:
    require((one.batch, one.hop) == (other.batch, other.hop), "a fork spans two places")
    one_process = one.boot == other.boot or (one.label == "return" and one.receipt == other.receipt)
    require(one_process == same_boot and one.raw != other.raw, "it is no fork")
    require_signed(one, other.signer)
    require_signed(other, one.signer)


def opened(opening: Value) -> tuple[Layer, bytes]:
    """The layer, and the digest that the relay had to put in its output."""
    receipt = opening.receipt
    require_signed(receipt, receipt.signer)
    require_placed(receipt.input, [packet_digest(receipt.hop, opening.packet)], opening.path)
    context = (receipt.batch.raw, receipt.hop, receipt.mailboxes, receipt.mix_key)
    layer = relay_layer(*context, opening.secret)
    inner = layer.peel(opening.packet)
    known = receipt.hop < HOPS - 1 or int.from_bytes(inner[:2], "big") < receipt.mailboxes
    require(known, "the packet names no mailbox")
    peeled = packet_digest(receipt.hop + 1, inner)
    is_bound = opening.secret == bound_secret(opening.secret[:16], peeled)
    require(is_bound or not receipt.boot.startswith(b"lw/2"), "the secret isn't bound")
    return layer, peeled


def convicts(proof: tuple[str, Any]) -> Value:
    """The statement that a proof shows to be a lie."""
    kind, body = proof
    if kind.endswith("Fork"):
        require_fork(body[0], body[1], same_boot=True)
        return body[0]
    receipt, (layer, peeled) = body.opening.receipt, opened(body.opening)
    if kind == "Omission":
        run = [side for side in (body.below, body.above) if side]
        require_placed(receipt.output, run, body.path)
        is_last = body.path.first + len(run) == receipt.output.count
        require(body.below < peeled if body.below else body.path.first == 0, "it may be earlier")
        require(peeled < body.above if body.above else is_last, "it may be later")
        return receipt
    require_signed(body.returned, receipt.signer)
    require(body.returned.receipt == digest_of(receipt), "the return is another receipt's")
    require_placed(receipt.output, [peeled], body.output)
    require_placed(body.returned.answers_in, [body.taken], body.taken_path)
    require_placed(body.returned.answers_out, [answer_digest(body.given)], body.given_path)
    places = (body.taken_path.first, body.given_path.first)
    require(places == (body.output.first, body.opening.path.first), "another packet's answers")
    inner = open_answer(layer.answer_key, body.given, body.returned.failed)
    require(inner is None or answer_digest(inner) != body.taken, "the answer was sealed truly")
    return receipt


@dataclass(frozen=True)
class Fate:
    """How a packet's story ended, and whom that names."""

    kind: str
    relays: tuple[bytes, ...] = ()
    mailbox: int | None = None
    # The rounds within which the trouble must have begun.
    rounds: int = 10


def link_of(step: int) -> list[int]:
    """The hops of the link that owes a step, counted from 1. The exit owes two over its one link."""
    far = min(step - 1, HOPS - 1, 2 * HOPS + 1 - step)
    return list(range(max(far - 1, 0), far + 1))


class Batch:
    """One batch of a checked directory."""

    def __init__(self, network: Network, directory: Value, batch: Value) -> None:
        require(batch.directory == directory_digest(directory), "another directory's batch")
        self.network, self.directory, self.id = network, directory, batch
        self.relays = [relay.id for relay in directory.cascades[batch.cascade]]

    def require_own(self, statement: Value, hop: int | None = None) -> None:
        require(statement.batch == self.id, f"a {statement.label} is for another batch")
        require(statement.hop < HOPS and hop in (None, statement.hop), "it is for another hop")
        require_signed(statement, self.relays[statement.hop])

    def require_chain(self, receipts: list[Value]) -> None:
        for hop, receipt in enumerate(receipts):
            self.require_own(receipt, hop)
            require(hop == 0 or receipts[hop - 1].output == receipt.input, "the chain is broken")

    def replicas(self, mailbox: int) -> list[bytes]:
        seats, newsrooms = self.directory.seats, self.directory.newsrooms
        in_order = [0] * len(seats) + [1] * len(newsrooms)
        stated = [1 if holder == 3 else holder for holder in self.directory.holders]
        holders = stated if self.directory.params.rules > 4 else in_order
        at = holders[:mailbox].count(holders[mailbox])
        if holders[mailbox] == 0:
            return [seats[at].witness]
        return [replica.id for replica in newsrooms[at].replicas] if holders[mailbox] == 1 else []

    def verdict(self, verdict: tuple[str, Any]) -> Fate | None:
        """What a batch's verdict says of every packet in it, if anything."""
        kind, body = verdict
        if kind == "Lie":
            self.require_own(lie := convicts(body))
            return Fate("proof", (lie.signer,))
        if kind == "Doubled":
            require_fork(body[0], body[1], same_boot=False)
            self.require_own(body[0])
            return Fate("doubled", (body[0].signer,))
        return self.stopped(body) if kind == "Steps" else None

    def stopped(self, account: Value) -> Fate | None:
        """The link that a chain of steps names, if anything says that its next step is missing."""
        receipts, returns = account.trail.receipts, account.trail.returns
        self.require_chain(receipts)
        require(len(receipts) == HOPS or not returns, "it returns before it has arrived")
        for back, returned in enumerate(returns):
            self.require_own(returned, HOPS - 1 - back)
            require(returned.receipt == digest_of(receipts[returned.hop]), "another's return")
            require(not back or returned.onward == digest_of(returns[back - 1]), "a broken chain")
        step = len(receipts) + len(returns) + 1
        kind, hops = "seen", link_of(step)
        if account.seen:
            for one in account.seen:
                require_signed(one, *(seat.witness for seat in self.directory.seats))
                require((one.batch, one.missing) == (self.id, step), "it is of another step")
            require(len({one.signer for one in account.seen}) > self.network.liars, "too few saw")
        elif account.word is None:
            return None
        else:
            kind, word = account.word[0].lower(), account.word[1]
            self.require_own(word)
            if kind == "notice":
                require(word.hop in hops and word.missing == ("Step", step), "a void notice")
            elif word.hop not in hops:
                require(word.hop < step <= 2 * HOPS - word.hop, "the batch is past its refuser")
                hops = link_of(word.hop + 1)
        return Fate(kind, tuple(self.relays[hop] for hop in hops), rounds=max(10, 4 + step))

    def follow(self, trail: Value, loop: Loop) -> Fate | None:
        """Searches a trail's signed lists for one packet."""
        self.require_chain(trail.receipts)
        if len(trail.lists) != len(trail.receipts) + 1:
            return None
        for hop, receipt in enumerate(trail.receipts):
            require_placed(receipt.input, trail.lists[hop])
            require_placed(receipt.output, trail.lists[hop + 1])
            require(loop.digests[hop] in trail.lists[hop], "the trail is another batch's")
            if loop.digests[hop + 1] not in trail.lists[hop + 1]:
                return Fate("omission", (receipt.signer,))
        if len(trail.receipts) < HOPS:
            return None
        for delivery in trail.deliveries:
            if delivery.mailbox == loop.mailbox:
                require_signed(delivery, *self.replicas(loop.mailbox))
                require(delivery.receipt == digest_of(trail.receipts[-1]), "another delivery")
                run = [one for one in trail.lists[HOPS] if one[:2] == loop.digests[HOPS][:2]]
                require_placed(delivery.packets, run)
                return Fate("stored")
        if trail.returns and loop.mailbox in trail.returns[0].failed:
            self.require_own(trail.returns[0], HOPS - 1)
            return Fate("slice", (self.relays[-1],), loop.mailbox)
        return None

    def fate(self, response: tuple[str, Any], loop: Loop) -> Fate | None:
        """What one response shows. One that doesn't check shows nothing."""
        kind, body = response
        try:
            if kind == "Verdict":
                return self.verdict(body)
            if kind == "Trail":
                return self.follow(body, loop)
            if kind == "Answered" and loop.is_answered_by(body.answer, body.returned.failed):
                self.require_own(body.returned, 0)
                require_placed(body.returned.answers_out, [answer_digest(body.answer)], body.path)
                return Fate("answered")
        except Broken:
            pass
        return None
