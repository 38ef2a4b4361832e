"""Carries one payload in each of a phone's slots (docs/spec/phones.md).

A payload leaves once, in the slot's own round and with its group. Any later packet of the slot has it
sealed afresh. Any checked answer ends a slot, whether or not it opens.
"""

import asyncio
from collections.abc import Iterable
from itertools import chain, count

from .codec import require
from .lanes import Group
from .network import Network, random
from .rides import SLOTS, Allowance, Journey, lead
from .tries import Carried, Plan, Seats, Try, home_of

# A phone that has missed so many slots is waking, until it is invited or for so many.
SLEPT_SLOTS, WAKING_SLOTS = 4, 3
# A phone leaves its home for a slot after this many full rounds in a row.
LONGEST_STAY = 8


class Slots:
    def __init__(self, network: Network, lane: int, phase: int) -> None:
        self.network, self.lane, self.phase = network, lane, phase
        self.round = -1
        # Whether the last payload that it was given went into a packet.
        self.has_left = False
        # Whether its next slot begins at any seat but its home.
        self.strays = False
        self._home, self._kept, self.rides = 0, network.kept, Allowance()
        self._seats = Seats()
        self._last: int | None = None
        self._waking = self._full = 0

    async def wait(self) -> None:
        """Sleeps until it is time to call for the next slot. A slow path makes that earlier."""
        network = self.network
        await network.refresh()
        moment = random.uniform(*SLOTS) - lead(network.path)
        earliest = max(int(network.now() - moment) + 1, self.round + 1)
        self.round = earliest + (self.phase - earliest) % network.params.slot_rounds
        await asyncio.sleep(network.seconds_until(self.round + moment))
        network.begin_slot()

    async def carry(
        self, mailbox: int, payload: bytes, again: Iterable[bytes] = ()
    ) -> Carried | None:
        """Fills the slot that is due. `again` has what its later packets carry in place of cover."""
        params, self.has_left = self.network.params, False
        require(len(payload) <= params.payload_size, "the payload is too long")
        certified = self.network.running(self.round)
        if not (certified and certified.directory.cascades):
            self.network.doubt_clock()
            return None
        has_slept = self._last is None or self.round - self._last > SLEPT_SLOTS * params.slot_rounds
        self._last, self._waking = self.round, WAKING_SLOTS if has_slept else self._waking - 1
        self._seats = Seats() if has_slept else self._seats
        site, self.network.woke_at, directory = self.network.woke_at, None, certified.directory
        if site and any(site in directory.sites_of(seat) for seat in directory.seats):
            homes = count(random.getrandbits(63))
            self._home = next(one for one in homes if home_of(one, directory)[1] == site)
        elif has_slept:
            self._home = random.getrandbits(64)
            self._kept.close()
        group = Group.of(self.lane)
        habits = self._home, self._waking > 0, self.strays, self._seats
        plan = Plan(certified, self.round, group, mailbox, chain([payload], again), *habits)
        journey = Journey(self.network, self._kept, self.rides, self._note_end)
        carried = await journey.run(plan)
        self.has_left = any(one.has_left for one in journey.tries)
        return carried

    def _note_end(self, one: Try) -> None:
        self._waking = 0 if one.sent else self._waking
        if not one.has_heard:
            self.network.doubt_clock()
        if not one.plan.ride:
            self._full = (self._full + 1) % LONGEST_STAY if one.is_full else 0
            self.strays = not (one.is_accepted or self._full or self.strays)
