"""Carries one payload in each of a phone's slots (docs/spec/phones.md).

Any checked answer ends a slot, whether or not it opens, so that damage to one packet changes
nothing that an observer can see.
"""

import asyncio
from contextlib import aclosing, suppress
from dataclasses import dataclass

from . import wire
from .codec import U16, U64, Invalid, digest, encode, require
from .documents import Certified, Directory
from .network import Network, random
from .packet import EXIT, Damaged, answer_digest, build, packet_digest
from .statements import Acceptance, belonging, check_return
from .verdicts import ReceiptExhibit

PATIENCE_ROUNDS, FIRST_TRIES, LATER_TRIES = 10, 16, 6
RECALL_ROUNDS, COLLECTS = 5, 6
FIRST_BUSY, LATER_BUSY, LONGEST_REST = 4, 2, 3


def cascade_order(directory: Directory, lane: int, round: int) -> list[int]:
    """The cascades that a slot in `round` tries, in order."""
    count, params = len(directory.cascades), directory.params

    def shuffle(label: str, salt: int) -> list[int]:
        prefix = directory.seed + encode(salt, U64)
        return sorted(range(count), key=lambda number: digest(label, prefix, encode(number, U16)))

    ring, steps = shuffle("cascade-ring", 0), shuffle("cascade-steps", round)
    steps.sort(key=lambda step: 0 if step == 0 else 2 if step in (1, count - 1) else 1)
    start = lane % params.lanes + round // params.slot_rounds
    return [ring[(start + step) % count] for step in steps]


@dataclass(frozen=True)
class Carried:
    """A packet that came back. `answer` is None if it didn't open."""

    receipt: ReceiptExhibit
    answer: bytes | None
    failed_mailboxes: list[int]


class Try:
    """One fresh packet, handed to one entry."""

    def __init__(self, network: Network, certified: Certified, cascade: int, round: int) -> None:
        self.network, self.certified, self.directory = network, certified, certified.directory
        self.batch = self.directory.batch(cascade, round)
        self.acceptance: Acceptance | None = None
        self.declined: wire.Why | None = None
        self.unreached = False
        self.patient_until = round + 1.75

    async def run(self, mailbox: int, key: bytes, payload: bytes) -> Carried | None:
        with suppress(*wire.FAILURES):
            self.sent = build(self.directory.layers(self.batch), mailbox, key, payload)
            self.digest = packet_digest(0, self.sent.packet)
            closes = self.batch.round + 1
            request = wire.submit_request(self.batch, self.sent.packet)
            last = await self._ask(request, self.network.seconds_until(closes))
            self.unreached = last is None and self.network.now() >= closes
            for _ in range(COLLECTS):
                if not isinstance(last, wire.Taken | Acceptance):
                    break
                await asyncio.sleep(self._plan_visit(last) * self.network.round_seconds)
                last = await self._ask(wire.collect_request(self.batch, self.digest))
            if isinstance(last, wire.Answered):
                return self._check_answer(last)
            if isinstance(last, wire.Declined):
                self.network.hear(last.status)
                self.declined = last.why
            if isinstance(last, wire.Judged):
                # An unfounded verdict counts as silence, which takes longer to move a phone on.
                await self._wait_unless_founded(last)
        return None

    def _plan_visit(self, last: wire.Taken | Acceptance) -> float:
        """The rounds until the phone collects."""
        if isinstance(last, Acceptance):
            return random.uniform(0.125, 0.75)
        now, latest = self.network.now(), self.batch.round + RECALL_ROUNDS
        wait = min(last.wait_ms / self.directory.params.round_ms, max(latest - now, 1))
        self.patient_until = max(self.patient_until, min(now + wait + 2, latest + 0.75))
        return wait

    def _accept(self, acceptance: Acceptance) -> None:
        acceptance.check(self.directory, self.batch, self.digest)
        self.acceptance, params = acceptance, self.directory.params
        thousands = min(acceptance.receipt.body.input.count, params.max_batch) // 1000
        answered_by = self.batch.round + 2.75 + 150 * thousands / params.round_ms
        self.patient_until = max(self.patient_until, answered_by)

    async def _ask(self, request: bytes, connect_seconds: float | None = None) -> object:
        """The last response, or the acceptance if the connection breaks after one."""
        entry = self.directory.cascades[self.batch.cascade][0].endpoint
        with suppress(OSError, EOFError):
            async with aclosing(wire.ask(entry, request, connect_seconds)) as responses:
                async for response in responses:
                    if not isinstance(response, Acceptance):
                        return response
                    self._accept(response)
        return self.acceptance

    def _check_answer(self, answered: wire.Answered) -> Carried | None:
        if not self.acceptance:
            return None
        belonging(answered.returned, self.directory, self.batch)
        returned, path = check_return(answered.returned, self.acceptance.receipt), answered.path
        require(path.first == self.acceptance.path.first, "the answer is another packet's")
        placed = path.places([answer_digest(answered.answer)], returned.answers_out)
        require(placed, "the return lacks the answer")
        self.network.hear(answered.status)
        try:
            answer = self.sent.open(answered.answer)
        except Damaged:
            answer = None
        receipt = ReceiptExhibit(self.certified, self.digest, self.acceptance)
        return Carried(receipt, answer, self._failed(answered))

    def _failed(self, answered: wire.Answered) -> list[int]:
        """Only the exit's word counts, or the entry could steer each phone's next packet."""
        with suppress(Invalid):
            if answered.outage and answered.outage.body.hop == EXIT:
                return belonging(answered.outage, self.directory, self.batch).failed
        return []

    async def _wait_unless_founded(self, judged: wire.Judged) -> None:
        with suppress(*wire.FAILURES):
            outcome = judged.verdict.check(self.network.genesis, self.directory)
            if outcome.batch == self.batch and outcome.mailbox is None:
                return
        await asyncio.sleep(self.network.seconds_until(self.batch.round + 2.75))


