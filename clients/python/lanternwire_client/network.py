"""What a phone knows: the time, directories and keys (docs/spec/phones.md)."""

import asyncio
import statistics
import time
from contextlib import suppress
from random import SystemRandom

from . import wire
from .codec import Invalid, require
from .documents import Bundle, Certified, Delta, Directory, Endpoint, Genesis, KeyRing
from .placards import BULLETIN_ROUNDS, Bulletin, Bulletins
from .signed import Signed

random = SystemRandom()

SILENT_ROUNDS = 8


class Network:
    def __init__(self, genesis: Genesis) -> None:
        self.genesis, self.params = genesis, genesis.params
        self.round_seconds = genesis.params.round_ms / 1000
        self.held: list[Certified] = []
        self.ring = KeyRing()
        self._round_zero = 0.0
        self._survey_due = 0.0
        self._survey_witnesses = True
        self._epoch_heard = 0
        self._silent_since: float | None = None

    def now(self) -> float:
        """The time in rounds, by the network's clock and never by this device's date."""
        return (time.monotonic() - self._round_zero) / self.round_seconds

    def seconds_until(self, round: float) -> float:
        return max(0.0, round - self.now()) * self.round_seconds

    @property
    def newest(self) -> Directory:
        return self.held[-1].directory

    def running(self, round: int) -> Certified | None:
        return next((each for each in self.held[::-1] if each.directory.starts <= round), None)

    def hear(self, status: wire.Status) -> None:
        """Notes a hint, which the next `refresh` follows up."""
        self._silent_since = None
        if status.time_ms / self.params.round_ms > self.now() + 0.1:
            self.doubt_clock()

    def believe(self, shown: list[Signed[Bulletin]]) -> Bulletins | None:
        """A door's bulletins, unless they are too few, forged or out of date."""
        shown, seats = shown[: self.genesis.liars + 1], self.newest.seats
        signers = {one.signer for one in shown if one.authentic}
        if len(signers & {seat.body.witness for seat in seats}) <= self.genesis.liars:
            return None
        last = min(one.body.time_ms for one in shown) // self.params.round_ms + BULLETIN_ROUNDS
        return Bulletins([one.body for one in shown], last) if int(self.now()) <= last else None

    async def _ask(self, kind: type[wire.R], server: Endpoint, request: bytes) -> wire.R | None:
        return await wire.ask_for(kind, self.genesis.id, server, request, self.round_seconds / 2)

    def begin_slot(self) -> None:
        """A phone to which no door says anything may have only dead addresses."""
        self._silent_since = self._silent_since or self.now()
        if self.now() - self._silent_since > SILENT_ROUNDS:
            self._survey_due, self._silent_since = 0.0, None

    def doubt_clock(self) -> None:
        self._survey_due = 0.0

    async def refresh(self) -> None:
        """Fetches whatever is missing. It returns only with the time and a directory."""
        while self.now() >= self._survey_due and not await self._survey():
            await asyncio.sleep(self.round_seconds)
        while not self.held and not await self._fetch_directory():
            await asyncio.sleep(self.round_seconds)
        if self._epoch_heard > self.newest.epoch:
            await self._fetch_directory()
        self._epoch_heard = 0
        if not self._has_keys():
            await self._fetch_keys()

    def _witnesses(self) -> list[Endpoint]:
        seats = self.newest.seats if self.held else self.genesis.seats
        return random.sample([seat.body.witness_address for seat in seats], len(seats))

    def _relays(self, count: int) -> list[Endpoint]:
        cascades = self.newest.cascades if self.held else []
        relays = [relay.endpoint for cascade in cascades for relay in cascade]
        return random.sample(relays, min(count, len(relays)))

    def _sources(self) -> list[Endpoint]:
        return self._relays(4) + self._witnesses()[: self.genesis.liars + 1]

    async def _survey(self) -> bool:
        async def read_clock(server: Endpoint) -> tuple[float, int] | None:
            asked = time.monotonic()
            status = await self._ask(wire.Status, server, wire.STATUS)
            midway = (asked + time.monotonic()) / 2
            return (midway - status.time_ms / 1000, status.epoch) if status else None

        servers = ([] if self._survey_witnesses else self._relays(7)) or self._witnesses()
        readings = [each for each in await asyncio.gather(*map(read_clock, servers)) if each]
        zeros = [zero for zero, _ in readings]
        agreed = (
            2 * len(zeros) > len(servers) and max(zeros) - min(zeros) <= self.round_seconds / 10
        )
        if not agreed and len(zeros) < 3:
            self._survey_witnesses = not self._survey_witnesses
            return False
        self._round_zero, self._survey_witnesses = statistics.median(zeros), False
        self._survey_due = self.now() + 250
        self._epoch_heard = max(self._epoch_heard, statistics.median_low(e for _, e in readings))
        return True

    async def _fetch_directory(self) -> bool:
        request = wire.directory_after_request(self.newest.epoch if self.held else 0)
        for server in self._sources():
            update = await self._ask(object, server, request)
            with suppress(Invalid):
                if isinstance(update, Certified | Delta) and self.take(update):
                    return True
        return False

    def take(self, update: Certified | Delta) -> bool:
        """Says whether it was new. Raises `Invalid` if no honest server would have sent it."""
        held = {each.directory.epoch: each.directory for each in self.held}
        epoch = (update.rest if isinstance(update, Delta) else update).directory.epoch
        if epoch in held:
            return False
        if isinstance(update, Delta):
            require(update.base in held, "the delta is from a directory that isn't held")
            update = update.applied(held[update.base])
        new = update.verified(self.genesis)
        require(not held or epoch > min(held), "the directory is older than those held")
        for old in held.values():
            require(new.supersedes(old) or old.supersedes(new), "the directory undoes a change")
        self.held = sorted([*self.held, update], key=lambda each: each.directory.epoch)[-2:]
        return True

    def _has_keys(self) -> bool:
        round, directory = int(self.now()), self.newest
        period = (round + self.params.slot_rounds) // self.params.key_rounds
        mailboxes = range(len(directory.owners))
        cards = map(self.ring.cards.get, mailboxes[len(directory.seats) :])
        return all((mailbox, period) in self.ring.keys for mailbox in mailboxes) and all(
            card and card.body.lapses > round for card in cards
        )

    async def _fetch_keys(self) -> None:
        for server in self._sources():
            if bundle := await self._ask(Bundle, server, wire.KEYS):
                self.ring.absorb(bundle, self.newest, int(self.now()))
                if self._has_keys():
                    return
