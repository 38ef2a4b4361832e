"""One conversation, sent and fetched in a phone's slots among cover (docs/spec/phones.md)."""

import os
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field, replace

from . import envelopes
from .codec import U16, U32, U64, Bytes16, Bytes32, Invalid, digest, encode, require
from .documents import NewsroomCard
from .envelopes import Envelope
from .letters import NEWEST, PERIOD_SLOTS, Calendar, LetterName, ReplyKey, Slip
from .messages import (
    ERAS,
    MAX_SEEN,
    MAX_TEXT,
    TAKE_OVER,
    Answer,
    Answered,
    Found,
    Letter,
    Payload,
    Read,
    Reply,
    ReplyName,
    Stored,
    Tip,
    cover,
    era_rounds,
    find_nonce,
    read_answer,
    read_letter,
)
from .network import Network, random
from .slots import Slots
from .verdicts import ReceiptExhibit

# The share of slots that go to newsrooms.
PACE = 40 / 49
# How often a chain is begun again, if it changes or a replica lags while it is read.
WALKS = 3
# How often a tip is sent, if the newsroom's card changes each time before it is stored.
SEALINGS = 3
# How often a stored tip goes again for a new card of the same desk. Broken replicas can cause those.
RESENDS = 3
# The periods in which an open desk fetches a tip and builds a table.
DESK_PERIODS = 3
# How many tables a conversation remembers having read. Each replica may have two of its own.
CHECKED = 6

# Syncs a tag as spent, unless it is already. It says whether the tag may leave.
Claim = Callable[[bytes], bool]


@dataclass(frozen=True)
class Awaited:
    """A reply that has yet to come, and a later one that has."""

    name: ReplyName
    by: ReplyName


@dataclass(frozen=True)
class Place:
    """How many of the source's messages stand above a reply."""

    reply: ReplyName
    after: U32


@dataclass(frozen=True)
class Addressee:
    """Tells one card from another. A restored desk may use a lost card's serial again."""

    serial: U32 = 0
    generation: U32 = field(default=0, kw_only=True, metadata={"marked": True})
    key: Bytes16 = bytes(16)

    @staticmethod
    def of(card: NewsroomCard) -> "Addressee":
        key = digest("addressee", card.reading_key)[:16]
        return Addressee(card.serial, key, generation=max(card.generation, 0))

    @property
    def rank(self) -> tuple[int, int]:
        return self.generation, self.serial

    @property
    def take_overs(self) -> int:
        return self.serial // TAKE_OVER


@dataclass(frozen=True)
class Unread:
    """A stored tip. It is kept until its receipt comes, since the replicas may yet lose it."""

    tip: Tip
    stamp: U64
    to: Addressee
    resends: U32 = 0

    @property
    def name(self) -> bytes:
        return digest("tip-id", self.tip.key, encode(self.stamp, U64))[:4]