class Slots:
    def __init__(self, network: Network, lane: int, phase: int) -> None:
        self.network, self.lane, self.phase = network, lane, phase
        self.round = -1

    async def wait(self) -> None:
        """Sleeps until the next slot is due."""
        network = self.network
        await network.refresh()
        moment = random.uniform(0.2, 0.8)
        earliest = max(int(network.now() - moment) + 1, self.round + 1)
        self.round = earliest + (self.phase - earliest) % network.params.slot_rounds
        await asyncio.sleep(network.seconds_until(self.round + moment))

    async def carry(self, mailbox: int, payload: bytes) -> Carried | None:
        """Fills the slot that is due. Earlier tries stay open while later ones run."""
        require(len(payload) <= self.network.params.room_in, "the payload is too long")
        payload = payload.ljust(self.network.params.room_in, b"\0")
        tasks: list[asyncio.Task[Carried | None]] = []
        try:
            async with asyncio.timeout(self.network.seconds_until(self.round + PATIENCE_ROUNDS)):
                return await self._try_in_turn(mailbox, payload, tasks)
        except TimeoutError:
            return None
        finally:
            for task in tasks:
                task.cancel()

    async def _try_in_turn(
        self, mailbox: int, payload: bytes, tasks: list[asyncio.Task[Carried | None]]
    ) -> Carried | None:
        network, number, busy, rests = self.network, 0, 0, 0
        rounds: list[int] = []
        while True:
            round = int(network.now())
            certified = network.running(round)
            key = network.ring.keys.get((mailbox, round // network.params.key_rounds))
            order = cascade_order(certified.directory, self.lane, self.round) if certified else []
            allowed = FIRST_TRIES if not rounds or round == rounds[0] else LATER_TRIES
            if certified and key and order and rounds.count(round) < allowed:
                attempt = Try(network, certified, order[number % len(order)], round)
                rounds.append(round)
                tasks.append(asyncio.create_task(attempt.run(mailbox, key.body.key, payload)))
                carried, until = None, 0.0
                while not carried and until < attempt.patient_until:
                    until = attempt.patient_until
                    carried = await self._watch(tasks, until, tasks[-1])
                stale = attempt.declined in (wire.Why.WRONG_EPOCH, wire.Why.WRONG_ROUND)
                number += not (stale and len(tasks) == 1)
                if attempt.declined == wire.Why.WRONG_ROUND:
                    network.doubt_clock()
                busy += attempt.declined == wire.Why.BUSY or attempt.unreached
                if not carried and busy >= min(len(order), LATER_BUSY if rests else FIRST_BUSY):
                    busy, rests = 0, rests + 1
                    rest = attempt.unreached + min(rests, LONGEST_REST)
                    later = round + rest + random.uniform(0, 0.85)
                    carried = await self._watch(tasks, later)
                elif not carried and attempt.unreached:
                    carried = await self._watch(tasks, round + 1 + random.uniform(0, 0.85))
            else:
                carried = await self._watch(tasks, round + 1.2)
                network.doubt_clock()
            if carried:
                return carried
            await network.refresh()

    async def _watch(
        self,
        tasks: list[asyncio.Task[Carried | None]],
        until_round: float,
        until_done: asyncio.Task[Carried | None] | None = None,
    ) -> Carried | None:
        """Waits for any try's answer."""
        timer = asyncio.create_task(asyncio.sleep(self.network.seconds_until(until_round)))
        try:
            while True:
                carried = next(filter(None, (task.result() for task in tasks if task.done())), None)
                if carried or timer.done() or (until_done and until_done.done()):
                    return carried
                running = [task for task in tasks if not task.done()]
                await asyncio.wait([timer, *running], return_when=asyncio.FIRST_COMPLETED)
        finally:
            timer.cancel()
