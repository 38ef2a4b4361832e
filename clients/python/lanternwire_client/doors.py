"""One try: a fresh packet, handed to one cascade through its doors (docs/spec/doors.md).

A door is believed in nothing. One that fails costs only its turn, and the next gets the same bytes.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, replace
from enum import Enum, auto
from math import ceil

from . import wire
from .codec import Invalid, require
from .documents import Certified, Delta, Relay
from .network import Network, random
from .packet import EXIT, HOPS, Damaged, Sent, answer_digest, build, packet_digest
from .placards import Bulletins, Closed, Offer, Placard
from .signed import Signed
from .statements import Acceptance, belonging, check_return
from .verdicts import ReceiptExhibit

UPLOADS, CLOSED_DOORS, EARLY_VISITS, VISITS = 3, 3, 2, 8
# In rounds.
GREETING, TAKING, ASK_AGAIN, ACCEPTED_BY, ANSWERED_BY = 1 / 8, 3 / 16, 1.3, 1.7, 2.7


class Setback(Enum):
    PUBLIC = auto()
    PRIVATE = auto()
    BUSY = auto()
    CROWDED = auto()
    MISSED = auto()
    SILENT = auto()
    NEW_EPOCH = auto()


@dataclass(frozen=True)
class Effort:
    """The doors that a try may ask, may ask while another is silent, and may find full."""

    doors: int
    hedges: int
    full: int


FIRST, NEXT, LATE = Effort(HOPS, 2, 2), Effort(3, 1, 1), Effort(2, 0, 1)


@dataclass(frozen=True)
class Cargo:
    mailbox: int
    key: bytes
    payload: bytes
    is_stand_in: bool


@dataclass(frozen=True)
class Carried:
    """A packet that came back. `answer` is None if it didn't open, or cover went in its place."""

    receipt: ReceiptExhibit
    answer: bytes | None
    failed_mailboxes: list[int]


