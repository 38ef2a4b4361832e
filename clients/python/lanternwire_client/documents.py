"""The genesis, directories and keys, each checked on the genesis alone (docs/spec/documents.md)."""

from dataclasses import dataclass, field, replace
from enum import IntEnum
from functools import cached_property
from typing import Annotated

from .codec import U8, U16, U32, U64, Bytes32, Signature, decode_file, digest, encode, require
from .packet import FOURTH, HOPS, RULES, SECOND, THIRD, BatchId, Layer
from .signed import Signed, verifies

MAX_RELAYS = 5000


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

    @property
    def payload_size(self) -> int:
        """An earlier release's genesis may state too little room for a cell."""
        return max(self.room_in, 1218)


@dataclass(frozen=True)
class Address:
    host: str
    port: U16


@dataclass(frozen=True)
class Endpoint:
    peers: Address
    public_port: U16


@dataclass(frozen=True)
class Seat:
    serial: U32
    name: str
    authority: Bytes32
    authority_address: Address
    witness: Bytes32
    witness_address: Endpoint


@dataclass(frozen=True)
class Newsroom:
    name: str
    root: Bytes32
    replicas: list[tuple[Bytes32, Address]]


@dataclass(frozen=True)
class Genesis:
    name: str
    start_ms: U64
    params: Params
    seats: list[Signed[Seat]]
    beacon: bytes
    newsrooms: list[Newsroom]
    relays: list[tuple[Bytes32, str]]

    @cached_property
    def id(self) -> bytes:
        return digest("genesis", encode(self))

    @property
    def liars(self) -> int:
        return (len(self.seats) - 1) // 3

    @property
    def quorum(self) -> int:
        return (len(self.seats) + self.liars) // 2 + 1


def read_genesis(data: bytes) -> Genesis:
    signed: tuple[Genesis, list[bytes]] = decode_file(data, tuple[Genesis, list[Signature]])
    genesis, signatures = signed
    require(0 < len(genesis.seats) == len(signatures), "the genesis needs each seat's signature")
    keys = []
    for seat, signature in zip(genesis.seats, signatures, strict=True):
        own = (seat.signer, seat.body.authority)
        has_signed = any(verifies(key, signature, genesis.id) for key in own)
        require(has_signed, "a seat hasn't signed the genesis")
        keys += [seat.signer, seat.verified().authority, seat.body.witness]
    require(len(set(keys)) == len(keys), "a key appears twice in the genesis")
    require(genesis.params.rules in RULES, "this network follows later rules; upgrade this client")
    return genesis


@dataclass(frozen=True)
class Relay:
    id: Bytes32
    mix_key: Bytes32
    endpoint: Endpoint


@dataclass(frozen=True)
class Unplaced:
    id: Bytes32
    endpoint: Endpoint


Holder = IntEnum("Holder", "SEAT NEWSROOM WITHDRAWN", start=0)


@dataclass(frozen=True)
class Closure:
    mailbox: U16
    name: str
    ends: U64


