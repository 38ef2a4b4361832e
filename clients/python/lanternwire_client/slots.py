"""Carries one payload in each of a phone's slots (docs/spec/phones.md).

Any checked answer ends a slot, whether or not it opens, so that damage to one packet changes
nothing that an observer can see. The payload leaves at most once, and only with its cohort.
"""

import asyncio
from collections.abc import Callable

from .codec import U16, U64, digest, encode, require
from .documents import Directory
from .doors import FIRST, LATE, NEXT, Cargo, Carried, Setback, Try, wait
from .messages import Payload, cover
from .network import Network, random
from .packet import GROUPS
from .placards import Bulletins

PATIENCE_ROUNDS, RESTARTS = 10, 2
FIRST_REFUSALS, LATER_REFUSALS, LONGEST_REST = 6, 2, 4


def cascade_order(directory: Directory, lane: int, group: int, round: int) -> list[int]:
    """The cascades that a slot in `round` tries, in order."""
    count, params = len(directory.cascades), directory.params

    def shuffle(label: str, salt: int) -> list[int]:
        prefix = directory.seed + encode(salt, U64)
        return sorted(range(count), key=lambda number: digest(label, prefix, encode(number, U16)))

    ring, steps = shuffle("cascade-ring", 0), shuffle("cascade-steps", round)
    steps.sort(key=lambda step: 0 if step == 0 else 2 if step in (1, count - 1) else 1)
    turning = count - 3 if count > 4 else count - 1
    first = 1 + group * turning // GROUPS
    steps[1 : 1 + turning] = steps[first : 1 + turning] + steps[1:first]
    start = lane % params.lanes + round // params.slot_rounds
    return [ring[(start + step) % count] for step in steps]


def group_of(lane: int, lanes: int) -> int:
    return lane // lanes % GROUPS


class Slots:
    def __init__(self, network: Network, lane: int, phase: int) -> None:
        self.network, self.lane, self.phase = network, lane, phase
        self.round = -1
        # Whether the last payload that it was given went into a packet.
        self.has_left = False

    async def wait(self) -> None:
        """Sleeps until the next slot is due."""
        network = self.network
        await network.refresh()
        moment = random.uniform(0.15, 0.75) - network.lead
        earliest = max(int(network.now() - moment) + 1, self.round + 1)
        self.round = earliest + (self.phase - earliest) % network.params.slot_rounds
        await asyncio.sleep(network.seconds_until(self.round + moment))
        network.begin_slot()

    async def carry(self, mailbox: int, payload: bytes) -> Carried | None:
        """Fills the slot that is due."""
        require(len(payload) <= self.network.params.room_in, "the payload is too long")
        flight = Flight(self, mailbox, payload)
        try:
            async with asyncio.timeout(self.network.seconds_until(self.round + PATIENCE_ROUNDS)):
                return await flight.run()
        except TimeoutError:
            return None
        finally:
            self.has_left = any(one.sent and not one.cargo.is_stand_in for one in flight.tries)
            for task in flight.tries.values():
                task.cancel()


class Flight:
    """One slot's tries. Earlier ones stay open while later ones run."""

    def __init__(self, slots: Slots, mailbox: int, payload: bytes) -> None:
        self.network, self.lane, self.round = slots.network, slots.lane, slots.round
        self.mailbox = mailbox
        self.payload: bytes | None = payload
        self.tries: dict[Try, asyncio.Task[None]] = {}
        self.changed = asyncio.Condition()
        self.bulletins: Bulletins | None = None
        # The group whose order it follows, which its first failure fixes.
        self.spread: int | None = None
        self.step = self.restarts = self.refusals = self.rests = 0

    async def run(self) -> Carried | None:
        while not self._carried():
            round = max(int(self.network.now() + 1 / 8), self.round)
            if not (one := self._begin(round)):
                await self._rest(round)
            elif await self._follow(one) == Setback.CROWDED:
                break
            await self.network.refresh()
        return self._carried()

    def _carried(self) -> Carried | None:
        return next(filter(None, (one.carried for one in self.tries)), None)

    async def _wait(self, until: float, done: Callable[[], object] = bool) -> None:
        await wait(self.network, self.changed, lambda: self._carried() or done(), until)

    async def _rest(self, round: int) -> None:
        rounds = min(1 << self.rests, LONGEST_REST)
        self.refusals, self.rests, self.bulletins = 0, self.rests + 1, None
        await self._wait(round + rounds + random.uniform(0, 0.5))

    def _begin(self, round: int) -> Try | None:
        """The next try, if any cascade is worth one."""
        certified, cargo = self.network.running(round), self._cargo(round)
        if not (certified and certified.directory.cascades and cargo):
            self.network.doubt_clock()
            return None
        directory, news = certified.directory, self.bulletins
        order = cascade_order(directory, self.lane, self.spread or 0, self.round)
        for step in range(self.step, self.step + len(order)):
            cascade = order[step % len(order)]
            if step and news and news.lists(directory.epoch, round, cascade):
                continue
            place = cascade, round, group_of(self.lane, directory.params.lanes)
            effort = LATE if self.rests else NEXT if step else FIRST
            self.step, one = step, Try(self.network, certified, place, effort, cargo, self.changed)
            self.tries[one] = asyncio.create_task(one.run())
            return one
        return None

    def _cargo(self, round: int) -> Cargo | None:
        params, ring = self.network.params, self.network.ring.keys
        period = round // params.key_rounds
        keys = {mailbox: key.body.key for (mailbox, of), key in ring.items() if of == period}
        if not keys:
            return None
        has_left = any(one.sent for one in self.tries)
        if self.mailbox not in keys or has_left or round != self.round:
            self.payload = None
        mailbox = self.mailbox if self.payload else random.choice(list(keys))
        payload = (self.payload or encode(cover(), Payload)).ljust(params.room_in, b"\0")
        return Cargo(mailbox, keys[mailbox], payload, is_stand_in=not self.payload)

    async def _follow(self, one: Try) -> Setback | None:
        """Waits for a try, and readies the next if it brings nothing."""
        while not (self._carried() or one.setback) and self.network.now() < one.patient_until:
            await self._wait(one.patient_until, lambda: one.setback)
        if self._carried():
            return None
        why, self.bulletins = one.setback or Setback.PRIVATE, one.bulletins or self.bulletins
        if why in (Setback.MISSED, Setback.SILENT):
            await self._wait(one.batch.round + 1 + random.uniform(0, 0.5))
        if why in (Setback.MISSED, Setback.NEW_EPOCH) and self.restarts < RESTARTS:
            self.restarts += 1
            self.refusals += FIRST_REFUSALS // 2 * (why == Setback.MISSED)
        elif why == Setback.CROWDED:
            return why
        else:
            self._move_on(one, why)
        most = LATER_REFUSALS if self.rests else FIRST_REFUSALS
        has_tried_all = len(one.directory.cascades) == 1 and why != Setback.SILENT
        if self.refusals >= (1 if has_tried_all else most):
            await self._rest(int(self.network.now() + 1 / 8))
        return why

    def _move_on(self, one: Try, why: Setback) -> None:
        parts = self.bulletins.parts if self.bulletins and why != Setback.BUSY else None
        if why != Setback.PUBLIC or not parts:
            self.payload = None
        if self.spread is None or why == Setback.BUSY:
            # The groups that would have shared a batch stay together.
            groups = GROUPS // (parts or GROUPS)
            self.spread = one.group // groups * groups
        is_loaded = why in (Setback.BUSY, Setback.SILENT, Setback.MISSED)
        self.step += 1
        self.refusals += FIRST_REFUSALS // 2 if is_loaded else 1
