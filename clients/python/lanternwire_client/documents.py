"""The genesis, directories and keys, each checked on the genesis alone (docs/spec/documents.md)."""

from contextlib import suppress
from dataclasses import dataclass, field, replace
from enum import IntEnum
from functools import cached_property
from typing import Annotated

from .catalogue import RingNames, signed_name
from .charters import (
    FIRST_VERSION,
    GRACE_MS,
    LIFE_MS,
    NEWEST_VERSION,
    Charter,
    Params,
    SignedCharter,
    quorum,
)
from .codec import (
    U8,
    U16,
    U32,
    U64,
    Bytes32,
    Invalid,
    Signature,
    decode_file,
    digest,
    encode,
    require,
)
from .packet import FIFTH, FOURTH, HOPS, RULES, SECOND, THIRD, BatchId, Layer
from .signed import Signed, verifies

MAX_RELAYS = 5000


class Unusable(Invalid):
    """A directory that may be the true one, and that this client can't take."""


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

    @property
    def witness_site(self) -> "Site":
        own = self.witness_address
        return Site(Address(own.peers.host, own.public_port), "", self.witness)


@dataclass(frozen=True)
class Newsroom:
    name: str
    root: Bytes32
    replicas: list[tuple[Bytes32, Address]]


@dataclass(frozen=True)
class Genesis:
    version: U8 = field(default=FIRST_VERSION, kw_only=True, metadata={"marked": True})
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

    @cached_property
    def founding(self) -> "Directory":
        """Epoch 0, which has no cascades."""
        holders = [Holder.SEAT] * len(self.seats) + [Holder.NEWSROOM] * len(self.newsrooms)
        first = self.id, 0, 0, self.id, self.id, self.id, self.params, self.seats, self.newsrooms
        return Directory(*first, [], draw_seed=self.id, stated_holders=holders)

    @cached_property
    def charter(self) -> Charter:
        seats = [(seat.signer, seat.body.serial) for seat in self.seats]
        beacon = digest("beacon-key", encode(self.beacon, bytes) + encode(0, U32))
        expires = LIFE_MS // self.params.round_ms
        return Charter(0, self.id, seats, self.params, beacon, self.version, expires)


def _genesis_file(data: bytes) -> tuple[Genesis, list[bytes], "Certified | None"]:
    with suppress(Invalid):
        genesis, signatures = decode_file(data, tuple[Genesis, list[Signature]])
        return genesis, signatures, None
    genesis, signatures, checkpoint = decode_file(data, tuple[Genesis, list[Signature], Certified])
    return genesis, signatures, checkpoint


def read_checkpoint(data: bytes) -> "Certified | None":
    """The directory that follows a genesis in its file, which is yet to be verified."""
    return _genesis_file(data)[2]


def read_genesis(data: bytes) -> Genesis:
    genesis, signatures, _ = _genesis_file(data)
    require(0 < len(genesis.seats) == len(signatures), "the genesis needs each seat's signature")
    keys = []
    for seat, signature in zip(genesis.seats, signatures, strict=True):
        own = (seat.signer, seat.body.authority)
        has_signed = any(verifies(key, signature, genesis.id) for key in own)
        require(has_signed, "a seat hasn't signed the genesis")
        keys += [seat.signer, seat.verified().authority, seat.body.witness]
    require(len(set(keys)) == len(keys), "a key appears twice in the genesis")
    require(genesis.params.rules in RULES, "this network follows later rules; upgrade this client")
    is_known = FIRST_VERSION <= genesis.version <= NEWEST_VERSION
    require(is_known, "this network starts on a later version; upgrade this client")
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


Holder = IntEnum("Holder", "SEAT NEWSROOM WITHDRAWN SUCCESSOR", start=0)


@dataclass(frozen=True)
class Closure:
    mailbox: U16
    name: str
    ends: U64


@dataclass(frozen=True)
class Site:
    address: Address
    path: str
    # Without one, the Web PKI vouches for the host.
    key: Bytes32 | None


