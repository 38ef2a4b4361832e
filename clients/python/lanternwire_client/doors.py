"""One try: a slot's packet, handed over through its lane's doors (docs/spec/doors.md).

A door is believed in nothing. One that fails earns another call for the same bytes, and nothing
else does. The first call is kept for the next slot, if its door agrees.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import suppress
from dataclasses import dataclass, replace

from . import wire
from .codec import Invalid, encode, require
from .documents import Certified, Delta
from .kept import Kept, Precedent
from .lanes import Door, Group, Ride, doors_of, way
from .messages import Payload, cover
from .network import Network, random
from .packet import EXIT, BatchId, Damaged, Sent, answer_digest, build, packet_digest
from .placards import BULLETIN_ROUNDS, Bulletins, Closed, Full, Offer
from .statements import Acceptance, belonging, check_return
from .verdicts import ReceiptExhibit

MOST_CALLS, EARLY_ROUNDS, HELLO_SLOTS = 3, 4, 16
# In rounds from the start of the packet's own.
GIVEN_UP_BY, COLLECTED_FROM, OVERDUE_FROM = 3, 7, 8.25


@dataclass(frozen=True)
class Plan:
    """What a try starts from. `certified` is the newest directory known to run the round."""

    certified: Certified
    round: int
    group: Group
    mailbox: int
    # Each packet takes the next, and cover once there is none.
    payloads: Iterator[bytes]
    # Picks the door that it calls first.
    home: int
    is_wary: bool = False
    is_waking: bool = False
    # Whether it begins at any door but its home.
    strays: bool = False
    # The rounds since its slot's own.
    ride: Ride | None = None


@dataclass(frozen=True)
class Carried:
    """A packet that came back. `answer` is None if it didn't open, or cover went in its place."""

    receipt: ReceiptExhibit
    answer: bytes | None
    failed_mailboxes: list[int]


async def wait(seconds: float, changed: asyncio.Event, done: Callable[[], object]) -> None:
    """Returns after so long, or once `done` holds."""
    with suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            while not done():
                changed.clear()
                await changed.wait()