@dataclass(frozen=True)
class Directory:
    network: Bytes32
    epoch: U64
    starts: U64
    previous: Bytes32
    record: Bytes32
    seed: Bytes32
    params: Params
    seats: list[Signed[Seat]]
    newsrooms: list[Newsroom]
    cascades: list[tuple[Relay, Relay, Relay, Relay, Relay]]
    unplaced: list[Unplaced] = field(
        default_factory=list, metadata={"present": lambda one: one.params.rules > SECOND}
    )
    draw_seed: Bytes32 = field(
        default=b"", metadata={"present": lambda one: one.params.rules > SECOND}
    )
    outgoing: Signed[Seat] | None = field(
        default=None, metadata={"present": lambda one: one.params.rules > THIRD}
    )
    stated_holders: list[Holder] = field(
        default_factory=list, metadata={"present": lambda one: one.params.rules > FOURTH}
    )
    closures: list[Closure] = field(
        default_factory=list, metadata={"present": lambda one: one.params.rules > FOURTH}
    )

    def is_closed(self, mailbox: int) -> bool:
        return any(one.mailbox == mailbox for one in self.closures)

    @property
    def signers(self) -> list[Signed[Seat]]:
        """The seats as they were when this directory was agreed, whose keys certify it."""
        old = self.outgoing
        return [old if old and old.signer == seat.signer else seat for seat in self.seats]

    @property
    def term_seed(self) -> bytes:
        return self.draw_seed or self.seed

    @property
    def relays(self) -> list[Relay | Unplaced]:
        """Every relay that phones may call, the placed ones first."""
        return [*(relay for cascade in self.cascades for relay in cascade), *self.unplaced]

    @cached_property
    def digest(self) -> bytes:
        return digest("directory", encode(self))

    @property
    def holders(self) -> list[Holder]:
        """For each mailbox id that was ever issued."""
        in_order = [Holder.SEAT] * len(self.seats) + [Holder.NEWSROOM] * len(self.newsrooms)
        return self.stated_holders if self.params.rules > FOURTH else in_order

    def mailboxes(self, kind: Holder) -> list[int]:
        return [mailbox for mailbox, holder in enumerate(self.holders) if holder == kind]

    @cached_property
    def seat_at(self) -> dict[int, Seat]:
        return dict(zip(self.mailboxes(Holder.SEAT), (one.body for one in self.seats), strict=True))

    @cached_property
    def newsroom_at(self) -> dict[int, Newsroom]:
        return dict(zip(self.mailboxes(Holder.NEWSROOM), self.newsrooms, strict=True))

    @cached_property
    def owners(self) -> dict[int, bytes]:
        """The owner of each mailbox that is in service."""
        witnesses = {mailbox: seat.witness for mailbox, seat in self.seat_at.items()}
        return witnesses | {mailbox: room.root for mailbox, room in self.newsroom_at.items()}

    def replicas(self, mailbox: int) -> list[bytes]:
        """Who may sign a mailbox's deliveries."""
        if room := self.newsroom_at.get(mailbox):
            return [replica for replica, _ in room.replicas]
        return [seat.witness] if (seat := self.seat_at.get(mailbox)) else []

    def batch(self, cascade: int, round: int) -> BatchId:
        return BatchId(self.network, self.epoch, self.digest, cascade, round)

    def layers(self, batch: BatchId) -> list[Layer]:
        relays, mailboxes = self.cascades[batch.cascade], len(self.holders)
        return [Layer(batch, hop, relay.mix_key, mailboxes) for hop, relay in enumerate(relays)]

    def discredits(self, held: "Directory") -> bool:
        """Whether it shows that retired keys forged `held`, whatever epoch that claims."""
        pairs = zip(self.signers, held.signers, strict=True)
        serials = [(ours.body.serial, theirs.body.serial) for ours, theirs in pairs]
        lead = sum((ours > theirs) - (ours < theirs) for ours, theirs in serials)
        return lead > 0 and not self.supersedes(held)

    def supersedes(self, held: "Directory") -> bool:
        seats = zip(self.signers, held.seats, strict=True)
        later = self.epoch > held.epoch and self.params.rules >= held.params.rules
        return later and all(a.body.serial >= b.body.serial for a, b in seats)


@dataclass(frozen=True)
class Certified:
    directory: Directory
    signatures: list[tuple[U8, Signature]]

    def verified(self, genesis: Genesis) -> Directory:
        directory, count = self.directory, len(genesis.seats)
        require(directory.network == genesis.id, "the directory is another network's")
        require(directory.params.rules > SECOND or not directory.unplaced, "a list is unsigned")
        require(len(directory.seats) == count, "the directory has the wrong number of seats")
        issued = [len(directory.mailboxes(kind)) for kind in (Holder.SEAT, Holder.NEWSROOM)]
        require(issued == [count, len(directory.newsrooms)], "the mailbox ids don't fit the lists")
        pairs = list(zip(directory.seats, genesis.seats, strict=True))
        if old := directory.outgoing:
            replaced = [
                (old, first)
                for new, first in pairs
                if old.signer == first.signer and old.body.serial < new.body.serial
            ]
            require(bool(replaced), "the outgoing seat has not been replaced")
            pairs += replaced
        for seat, first in pairs:
            renewed = seat.signer == first.signer and seat.body.serial > first.body.serial
            require(seat == first or (renewed and seat.authentic), "a seat is not its root's")
        keys = [seat.body.authority for seat in directory.signers]
        signers = {
            keys[seat]
            for seat, signature in self.signatures[:count]
            if seat < count and verifies(keys[seat], signature, directory.digest)
        }
        require(len(signers) >= genesis.quorum, "too few authorities signed the directory")
        require(directory.params.rules in RULES, "it follows later rules; upgrade this client")
        return directory