@dataclass
class Thread:
    """All that a source keeps. Whoever has it can read the replies and write as that source."""

    mailbox: U16
    key: Bytes32 = field(default_factory=lambda: os.urandom(32))
    lane: U32 = field(default_factory=lambda: random.getrandbits(32))
    phase: U32 = field(default_factory=lambda: random.getrandbits(32))
    nonce: U64 = 0
    tips: U32 = 0
    # Only earlier releases used this.
    niches: list[tuple[U64, U32]] = field(default_factory=list)
    replies: list[Reply] = field(default_factory=list)
    awaited: list[Awaited] = field(default_factory=list)
    # The newsroom's root key, or zeros if an earlier release did not note it.
    root: Bytes32 = bytes(32)
    # When each of the last replies was posted, or 0.
    times: list[U64] = field(default_factory=list)
    places: list[Place] = field(default_factory=list)
    # The letters that have been read, with all before them, and every tag that may have left.
    letters: list[LetterName] = field(default_factory=list)
    spent: list[Bytes16] = field(default_factory=list)
    # The salts of the last tables whose letters have all been read.
    checked: list[tuple[U64, U64]] = field(default_factory=list)
    unread: list[Unread] = field(default_factory=list)
    # The take-overs before the last desk that is known to have all of its letters.
    heir: U32 = 0
    # The salt of the last table of the present desk's that had any.
    served: tuple[U64, U64] = (0, 0)
    # The card to which it last sent an empty tip, and the round in which that was stored.
    announced: tuple[Addressee, U64] = (Addressee(), 0)
    # The replies that have been saved, and that its source has yet to be shown.
    unprinted: list[ReplyName] = field(default_factory=list)

    def take(self, phone: "Phone") -> None:
        """Adds what a phone has read and sent, to whatever other commands have saved meanwhile."""
        unread = {each.stamp: each for each in self.unread} | phone.sent
        self.unread = [each for each in unread.values() if each]
        self.heir = max(self.heir, phone.thread.heir)
        self.served, self.announced = phone.thread.served, phone.thread.announced
        for letter in phone.fetched:
            self.add_letter(letter)
        self.letters += [name for name in phone.thread.letters if name not in self.letters]
        self.checked = list(dict.fromkeys(self.checked + phone.thread.checked))[-CHECKED:]

    def add_letter(self, letter: Letter) -> None:
        self.unread = [each for each in self.unread if each.name not in letter.opened]
        if posted := letter.posted:
            self.add(posted.reply, posted.earlier, posted.round, posted.answers)

    def arranged(self) -> list[Reply | int]:
        """The replies, among the numbers from 1 of the source's messages."""
        after = {place.reply: place.after for place in self.places}
        arranged: list[Reply | int] = []
        written = 0
        for reply in self.replies:
            # An earlier release noted no places. Its replies follow the first message.
            seen = max(written, min(after.get(reply.id[:4], 1), self.tips))
            arranged += [*range(written + 1, seen + 1), reply]
            written = seen
        return [*arranged, *range(written + 1, self.tips + 1)]

    def add(
        self, reply: Reply, earlier: list[bytes], posted: int, answers: Answered | None = None
    ) -> None:
        """Puts a new reply ahead of any that were written after it."""
        held = [each.id[:4] for each in self.replies]
        if any(reply.id == each.id for each in self.replies):
            return
        later = [held.index(each.by) for each in self.awaited if each.name == reply.id[:4]]
        place = min(later, default=len(held))
        self.times[:0] = [0] * (len(held) - len(self.times))
        while place and self.times[place - 1] > posted > 0 and held[place - 1] not in earlier:
            place -= 1
        self.replies.insert(place, reply)
        self.unprinted.append(reply.id[:4])
        seen = answers.number + 1 if answers else self.tips
        self.places.append(Place(reply.id[:4], seen))
        self.times.insert(place, min([posted, *self.times[place : place + 1]]))
        self.awaited = [each for each in self.awaited if each.name != reply.id[:4]]
        self.awaited += [Awaited(name, reply.id[:4]) for name in earlier if name not in held]


def find_mailbox(network: Network, newsroom: str) -> int:
    names = [each.name for each in network.newest.newsrooms]
    require(newsroom in names, f"there is no newsroom {newsroom!r}; choose from {names}")
    return list(network.newest.newsroom_at)[names.index(newsroom)]