class Try:
    def __init__(self, network: Network, plan: Plan, kept: Kept, changed: asyncio.Event) -> None:
        self.network, self.plan, self.certified = network, plan, plan.certified
        self._kept = kept
        # What the packet is built for. That is a guess until a placard or the entry bears it out.
        self._parts, self._is_guess, self._has_moved = 1, False, False
        # What its first call's last slot showed, and what this one has.
        self._before: Precedent | None = None
        self._precedent: Precedent | None = None
        self.has_stopped = False
        self.batch: BatchId | None = None
        self.sent: Sent | None = None
        # Whether the plan's own payload went into that packet.
        self.has_left = False
        self.called: list[Door] = []
        self._lines: dict[Door, asyncio.Task[None]] = {}
        # The doors that have yet to invite it.
        self._greeted: set[Door] = set()
        # Those of them whose call is new, and has brought nothing yet.
        self._opening: set[Door] = set()
        self._uploaded: set[Door] = set()
        # The calls that it may make before the entry has the packet.
        self._earned = 1 if plan.is_wary or plan.ride else MOST_CALLS - 1
        self._due = float(plan.round + GIVEN_UP_BY)
        self._needs_door = True
        self._has_heard = self._was_busy = self.is_full = self._taken = self._over = False
        self._acceptance: Acceptance | None = None
        self._carried: Carried | None = None
        self._changed = changed

    @property
    def was_crowded(self) -> bool:
        """Whether it got no place, and doors were full or said nothing at all."""
        return self.is_full or not self._taken and (self._was_busy or not self._has_heard)

    @property
    def is_accepted(self) -> bool:
        return bool(self._acceptance)

    @property
    def _is_placed(self) -> bool:
        return bool(self.batch) and (self._taken or not self._is_guess)

    async def run(self) -> Carried | None:
        try:
            await self._hand_over()
            if self._taken:
                await self._collect()
            return self._carried
        finally:
            for door in list(self._lines):
                self._leave(door)

    def _leave(self, door: Door) -> None:
        """Hangs up, but hears out a first call that is merely slow."""
        line = self._lines.pop(door)
        if door == self.called[0] and (self._kept.is_trying or door in self._uploaded):
            self._kept.hear_out(line)
        else:
            line.cancel()

    async def _wait(self, until: float, done: Callable[[], object] = bool) -> None:
        """Returns at a time in rounds, or once the try is over or `done` holds."""
        await wait(self.network.seconds_until(until), self._changed, lambda: self._over or done())

    async def _hand_over(self) -> None:
        plan, last = self.plan, self.plan.round + GIVEN_UP_BY
        while not (self._taken or self._over) and (now := self.network.now()) < last:
            if self._needs_door or now >= self._due:
                self._needs_door, self._due = False, last
                takes = self.network.path if self.called else 0
                may_call = len(self.called) < self._earned and now + takes < plan.round + 1
                if may_call and (door := self._dial(self._hello())):
                    self._greeted.add(door)
                    self._allow_for_door()
                elif not plan.is_wary:
                    self._mind_openings(now)
            if not self._lines:
                return
            await self._wait(self._due, lambda: self._taken or self._needs_door)

    def _hello(self) -> bytes:
        plan, epoch = self.plan, self.certified.directory.epoch
        return wire.hello_request(epoch, plan.round, plan.group, plan.is_waking, plan.ride)

    def _guess(self, door: Door) -> bytes | None:
        """The upload that needs no hello, if the call's last slot held no surprise."""
        plan, directory = self.plan, self.certified.directory
        self._before = last = self._kept.precedent
        slot = plan.round // directory.params.slot_rounds + plan.group.lane
        if not (last and last.is_calm and slot % HELLO_SLOTS):
            return None
        is_current = (
            last.epoch == directory.epoch
            and plan.round < directory.starts + directory.params.epoch_rounds
        )
        if (
            plan.ride
            or plan.is_wary
            or plan.is_waking
            or not is_current
            or self.network.path > 1 / 4
        ):
            return None
        # A token takes longer than an invitation, and an untried call must leave time for another.
        left = plan.round + 1 - self.network.now()
        if self._kept.is_trying and left < 4 * self.network.path + 1 / 6:
            return None
        self._greeted.discard(door)
        own = directory.batch(way(directory, plan.group, plan.round, None, None), plan.round)
        self._build(own, last.parts)
        self._is_guess = True
        return self._upload(door)

    def _mind_openings(self, now: float) -> None:
        """Gives up the new calls that have brought nothing, once their round is over."""
        if now < self.plan.round + 1:
            self._due = self.plan.round + 1
            return
        for door in self._opening & self._greeted:
            self._greeted.remove(door)
            self._lines.pop(door).cancel()

    def _allow_for_door(self) -> None:
        """A door gets half of the time that the round has left, so that another can have the rest.

        An untried call has no handshake to wait for, and must leave time for a whole new one.
        """
        now, path = self.network.now(), self.network.path
        left = max(self.plan.round + 1 - now, 0)
        share = left - min(left, 1) / 2
        is_trying = self._kept.is_trying and len(self.called) == 1
        if is_trying or self._kept.has_untried_at(self.called[-1].id):
            self._due = now + max(min(share, left - 1.5 * path - 1 / 8), min(path, 1 / 8))
        else:
            self._due = now + max(share, 2 * path)

    async def _collect(self) -> None:
        """Waits for the answer, and asks another door if the call breaks or brings none."""
        assert self.batch and self.sent
        request = wire.collect_request(self.batch, packet_digest(0, self.sent.packet))
        first, overdue = self.plan.round + COLLECTED_FROM, self.plan.round + OVERDUE_FROM
        due = overdue if self.plan.is_wary else first + random.uniform(0, 0.25)
        while len(self.called) < MOST_CALLS:
            await self._wait(due, lambda: not self._lines)
            # The other phones of a door that has died come at the same moment.
            await self._wait(min(due, self.network.now() + random.uniform(0, 0.25)))
            if self._over or self.network.now() >= overdue or not self._dial(request):
                break
            due = max(self.network.now(), first) + 0.5
        await self._wait(overdue, lambda: not self._lines)

    def _dial(self, request: bytes) -> Door | None:
        """Calls a door of its lane that it has not called yet, if there is one."""
        doors, called = doors_of(self.certified.directory, self.plan.group.lane), self.called
        if not (fresh := [door for door in doors if all(door.id != one.id for one in called)]):
            return None
        home = self.plan.home ^ int.from_bytes(self.certified.directory.term_seed[:2], "little")
        if self.plan.strays:
            home += random.randrange(1, max(len(fresh), 2))
        called.append(door := random.choice(fresh) if called else fresh[home % len(fresh)])
        self._lines[door] = asyncio.create_task(self._converse(door, request))
        return door

    def _hang_up_greetings(self) -> None:
        while self._greeted:
            self._leave(self._greeted.pop())

    async def _converse(self, door: Door, request: bytes) -> None:
        network, is_first = self.network, door == self.called[0]
        began, has_spoken = network.now(), False
        call = kept = await self._kept.take(door.id, began) if is_first else None
        if not kept:
            self._opening.add(door)
        try:
            call = call or await wire.connect(network.genesis.id, door.endpoint)
            if guess := self._guess(door) if kept else None:
                call.go_on(door.id, guess)
            else:
                call.ask(request)
            while not call.is_over:
                response = await call.receive()
                self._kept.is_trying &= not is_first
                if self._over or door not in self._lines:
                    has_spoken = True
                    require(not isinstance(response, wire.Shown), "it has no packet for this door")
                    continue
                is_refused = (
                    isinstance(response, wire.Declined) and response.why == wire.Why.ASK_FIRST
                )
                if must_ask := bool(guess) and is_refused and not has_spoken:
                    self._greeted.add(door)
                    self._allow_for_door()
                    call.ask(request)
                if not self._has_heard and (must_ask or not guess):
                    # A new call has a handshake too, so it takes up to twice as long as a kept one.
                    took = network.now() - began
                    network.note_path(min(max(network.path, took), 2 * took) if kept else took)
                has_spoken = self._has_heard = True
                self._opening.discard(door)
                if isinstance(response, wire.Shown | wire.Declined):
                    network.hear(response.status, began)
                if not must_ask and (upload := self._take(response, door)):
                    call.go_on(door.id, upload)
                self._changed.set()
        except wire.FAILURES:
            pass
        finally:
            term = self.certified.directory.term_seed
            # A full line is as silent as a path that forgets.
            if kept and (has_spoken or not self.plan.is_wary):
                self._kept.note(kept, door.id, term, has_spoken)
            if call and call.is_kept and is_first:
                self._kept.precedent = self._precedent
                self._kept.keep(call, door.id, term, network.now() + network.params.slot_rounds + 2)
            elif call:
                call.close()
        if door not in self._lines:
            return
        if not has_spoken:
            # A refused connection has cost the network nothing.
            self._earned = min(self._earned + 1, MOST_CALLS)
        del self._lines[door]
        self._greeted.discard(door)
        self._needs_door = True
        self._changed.set()

    def _take(self, response: object, door: Door) -> bytes | None:
        """Gives the upload that a response invites. Raises `Invalid` if the door has failed."""
        match response:
            case wire.Status():
                pass
            case wire.Stopped():
                self.has_stopped = True
            case Certified() | Delta():
                self.network.take(response)
                running = self.network.running(self.plan.round) or self.certified
                if not self._is_placed and running.directory.epoch > self.certified.directory.epoch:
                    self._drop_guess()
                    self.certified = running
            case wire.Shown():
                return self._read(response, door)
            case wire.Taken(token):
                require(self.sent and token == self.sent.token, "the token is false")
                self._taken = True
            case Acceptance() if self.batch and self.sent:
                digest = packet_digest(0, self.sent.packet)
                response.check(self.certified.directory, self.batch, digest)
                self._acceptance, self._taken = self._acceptance or response, True
            case wire.Answered():
                self._carried, self._over = self._check_answer(response), True
            case wire.Judged(verdict) if self._acceptance:
                outcome = verdict.check(self.network.genesis, self.certified.directory)
                require(outcome.batch == self.batch, "the verdict is another batch's")
                require(outcome.named and outcome.mailbox is None, "it didn't fail")
                self._over = True
            case wire.Declined(wire.Why.CLOSED) if not self._is_placed:
                self._earned = min(self._earned + 1, MOST_CALLS)
                raise Invalid("the door takes no packets")
            case wire.Declined(wire.Why.BUSY):
                self._was_busy = True
                raise Invalid("the door is full")
            case _:
                raise Invalid("the door declined, or sent what no door does")
        if self._taken:
            self._hang_up_greetings()
        return None

    def _read(self, shown: wire.Shown, door: Door) -> bytes | None:
        """Takes the entry's placard, if it is that of the cascade to which this packet must go."""
        directory, plan, placard = self.certified.directory, self.plan, shown.placard.body
        require(directory.cascades, "the directory has no cascades")
        news = self.network.believe(shown.bulletins)
        routed, own = (way(directory, plan.group, plan.round, plan.ride, it) for it in (news, None))
        ours = self.batch if self.batch and self._is_placed else directory.batch(routed, plan.round)
        belonging(shown.placard, directory, replace(ours, part=placard.batch.part))
        match placard.says:
            case Offer() if door in self._greeted and self._is_current(news):
                if not self._is_placed:
                    if not self.batch or routed != own or placard.says.parts != self._parts:
                        self._drop_guess()
                        self._build(ours, placard.says.parts)
                    self._is_guess, self._has_moved = False, routed != own
                self._greeted.remove(door)
                self._hang_up_greetings()
                return self._upload(door)
            case Full() if not self._is_placed and door in self._greeted:
                self.is_full = self._over = True
            case Closed() if not self._acceptance and placard.batch.part <= ours.part:
                # A door may be keeping back the bulletins that move the lane.
                is_listed = news and news.lists(ours.epoch, ours.round, ours.cascade)
                has_uploaded = self._is_placed or door not in self._greeted
                require(has_uploaded or is_listed, "the bulletins don't list that cascade")
                self._over = True
            case _:
                raise Invalid("that placard doesn't apply")
        return None

    def _is_current(self, news: Bulletins | None) -> bool:
        """A door could give a phone that has slept whichever old directory suits that door."""
        if not (news and self.plan.is_waking):
            return not self.plan.is_waking
        signed = news.time_ms // self.network.params.round_ms
        is_recent = signed >= self.plan.round - EARLY_ROUNDS - BULLETIN_ROUNDS
        return is_recent and news.epoch <= self.certified.directory.epoch

    def _drop_guess(self) -> None:
        """Gives up any packet that it has built, and the call that has it."""
        self.batch = self.sent = None
        for door in self._lines.keys() - self._greeted:
            self._leave(door)
            self._needs_door = not self._lines

    def _build(self, first: BatchId, parts: int) -> None:
        params, mailbox = self.network.params, self.plan.mailbox
        batch = replace(first, part=Offer(parts, 0).part(self.plan.group.index))
        keys, payload = self.network.keys(batch.round), next(self.plan.payloads, None)
        require(keys, "no mailbox has a key for this round")
        # A phone that fell silent for want of one key would show where it was writing.
        if mailbox not in keys:
            mailbox, payload = random.choice(list(keys)), None
        self.has_left = payload is not None
        padded = (payload or encode(cover(), Payload)).ljust(params.payload_size, b"\0")
        self.sent = build(self.certified.directory.layers(batch), mailbox, keys[mailbox], padded)
        self.batch, self._parts = batch, parts

    def _upload(self, door: Door) -> bytes:
        assert self.batch and self.sent
        self._uploaded.add(door)
        self._allow_for_door()
        guess = self._parts if self._is_guess else None
        handling = wire.Handling(guess, self.sent.stamp(self._parts))
        return wire.submit_request(self.batch, handling, self.sent.packet)

    def _check_answer(self, answered: wire.Answered) -> Carried:
        if not (self._acceptance and self.batch and self.sent):
            raise Invalid("nothing was accepted")
        belonging(answered.returned, self.certified.directory, self.batch)
        returned, path = check_return(answered.returned, self._acceptance.receipt), answered.path
        require(path.first == self._acceptance.path.first, "the answer is another packet's")
        placed = path.places([answer_digest(answered.answer)], returned.answers_out)
        require(placed, "the return lacks the answer")
        self.network.hear(answered.status)
        last, terms = self._before, (self.batch.epoch, self._parts)
        is_calm = not self._has_moved and answered.status.epoch <= self.batch.epoch
        is_calm &= self.batch.epoch == self.plan.certified.directory.epoch
        is_calm &= not last or (last.epoch, last.parts) == terms
        self._precedent = Precedent(*terms, is_calm)
        answer, failed = None, returned.failed
        try:
            answer = self.sent.open(answered.answer, failed)
        except Damaged as damage:
            # Without every hop's seal on the list, the entry could steer each phone's next packet.
            failed = failed if damage.layer > EXIT else []
        digest = packet_digest(0, self.sent.packet)
        receipt = ReceiptExhibit(self.certified, digest, self._acceptance)
        return Carried(receipt, answer if self.has_left else None, failed)