@dataclass(frozen=True)
class SiteList:
    signer: Bytes32
    serial: U32
    sites: list[Site]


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
    charters: list[SignedCharter] = field(
        default_factory=list, metadata={"present": lambda one: one.params.rules > FOURTH}
    )
    former: list[Signed[Seat]] = field(
        default_factory=list, metadata={"present": lambda one: one.params.rules > FOURTH}
    )
    gateways: list[SiteList | None] = field(
        default_factory=list, metadata={"present": lambda one: one.params.rules > FIFTH}
    )

    def sites_of(self, seat: Signed[Seat]) -> list[Site]:
        """Where a seat's gateways are. There is always one."""
        for one, listed in zip(self.seats, self.gateways, strict=False):
            if one.signer == seat.signer and listed and listed.sites:
                return listed.sites
        return [seat.body.witness_site]

    def is_closed(self, mailbox: int) -> bool:
        return any(one.mailbox == mailbox for one in self.closures)

    @property
    def version(self) -> int:
        """That of its own charters. Until it has one, the genesis's is in force."""
        return self.charters[-1].charter.version if self.charters else FIRST_VERSION

    def has_lapsed(self, genesis: Genesis, now_ms: float) -> bool:
        expires = (self.charters[-1].charter if self.charters else genesis.charter).expires
        return now_ms >= genesis.start_ms + expires * genesis.params.round_ms + GRACE_MS

    @property
    def signers(self) -> list[Signed[Seat]]:
        """The seats as they were when this directory was agreed, whose keys certify it."""
        old = self.outgoing
        return [
            old if old and old.signer == seat.signer else seat for seat in self.former or self.seats
        ]

    @property
    def term_seed(self) -> bytes:
        return self.draw_seed or self.seed

    @property
    def relays(self) -> list[Relay | Unplaced]:
        """Every relay that it lists, the placed ones first."""
        return [*(relay for cascade in self.cascades for relay in cascade), *self.unplaced]

    @cached_property
    def digest(self) -> bytes:
        return digest("directory", encode(self))

    @property
    def holders(self) -> list[Holder]:
        """For each mailbox id that was ever issued. A successor counts as a newsroom."""
        stated = [{Holder.SUCCESSOR: Holder.NEWSROOM}.get(it, it) for it in self.stated_holders]
        in_order = [Holder.SEAT] * len(self.seats) + [Holder.NEWSROOM] * len(self.newsrooms)
        return stated if self.params.rules > FOURTH else in_order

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

    def _charters_since(self, held: "Directory") -> int:
        """How many charters it has beyond those of `held`, or -1 if it lacks any of them."""
        ours, theirs = ([one.charter for one in each.charters] for each in (self, held))
        return len(ours) - len(theirs) if ours[: len(theirs)] == theirs else -1

    def _leads(self, others: list[Signed[Seat]]) -> list[int]:
        """For each root in both, by how much its signer's serial is ahead here."""
        serials = {seat.signer: seat.body.serial for seat in others}
        return [
            own.body.serial - serials[own.signer] for own in self.signers if own.signer in serials
        ]

    def _compare_keys(self, held: "Directory") -> tuple[int, int]:
        lead = sum((lead > 0) - (lead < 0) for lead in self._leads(held.signers))
        return self._charters_since(held), lead

    def lacks_a_change(self, held: "Directory") -> bool:
        return self._compare_keys(held) < (0, 0)

    def discredits(self, held: "Directory") -> bool:
        """Whether it shows that retired keys forged `held`, whatever epoch that claims."""
        return self._compare_keys(held) > (0, 0) and not self.supersedes(held)

    def supersedes(self, held: "Directory") -> bool:
        later = self.epoch > held.epoch and self.params.rules >= held.params.rules
        follows = self._charters_since(held) >= bool(self.former)
        return later and follows and all(lead >= 0 for lead in self._leads(held.seats))

    def check_seats(self, genesis: Genesis) -> None:
        chain = [genesis.charter]
        for signed in self.charters:
            chain.append(signed.after(chain[-1]))
        require([one.signer for one in self.seats] == chain[-1].roots, "a seat is not its root's")
        if self.former:
            before = [charter.roots for charter in chain[-2:-1]]
            require([[one.signer for one in self.former]] == before, "the former seats are false")
        listed = self.seats + self.former
        if old := self.outgoing:
            serials = [new.body.serial for new in self.seats if new.signer == old.signer]
            require(serials > [old.body.serial], "the outgoing seat has not been replaced")
            listed.append(old)
        for seat in listed:
            is_retired = any(one.retires(seat.signer, seat.body.serial) for one in chain[-2:])
            require(not is_retired and seat.authentic, "a seat is not its root's")