class Try:
    def __init__(
        self,
        network: Network,
        certified: Certified,
        place: tuple[int, int, int],
        effort: Effort,
        cargo: Cargo,
        changed: asyncio.Condition,
    ) -> None:
        """`place` is the cascade, the round and the phone's group."""
        self.network, self.certified, self.directory = network, certified, certified.directory
        cascade, round, self.group = place
        self.batch, self.cargo, self.changed = self.directory.batch(cascade, round), cargo, changed
        self.setback: Setback | None = None
        self.carried: Carried | None = None
        self.bulletins: Bulletins | None = None
        self.sent: Sent | None = None
        self.patient_until = round + ACCEPTED_BY
        self._fresh = random.sample(self.directory.cascades[cascade], HOPS)
        self._effort, self._wanted = effort, self._fresh[: effort.doors]
        self._offer: Offer | None = None
        self._spent: list[Relay] = []
        self._lines: dict[Relay, asyncio.Task[None]] = {}
        # The doors that have yet to welcome it.
        self._greeted: set[Relay] = set()
        self._due = self._expected = 0.0
        self._uploads = self._full = self._late = self._hedges = 0
        self._taken = self._stalling = self._over = False
        self._acceptance: Acceptance | None = None

    async def run(self) -> None:
        try:
            await self._knock()
            self._hang_up_greetings()
            await notify(self.changed)
            if self._lines or self._taken:
                await self._collect()
                await self._wait(lambda: False)
        finally:
            for line in self._lines.values():
                line.cancel()

    async def _wait(self, done: Callable[[], object], until: float | None = None) -> None:
        await wait(self.network, self.changed, lambda: self._over or done(), until)

    def _is_listed(self) -> bool:
        batch = self.batch
        return bool(
            self.bulletins and self.bulletins.lists(batch.epoch, batch.round, batch.cascade)
        )

    async def _knock(self) -> None:
        closes, failed = self.batch.round + 1, -1
        while not (self._taken or self.setback):
            now, effort = self.network.now(), self._effort
            wanted = [door for door in self._wanted if door in self._fresh]
            may_ask = wanted and self._uploads < UPLOADS
            has_failed, failed = len(self._spent) > failed, len(self._spent)
            may_hedge = may_ask and self._hedges < effort.hedges
            if now >= closes:
                # A packet that left in time may be accepted all the same.
                self._taken = bool(self._lines.keys() - self._greeted)
                is_silent = self._greeted and self._hedges == effort.hedges
                if not self._taken:
                    self.setback = Setback.SILENT if is_silent else Setback.MISSED
            elif self._is_listed() and failed >= CLOSED_DOORS:
                self.setback = Setback.PUBLIC
            elif has_failed and may_ask or now >= self._due and may_hedge:
                self._hedges += not has_failed
                self._fresh.remove(wanted[0])
                self._greeted.add(wanted[0])
                self._call(wanted[0], wire.hello_request(self.batch))
                self._due = now + GREETING * self._slowness()
            elif has_failed and not self._greeted:
                self.setback = Setback.MISSED if self._late >= CLOSED_DOORS else Setback.PRIVATE
            else:
                await self._wait_for_news(min(self._due, closes) if may_hedge else closes)

    def _slowness(self) -> int:
        """What its patience is multiplied by, for silent doors and a slow cascade."""
        return max(ceil(self._offer.allowed / 100) if self._offer else 1, 1) << self._hedges

    async def _wait_for_news(self, until: float) -> None:
        def state() -> object:
            return self._taken, self._uploads, self._acceptance is None, len(self._lines)

        before = state()
        await self._wait(lambda: state() != before, until)

    async def _collect(self) -> None:
        """Visits other doors while those that it is connected to bring nothing."""
        assert self.sent and self._offer
        lag = self._offer.lag
        if self._taken:
            self.patient_until = max(self.patient_until, self.batch.round + ACCEPTED_BY + 2 * lag)
        request = wire.collect_request(self.batch, packet_digest(0, self.sent.packet))
        visits, earliest = 0 if self._taken else EARLY_VISITS, self.batch.round + ASK_AGAIN + lag
        while visits < VISITS and not (self._over or self._stalling):
            due = max(earliest, self._expected) if self._acceptance else earliest
            if not self._acceptance and visits >= EARLY_VISITS:
                await self._wait(lambda: self._acceptance)
            elif self._lines and self.network.now() < due:
                await self._wait_for_news(due)
            else:
                await self._wait(lambda: False, self.network.now() + random.uniform(0, 0.2))
                doors = self._fresh or self._spent
                if not doors or self._over:
                    return
                self._call(doors.pop(0), request)
                pause = (0.5 if visits else 1) if self._acceptance else 0.2 + lag
                visits, earliest = visits + 1, max(earliest, self.network.now() + pause)

    def _call(self, door: Relay, request: bytes) -> None:
        self._lines[door] = asyncio.create_task(self._converse(door, request))

    def _hang_up_greetings(self) -> None:
        while self._greeted:
            self._fresh.append(door := self._greeted.pop())
            self._lines.pop(door).cancel()

    async def _converse(self, door: Relay, request: bytes) -> None:
        began = self.network.now()
        with suppress(*wire.FAILURES):
            async with wire.call(self.network.genesis.id, door.endpoint, request) as call:
                while not (self._over or call.is_over):
                    response, is_greeting = await call.receive(), door in self._greeted
                    if isinstance(response, wire.Declined):
                        self.network.hear(response.status, began if is_greeting else 0)
                    if offer := self._take(response, is_greeting):
                        call.go_on(door.id, self._upload(door, offer, self.network.now() - began))
                    await notify(self.changed)
        del self._lines[door]
        self._greeted.discard(door)
        self._spent.append(door)
        await notify(self.changed)

    def _upload(self, door: Relay, offer: Offer, took: float) -> bytes:
        self._greeted.remove(door)
        self._hang_up_greetings()
        if not self.sent:
            self.network.greetings = [*self.network.greetings[-3:], took]
            self.batch = replace(self.batch, part=offer.part(self.group))
            self._offer, self._expected = offer, self.batch.round + offer.answered_by
            layers, cargo = self.directory.layers(self.batch), self.cargo
            self.sent = build(layers, cargo.mailbox, cargo.key, cargo.payload)
        self._uploads += 1
        self._due = self.network.now() + max(TAKING * self._slowness(), 3 * took)
        return wire.submit_request(self.batch, self.sent.packet)

    def _take(self, response: object, is_greeting: bool) -> Offer | None:
        """Gives the offer that welcomes a greeting. Raises `Invalid` if the door has failed."""
        match response:
            case wire.Shown(bulletins):
                self.bulletins = self.network.believe(bulletins) or self.bulletins
            case Certified() | Delta():
                self.network.take(response)
            case Signed():
                return self._read(response, is_greeting)
            case wire.Taken(token):
                require(self.sent and token == self.sent.token, "the token is false")
                self._taken = True
            case Acceptance():
                self._accept(response)
            case wire.Answered():
                self.carried, self._over = self._check_answer(response), True
            case wire.Judged(verdict) if self.sent:
                outcome = verdict.check(self.network.genesis, self.directory)
                require(outcome.batch == self.batch, "the verdict is another batch's")
                if outcome.kind != "returned" and outcome.mailbox is None:
                    self._end(Setback.PRIVATE)
            case wire.Declined(why, status):
                self._declined(why, status)
            case _:
                raise Invalid("no door sends that")
        return None

    def _end(self, why: Setback) -> None:
        self.setback, self._over = self.setback or why, True

    def _read(self, signed: Signed[Placard], is_greeting: bool) -> Offer | None:
        placard, batch = signed.body, self.batch
        belonging(signed, self.directory, replace(batch, part=placard.batch.part))
        if isinstance(placard.says, Offer):
            if is_greeting:
                return placard.says
            require(placard.batch == batch, "another batch is slow")
            if self._acceptance:
                self._expected = max(self._expected, batch.round + placard.says.answered_by)
                self.patient_until = max(self.patient_until, self._expected + 1)
        elif isinstance(placard.says, Closed):
            require(placard.batch.part <= batch.part and not self._acceptance, "it was sent")
            self._end(Setback.PUBLIC if self._is_listed() else Setback.PRIVATE)
        else:
            require(placard.batch == batch and not is_greeting, "another batch is stalling")
            self.setback, self._stalling = self.setback or Setback.PRIVATE, True
        return None

    def _declined(self, why: wire.Why, status: wire.Status) -> None:
        if not (self._taken or self.setback):
            is_past = status.time_ms / self.directory.params.round_ms >= self.batch.round + 7 / 8
            running = self.network.running(self.batch.round) or self.certified
            self._full += why == wire.Why.BUSY
            self._late += why == wire.Why.WRONG_ROUND and is_past
            if why == wire.Why.BUSY and self.bulletins and self.bulletins.crowded:
                self.setback = Setback.CROWDED
            elif self._full >= self._effort.full:
                self.setback = Setback.BUSY
            elif why == wire.Why.WRONG_EPOCH and running.directory.epoch > self.batch.epoch:
                self.setback = Setback.NEW_EPOCH
        raise Invalid("the door declined")

    def _accept(self, acceptance: Acceptance) -> None:
        if not self.sent:
            raise Invalid("nothing was sent")
        acceptance.check(self.directory, self.batch, packet_digest(0, self.sent.packet))
        self._acceptance, self._taken = self._acceptance or acceptance, True
        self.patient_until = max(self._expected + 1, self.batch.round + ANSWERED_BY)

    def _check_answer(self, answered: wire.Answered) -> Carried:
        if not (self._acceptance and self.sent):
            raise Invalid("nothing was accepted")
        belonging(answered.returned, self.directory, self.batch)
        returned, path = check_return(answered.returned, self._acceptance.receipt), answered.path
        require(path.first == self._acceptance.path.first, "the answer is another packet's")
        placed = path.places([answer_digest(answered.answer)], returned.answers_out)
        require(placed, "the return lacks the answer")
        self.network.hear(answered.status)
        answer, failed = None, returned.failed
        try:
            answer = self.sent.open(answered.answer, failed)
        except Damaged as damage:
            # Without every hop's seal on the list, the entry could steer each phone's next packet.
            failed = failed if damage.layer > EXIT else []
        digest = packet_digest(0, self.sent.packet)
        receipt = ReceiptExhibit(self.certified, digest, self._acceptance)
        return Carried(receipt, None if self.cargo.is_stand_in else answer, failed)


async def notify(changed: asyncio.Condition) -> None:
    async with changed:
        changed.notify_all()


async def wait(
    network: Network, changed: asyncio.Condition, done: Callable[[], object], until: float | None
) -> None:
    """Returns once `done` holds, or at a time in rounds."""
    with suppress(TimeoutError):
        async with asyncio.timeout(until and network.seconds_until(until)), changed:
            await changed.wait_for(done)
