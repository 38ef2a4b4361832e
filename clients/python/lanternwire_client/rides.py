"""A slot's tries: the first, and the rides that follow if it fails (docs/spec/phones.md).

Nothing inside an answer brings a ride on or calls one off.
"""

import asyncio
from collections.abc import Callable
from dataclasses import dataclass, replace

from .https import Session
from .lanes import RIDE_ROUNDS, Ride, ride_rounds
from .network import Network, random
from .tries import EARLY_ROUNDS, Carried, Plan, Try, wait

MOST_SAVED = CALM_SLOTS = 4
# In a round: when slots fall, when a ride does while an answer may yet come, and at the latest.
SLOTS, RIDES, LAST_RIDE = (0.15, 0.75), (0.65, 0.75), 0.9
# When a ride falls if the entry has shown no sign of having the packet.
EARLY_RIDES = 0.25, 0.45


def lead(path: float) -> float:
    """By how many rounds a phone on a slow path calls early."""
    return min(max(1.5 * path - 1 / 8, 0), EARLY_ROUNDS - 1)


@dataclass
class Allowance:
    """The rides that a phone has earned, and the slots that must find room before it makes one."""

    saved: int = 0
    crowded: int = 0

    @property
    def may_ride(self) -> bool:
        return self.saved > 0 and not self.crowded

    def note_end(self, one: Try) -> None:
        is_last = one.plan.ride and one.plan.ride.rounds == RIDE_ROUNDS
        if one.was_crowded and (is_last or not self.may_ride):
            self.crowded = CALM_SLOTS
        elif not (one.was_crowded or one.plan.ride):
            self.crowded = max(self.crowded - 1, 0)


class Journey:
    """One slot. A try that is still open when another is answered goes on by itself."""

    def __init__(
        self, network: Network, kept: Session, allowance: Allowance, note_end: Callable[[Try], None]
    ) -> None:
        self.network, self._kept, self._allowance = network, kept, allowance
        self._note_end, self._changed = note_end, asyncio.Event()
        self.tries: list[Try] = []
        self._open: dict[Try, asyncio.Task[None]] = {}
        self._carried: Carried | None = None

    async def run(self, plan: Plan) -> Carried | None:
        network, allowance = self.network, self._allowance
        last = ride_rounds(plan.certified.directory)
        self._begin(plan)
        has_wanted_ride = False
        while ride := await self._await_ride(plan.round, last):
            has_wanted_ride, certified = True, network.running(plan.round + ride)
            if not (certified and allowance.may_ride):
                break
            allowance.saved -= 1
            # Its home may be why the last try has brought nothing.
            at, drawn = plan.round + ride, Ride(ride, random.getrandbits(32))
            self._begin(replace(plan, certified=certified, round=at, ride=drawn, strays=True))
        while self._open and not self._carried:
            await asyncio.wait(self._open.values(), return_when=asyncio.FIRST_COMPLETED)
        if self._carried and not has_wanted_ride:
            allowance.saved = min(allowance.saved + 1, MOST_SAVED)
        return self._carried

    def _begin(self, plan: Plan) -> None:
        self.tries.append(one := Try(self.network, plan, self._kept, self._changed))
        self._open[one] = asyncio.create_task(self._fly(one))

    async def _fly(self, one: Try) -> None:
        try:
            carried = await one.run()
            self._carried = self._carried or carried
            self._allowance.note_end(one)
            self._note_end(one)
        finally:
            del self._open[one]
            self._changed.set()

    async def _await_ride(self, slot: int, last: int) -> int | None:
        """Waits until a ride is due, and gives its rounds since the slot. None if none will be."""
        one, path = self.tries[-1], self.network.path

        def has_failed() -> bool:
            return one not in self._open or one.has_stopped

        closes = one.plan.round + 1 + path / 2
        await self._wait(closes + random.uniform(*EARLY_RIDES), has_failed)
        if one.is_taken:
            await self._wait(closes + random.uniform(*RIDES), has_failed)
        if one.is_put_off:
            await self._wait(closes + 1 + random.uniform(*RIDES), has_failed)
        if one.is_accepted:
            await self._wait(slot + last + 1, has_failed)
        now = self.network.now() + lead(path)
        rides = range(one.plan.round - slot + 1, last + 1)
        ride = next((ride for ride in rides if now <= slot + ride + LAST_RIDE), None)
        if not ride:
            return None
        moments = SLOTS if not self._open else RIDES if one.is_taken else EARLY_RIDES
        await self._wait(slot + ride + random.uniform(*moments) - lead(path))
        return None if self._carried else ride

    async def _wait(self, until: float, done: Callable[[], object] = bool) -> None:
        seconds = self.network.seconds_until(until)
        await wait(seconds, self._changed, lambda: self._carried or done())