@dataclass(frozen=True)
class Certified:
    directory: Directory
    signatures: list[tuple[U8, Signature]]

    def verified(self, genesis: Genesis) -> Directory:
        directory, count = self.directory, len(self.directory.signers)
        require(directory.network == genesis.id, "the directory is another network's")
        directory.check_seats(genesis)
        require(directory.params.rules > SECOND or not directory.unplaced, "a list is unsigned")
        issued = [len(directory.mailboxes(kind)) for kind in (Holder.SEAT, Holder.NEWSROOM)]
        listed = [len(directory.seats), len(directory.newsrooms)]
        require(issued == listed, "the mailbox ids don't fit the lists")
        keys = [seat.body.authority for seat in directory.signers]
        signers = {
            keys[seat]
            for seat, signature in self.signatures[:count]
            if seat < count and verifies(keys[seat], signature, directory.digest)
        }
        require(len(signers) >= quorum(count), "too few authorities signed the directory")
        if directory.version > NEWEST_VERSION:
            raise Unusable("the network has switched to a later version; upgrade this client")
        require(directory.params.rules in RULES, "it follows later rules; upgrade this client")
        return directory

    def voids(self, held: "Certified") -> bool:
        """Whether a holder of `held` must start again from this one, which has been verified."""
        is_forged = self.directory.discredits(held.directory) and not held.has_lost(self.directory)
        return is_forged or self._has_abandoned(held.directory)

    def has_lost(self, other: Directory) -> bool:
        """Whether `other` has a change that a roll-back has undone."""
        return self.directory.lacks_a_change(other) and self._has_abandoned(other)

    def _has_abandoned(self, held: Directory) -> bool:
        """Undoing a change takes a quorum of `held`'s own keys, so retired ones gain nothing."""
        new = self.directory
        if new.starts <= held.starts:
            return False
        if not new.lacks_a_change(held):
            return new.epoch <= held.epoch
        signatures = [signature for _, signature in self.signatures[: len(new.signers)]]
        keys = [seat.body.authority for seat in held.seats]
        signers = [key for key in keys if any(verifies(key, one, new.digest) for one in signatures)]
        return len(signers) >= quorum(len(keys))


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
        rest = replace(self.rest.directory, charters=base.charters + self.rest.directory.charters)
        if not rest.stated_holders:
            rest = replace(rest, stated_holders=base.holders)
        if rest.params.rules > FIFTH and not rest.gateways:
            rest = replace(rest, gateways=base.gateways)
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
    # The rest of an X-Wing key follows its first two bytes, if an earlier release signed it.
    mark: Annotated[bytes, 2]
    unused: Annotated[bytes, 1182] = field(
        default=b"", kw_only=True, metadata={"present": lambda one: one.mark != b"\xff\xff"}
    )
    key: Bytes32


@dataclass(frozen=True)
class DeskCertificate:
    generation: U32
    desk: Bytes32


@dataclass(frozen=True)
class Generation:
    number: U32
    signature: Signature


@dataclass(frozen=True)
class Annex:
    sole_from: U64
    generation: Generation | None


# A card from before 0.7.0 has none. No era has this number.
NO_ANNEX = Annex(-1, None)


@dataclass(frozen=True)
class Recipient:
    name: str
    about: str