class Phone:
    def __init__(self, network: Network, thread: Thread) -> None:
        self.network, self.thread = network, thread
        self.slots = Slots(network, thread.lane, thread.phase)
        self.receipt: ReceiptExhibit | None = None
        self._failed: list[int] = []
        self._avoided: set[int] = set()
        self._outbox: list[Envelope] = []
        self.fetched: list[Letter] = []
        # The tips that it has had stored, by their stamps, and `None` for those that have expired.
        self.sent: dict[int, Unread | None] = {}
        # The salt of the table that last answered, for each desk that can be asked.
        self._salts: dict[int | None, tuple[int, int]] = {}

    async def send(self, text: str) -> ReceiptExhibit:
        """Sends a tip until it is stored, and gives the entry's receipt for its last packet."""
        thread, size = self.thread, len(text.encode())
        require(0 < size <= MAX_TEXT, f"the text is {size} bytes long, and must be 1 to {MAX_TEXT}")
        await self.network.refresh()
        await self._send_again()
        held = [reply.id[:4] for reply in thread.replies]
        seen = [name for name in held if name not in thread.unprinted][-MAX_SEEN:]
        tip = Tip(thread.key, thread.nonce, self._era(), thread.tips, seen, text.encode())
        stamp = random.randrange(1, 1 << 64)
        if tip.number == 0:
            thread.heir = Addressee.of(self._own_card()).take_overs
        self.sent[stamp] = unread = Unread(tip, stamp, await self._store(tip, stamp))
        thread.unread = [*thread.unread, unread]
        assert self.receipt
        return self.receipt

    async def _store(self, tip: Tip, stamp: int) -> Addressee:
        thread, newsroom = self.thread, self._name(self.thread.mailbox)
        for _ in range(SEALINGS):
            card = self._own_card()
            thread.nonce = find_nonce(thread.key, newsroom, card.work_bits, thread.nonce)
            tip = replace(tip, nonce=thread.nonce)
            pieces = envelopes.seal_tip(tip, card.reading_key, newsroom, stamp)
            envelope = Envelope(thread.mailbox, pieces)
            self._outbox, thread.tips = [envelope], max(thread.tips, tip.number + 1)
            while len(envelope.pieces) > envelope.padding:
                require(self._era() < tip.era + ERAS, "the tip expired on its way")
                await self._pass_slot()
            # A new card may mean that the replicas have lost the pieces that came before it.
            await self.network.refresh(keys=True)
            if Addressee.of(self._own_card()) == Addressee.of(card):
                return Addressee.of(card)
        raise Invalid("the newsroom's card keeps changing, so it may not have the tip")

    async def _send_again(self) -> None:
        """Sends the unread tips that were stored under an earlier card."""
        thread = self.thread
        for old in thread.unread:
            if self._era() >= old.tip.era + ERAS:
                self.sent[old.stamp] = None
            elif (desk := self._desk()) and desk != old.to and desk.rank >= old.to.rank:
                is_same = desk.generation == old.to.generation
                resends = old.resends + (is_same and desk.take_overs == old.to.take_overs)
                if resends <= RESENDS:
                    to = await self._store(old.tip, old.stamp)
                    self.sent[old.stamp] = replace(old, to=to, resends=resends)
        thread.unread = [new for old in thread.unread if (new := self.sent.get(old.stamp, old))]

    def _era(self) -> int:
        return int(self.network.now()) // era_rounds(self.network.params.keep_rounds)

    def _desk(self) -> Addressee | None:
        """The card that it may write to, if there is one."""
        try:
            is_closed = self.network.newest.is_closed(self.thread.mailbox)
            return None if is_closed else Addressee.of(self._own_card())
        except Invalid:
            return None

    def _own_card(self) -> NewsroomCard:
        """Whoever took the desk of an earlier root has this conversation's key."""
        thread, root = self.thread, self.network.newest.newsroom_at[self.thread.mailbox].root
        require(
            thread.root in (bytes(32), root),
            "the newsroom has a new root key, so send this in a new conversation",
        )
        if not (card := self._card(thread.mailbox)):
            raise Invalid("the newsroom has no current card; try again later")
        return card

    async def fetch(self, wait: bool, claim: Claim) -> None:
        """Reads every letter that is new, and with `wait` goes on until there is a reply to print."""
        await self.network.refresh()
        while not self._has_ended():
            is_complete = await self._look(claim)
            await self._send_again()
            if self.thread.unprinted if wait else is_complete:
                return
            built, _ = self._salts.get(0, (0, 0))
            require(
                wait or self.network.now() < built + 2 * self._period(),
                "the newsroom has changed desks, so more may wait; read again once it has been open",
            )
            for _ in range(PERIOD_SLOTS):
                await self._pass_slot()
        has_news = bool(self.thread.unprinted)
        require(has_news or not wait, "the newsroom has closed, so no more replies can come")

    def _has_ended(self) -> bool:
        """Whether its newsroom has closed, and the mailbox is gone."""
        newest, mailbox = self.network.newest, self.thread.mailbox
        return newest.is_closed(mailbox) and mailbox not in newest.newsroom_at

    async def _look(self, claim: Claim) -> bool:
        """False if a former desk's letters can come only once the present one has filed them."""
        thread, card = self.thread, self._card(self.thread.mailbox)
        take_overs = Addressee.of(card).take_overs if card else 0
        await self._read_chain(0 if take_overs else None, claim)
        # A salt's mark counts take-overs, so it may show one that the card doesn't yet.
        mark = self._salts.get(0 if take_overs else None, (0, 0))[1] >> 40
        if mark >> 8 == 0xFFFF and 1 <= (mark - take_overs) % 256 <= 8:
            await self.network.refresh(keys=True)
            return False
        salt = self._salts.get(0, (0, 0))
        inherits = salt[1] >> 48 == 0xFFFF
        if take_overs <= thread.heir or (inherits and salt == thread.served):
            return True
        if take_overs == 1 or not inherits:
            await self._read_chain(1, claim)
        if take_overs == 1:
            return True
        # A tag can't choose between former tables. The new desk can, once it has the thread's key.
        if thread.announced[0] != self._desk():
            empty = Tip(thread.key, thread.nonce, self._era(), 0, [], b"")
            to = await self._store(empty, random.randrange(1, 1 << 64))
            thread.announced = to, int(self.network.now())
        has_had_time = salt[0] >= thread.announced[1] + DESK_PERIODS * self._period()
        if has_had_time and inherits:
            thread.heir = take_overs
        return has_had_time

    def _period(self) -> int:
        return PERIOD_SLOTS * self.network.genesis.params.slot_rounds

    async def _read_chain(self, side: int | None, claim: Claim) -> None:
        for _ in range(WALKS):
            if await self._walk(side, claim):
                return
        raise Invalid("a reply has come only in part; read again")

    async def _walk(self, side: int | None, claim: Claim) -> bool:
        """Reads from the newest letter back to a known one. False if a slip was not there."""
        thread, under, letters = self.thread, NEWEST, dict[bytes, Letter]()
        first = await self._read(under, 0, side, claim)
        salt = self._salts.get(side)
        if first and salt and side == 0:
            thread.served = salt
        while first and first.name not in thread.letters:
            data = first.data
            for index in range(1, first.count):
                slip = await self._read(under, index, side, claim)
                if not slip or slip.name != first.name:
                    return False
                data += slip.data
            letters[first.name], under = read_letter(data), first.previous
            if under in (NEWEST, *thread.letters, *letters):
                break
            first = await self._read(under, 0, side, claim)
        card = self._card(thread.mailbox)
        for letter in reversed(letters.values()):
            if card and letter.posted and card.withdraws(letter.posted.reply.id):
                letter = replace(letter, posted=None)
            thread.add_letter(letter)
            self.fetched.append(letter)
        is_whole = bool(first) or under == NEWEST
        thread.letters += letters if is_whole else []
        if is_whole and salt and salt not in thread.checked:
            thread.checked = [*thread.checked, salt][-CHECKED:]
        return is_whole

    async def _read(self, under: bytes, index: int, side: int | None, claim: Claim) -> Slip | None:
        """Tries date after date, until a table answers that has one, or has been read already."""
        key = ReplyKey(self.thread.key)
        while not self._has_ended():
            await self.slots.wait()
            params, now = self.network.genesis.params, self.slots.round
            calendar = Calendar(params.key_rounds, params.slot_rounds)
            built, _ = self._salts.get(side, (now, 0))
            dates = [*calendar.filed(built, now), calendar.period(now)]
            unspent = (date for date in dates if claim(key.tag(under, index, date)))
            may_leave = random.random() < PACE and self.thread.mailbox in self._usable()
            if not may_leave or not (date := next(unspent, None)):
                await self._cover()
                continue
            tag = key.tag(under, index, date)
            sided = tag if side is None else tag[:15] + bytes([tag[15] & ~1 | side])
            answer = await self._fill(self.thread.mailbox, Read(sided))
            if answer == Stored():
                self._salts.pop(side, None)
                return None
            if isinstance(answer, Found):
                self._salts[side] = salt = answer.built, answer.random
                if date in calendar.filed(answer.built, now):
                    return key.open(tag, answer)
                if (under, index) == (NEWEST, 0) and salt in self.thread.checked:
                    return None
        return None

    async def _pass_slot(self) -> None:
        """Waits for a slot, and fills it with the outbox's front piece if that wins the lot."""
        await self.slots.wait()
        if random.random() >= PACE or not (envelope := self._front()):
            return await self._cover()
        card, name = self._card(envelope.mailbox), self._name(envelope.mailbox)
        piece, is_opener = envelope.pieces[0], not envelope.is_opened

        def seal() -> Payload:
            if card and envelope.is_stored:
                return envelopes.cell(piece, is_opener, card.reading_key, name)
            return cover()

        answer = await self._fill(envelope.mailbox, seal(), iter(seal, None))
        if isinstance(answer, Stored | Found):
            envelope.note_stored()
        elif answer or envelope.mailbox in self._failed:
            envelope.note_refusal()
        self._outbox = [each for each in self._outbox if each.pieces]

    def _front(self) -> Envelope | None:
        """The first envelope that can go. A blank is made when there is none."""
        cards = {box: card for box in self._usable() if (card := self._card(box))}
        ready = [each for each in self._outbox if not each.pause and each.mailbox in cards]
        for each in self._outbox:
            each.pause = max(each.pause - 1, 0)
        if cards and not ready:
            mailbox = random.choice(list(cards))
            opener = envelopes.seal(b"", cards[mailbox].reading_key, self._name(mailbox))
            is_stored = random.randrange(1000) < self.network.newest.params.stored_thousandths
            ready = [Envelope(mailbox, opener, is_stored)]
            self._outbox += ready
        return next(iter(ready), None)

    def _card(self, mailbox: int) -> NewsroomCard | None:
        card = self.network.ring.cards.get(mailbox)
        return card.body if card and card.body.lapses > self.network.now() else None

    def _name(self, mailbox: int) -> bytes:
        return self.network.genesis.id + encode(mailbox, U16)

    async def _cover(self) -> None:
        if usable := self._usable():
            witnesses = [each for each in usable if each not in self.network.newest.newsroom_at]
            await self._fill(random.choice(witnesses or usable), cover())

    def _usable(self) -> list[int]:
        keyed = list(self.network.keys(self.slots.round))
        return [mailbox for mailbox in keyed if mailbox not in self._avoided] or keyed

    async def _fill(
        self, mailbox: int, payload: Payload, again: Iterable[Payload] = ()
    ) -> Answer | None:
        fresh = (encode(each, Payload) for each in again)
        carried = await self.slots.carry(mailbox, encode(payload, Payload), fresh)
        failed = carried.failed_mailboxes if carried else []
        self._failed, self._avoided = failed, set(failed) & set(self._failed)
        if not carried or carried.answer is None:
            return None
        self.receipt = carried.receipt
        return read_answer(carried.answer)