@dataclass(frozen=True)
class Kept:
    first: U16
    count: U8


@dataclass(frozen=True)
class Rekeyed:
    place: U16
    mix_key: Bytes32


@dataclass(frozen=True)
class Unplacing:
    first: U16
    count: U8


@dataclass(frozen=True)
class Delta:
    base: U64
    rest: Certified
    places: list[Kept | Rekeyed | Relay | Unplacing | Unplaced]

    def applied(self, base: Directory) -> Certified:
        """The new directory, which is yet to be verified."""
        known, relays = [relay for cascade in base.cascades for relay in cascade], list[Relay]()
        listed, unplaced = base.relays, list[Unplaced]()
        for one in self.places:
            match one:
                case Kept(first, count):
                    require(first + count <= len(known), "a delta keeps a place that there isn't")
                    relays += known[first : first + count]
                case Rekeyed(place, mix_key):
                    require(place < len(listed), "a delta rekeys a place that there isn't")
                    relays.append(Relay(listed[place].id, mix_key, listed[place].endpoint))
                case Relay():
                    relays.append(one)
                case Unplacing(first, count):
                    require(first + count <= len(listed), "a delta lists a relay that there isn't")
                    unplaced += [Unplaced(was.id, was.endpoint) for was in listed[first:][:count]]
                case Unplaced():
                    unplaced.append(one)
            require(len(relays) + len(unplaced) <= MAX_RELAYS, "a delta lists too many relays")
        require(len(relays) % HOPS == 0, "a delta leaves a cascade short")
        rest = self.rest.directory
        has_none = rest.params.rules > FOURTH and Holder.NEWSROOM not in rest.holders
        new = replace(
            rest,
            seats=rest.seats or base.seats,
            newsrooms=rest.newsrooms or ([] if has_none else base.newsrooms),
            cascades=list(zip(*[iter(relays)] * HOPS, strict=True)),
            unplaced=unplaced,
        )
        return Certified(new, self.rest.signatures)


@dataclass(frozen=True)
class MailboxKey:
    network: Bytes32
    mailbox: U16
    period: U64
    serial: U32
    key: Annotated[bytes, 1216]


@dataclass(frozen=True)
class NewsroomCard:
    network: Bytes32
    mailbox: U16
    serial: U32
    reading_key: Annotated[bytes, 1216]
    lapses: U64
    work_bits: U8
    desks: list[Bytes32]


@dataclass(frozen=True)
class Bundle:
    keys: list[Signed[MailboxKey]]
    cards: list[Signed[NewsroomCard]]


class KeyRing:
    """The best keys and cards seen. Whatever its mailbox's owner didn't sign is ignored."""

    def __init__(self) -> None:
        self.keys: dict[tuple[int, int], Signed[MailboxKey]] = {}
        self.cards: dict[int, Signed[NewsroomCard]] = {}

    def digest(self) -> bytes:
        """As much of it as a status gives."""
        held: list[Published] = [self.keys[place] for place in sorted(self.keys)]
        held += [self.cards[mailbox] for mailbox in sorted(self.cards)]
        signatures = encode([one.signature for one in held], list[Signature])
        return digest("key-ring", signatures)[:8]

    def disown(self, directory: Directory) -> None:
        """Forgets what was signed by a key that has been replaced."""
        self.keys = {at: key for at, key in self.keys.items() if _is_owners(key, directory)}
        self.cards = {at: card for at, card in self.cards.items() if _is_owners(card, directory)}

    def absorb(self, bundle: Bundle, directory: Directory, round: int) -> None:
        period = round // directory.params.key_rounds
        for key in bundle.keys:
            place = key.body.mailbox, key.body.period
            if _improves(key, self.keys.get(place), directory):
                self.keys[place] = key
        self.keys = {place: key for place, key in self.keys.items() if abs(place[1] - period) <= 1}
        for card in bundle.cards:
            if _improves(card, self.cards.get(card.body.mailbox), directory):
                self.cards[card.body.mailbox] = card


Published = Signed[MailboxKey] | Signed[NewsroomCard]


def _is_owners(one: Published, directory: Directory) -> bool:
    return one.signer == directory.owners.get(one.body.mailbox)


def _improves(new: Published, held: Published | None, directory: Directory) -> bool:
    return (
        new.body.network == directory.network
        and _is_owners(new, directory)
        and (not held or (new.body.serial, new.signature) > (held.body.serial, held.signature))
        and new.authentic
    )