@dataclass(frozen=True)
class NewsroomCard:
    network: Bytes32
    mailbox: U16
    serial: U32
    reading_key: Annotated[bytes, 1216]
    lapses: U64
    terms: U8
    annex: Annex = field(default=NO_ANNEX, kw_only=True, metadata={"marked": True})
    desks: list[Bytes32]
    hand_over: str = field(default="", metadata={"present": lambda card: card.terms >= 128})
    recipients: list[Recipient] = field(
        default_factory=list, metadata={"present": lambda card: card.terms & 64}
    )

    def __post_init__(self) -> None:
        names = {one.name for one in self.recipients} - {""}
        listed = sum(8 + len((one.name + one.about).encode()) for one in self.recipients)
        size = len(self.hand_over.encode()) + (listed and 4 + listed)
        is_flagged = self.terms >> 6 == 2 * bool(self.hand_over) + bool(self.recipients)
        require(is_flagged and size <= 500, "a card's words are empty or too long")
        require(len(names) == len(self.recipients) <= 8, "a card's recipients are unsound")

    def withdraws(self, reply: bytes) -> bool:
        """Whether a stored card of 0.6.0 says that the reply of this id has been erased."""
        start, mark = digest("withdrawn")[:16], digest("withdrawn", reply)[:8]
        stored = (one[at : at + 8] for one in self.desks if one[:16] == start for at in (16, 24))
        return mark in stored

    @property
    def generation(self) -> int:
        """It is -1 if the root key has signed the card itself."""
        return self.annex.generation.number if self.annex.generation else -1

    @property
    def work_bits(self) -> int:
        return self.terms % 64


@dataclass(frozen=True)
class Bundle:
    keys: list[Signed[MailboxKey]]
    cards: list[Signed[NewsroomCard]]


class KeyRing:
    """The best keys and cards seen. Whatever its mailbox's owner didn't sign is ignored."""

    def __init__(self) -> None:
        self.keys: dict[tuple[int, int], Signed[MailboxKey]] = {}
        self.cards: dict[int, Signed[NewsroomCard]] = {}

    def names(self, periods: range) -> RingNames:
        keys = [
            [self.keys[place].signature for place in sorted(self.keys) if place[1] == period]
            for period in periods
        ]
        cards = [[self.cards[mailbox].signature] for mailbox in sorted(self.cards)]
        return RingNames([signed_name(each) for each in keys if each], [*map(signed_name, cards)])

    def disown(self, directory: Directory) -> None:
        """Forgets what was signed by a key that has been replaced."""
        self.cards = {at: card for at, card in self.cards.items() if _is_certified(card, directory)}
        self.keys = {at: key for at, key in self.keys.items() if self._is_owners(key, directory)}

    def absorb(self, bundle: Bundle, directory: Directory, round: int) -> None:
        for card in bundle.cards:
            held = self.cards.get(card.body.mailbox)
            is_better = not held or _rank(card) > _rank(held)
            if is_better and _is_sound(card, directory) and _is_certified(card, directory):
                self.cards[card.body.mailbox] = card
        self.disown(directory)
        for key in bundle.keys:
            place = key.body.mailbox, key.body.period
            old = self.keys.get(place)
            rank = key.body.serial, key.signature
            is_better = not old or rank > (old.body.serial, old.signature)
            if is_better and self._is_owners(key, directory) and _is_sound(key, directory):
                self.keys[place] = key
        period = round // directory.params.key_rounds
        self.keys = {place: key for place, key in self.keys.items() if abs(place[1] - period) <= 1}

    def _is_owners(self, key: Signed[MailboxKey], directory: Directory) -> bool:
        """A newsroom's keys are signed by its card's desk."""
        card = self.cards.get(key.body.mailbox)
        return key.signer == (card.signer if card else directory.owners.get(key.body.mailbox))


Published = Signed[MailboxKey] | Signed[NewsroomCard]


def _rank(card: Signed[NewsroomCard]) -> tuple[int, bytes, int, bytes]:
    return card.body.generation, card.signer, card.body.serial, card.signature


def _is_certified(card: Signed[NewsroomCard], directory: Directory) -> bool:
    root, generation = directory.owners.get(card.body.mailbox), card.body.annex.generation
    if not root or not generation:
        return card.signer == root
    certificate = DeskCertificate(generation.number, card.signer)
    return Signed(root, certificate, generation.signature).authentic


def _is_sound(new: Published, directory: Directory) -> bool:
    return new.body.network == directory.network and new.authentic
