"""What a phone knows: the time, directories and keys (docs/spec/phones.md)."""

import asyncio
import sys
import time
from contextlib import suppress
from random import SystemRandom

from . import wire
from .catalogue import Catalogue, RingNames, phones_periods
from .charters import Params, liars
from .clock import TOLERANCE, Survey, is_near
from .codec import Invalid, hashed, require
from .documents import (
    Bundle,
    Certified,
    Delta,
    Directory,
    Genesis,
    KeyRing,
    Seat,
    Site,
    Unusable,
)
from .https import OtherRelease, Request, Session
from .placards import BULLETIN_ROUNDS, Bulletin, Bulletins
from .signed import Signed

random = SystemRandom()

STALE_ROUNDS, SILENT_ROUNDS, CONTRARY, OTHER_KEYS = 32, 32, 4, 3
# The most that one gateway's status moves the clock, in rounds.
LEAN = 1 / 128
# The fewest seconds for which a gateway is waited for, however short the rounds are.
LEAST_PATIENCE = 0.5


def since_boot() -> float:
    """Seconds on a clock that runs on while the device sleeps. Only on Windows does Python's own."""
    if sys.platform == "win32":
        return time.monotonic()
    if sys.platform == "linux":
        return time.clock_gettime(time.CLOCK_BOOTTIME)
    return time.clock_gettime(time.CLOCK_MONOTONIC)


class Network:
    def __init__(self, genesis: Genesis) -> None:
        self.genesis = genesis
        self.round_seconds = genesis.params.round_ms / 1000
        self.held: list[Certified] = []
        self.ring = KeyRing()
        # The connection that slots keep, and the gateway of its waking until a slot has gone there.
        self.kept = Session(genesis.id)
        self.woke_at: Site | None = None
        # Whether its clock is the device's, and whether its cards have been borne out.
        self._is_devices = self._is_current = False
        # How long a request takes to bring its first response, in rounds, and the lesser of the
        # last two such times.
        self.path = self.sure_path = 0.0
        self._offset: float | None = None
        self._wants_time = False
        # By the device's monotonic clock: when the time was last borne out, and the next survey may be.
        self._borne_out = self._rested = 0.0
        self._failures = self._idle = self._contrary = 0
        self._epoch_heard = 0
        # Whether it has only the directory that came with the genesis, if any.
        self._is_new = True
        # Each surveyed server's bulletins: who signed them, and whether their epoch was over.
        self._shown: list[tuple[Site, set[bytes], bool]] = []
        # The statuses in a row that have named another key ring, and the fetches that brought none.
        self._other_keys = self._vain_fetches = 0
        self._silent_since: float | None = None
        self._mismatch: OtherRelease | None = None

    def now(self) -> float:
        """The time in rounds, by a clock that witnesses have borne out."""
        return self._steady() + (self._offset or 0)

    def _steady(self) -> float:
        return since_boot() / self.round_seconds

    def note_path(self, took: float) -> None:
        """Takes the time that a first response took. One slow gateway can only double the last."""
        last = self.path
        self.path = min(took, 2 * max(last, 1 / 8)) if last else took
        self.sure_path = min(self.path, last or self.path)

    def seconds_until(self, round: float) -> float:
        return max(0.0, round - self.now()) * self.round_seconds

    @property
    def newest(self) -> Directory:
        return self.held[-1].directory

    @property
    def params(self) -> Params:
        return (self.newest if self.held else self.genesis).params

    @property
    def liars(self) -> int:
        return liars(len(self.seats))

    @property
    def seats(self) -> list[Signed[Seat]]:
        return (self.newest if self.held else self.genesis).seats

    def running(self, round: int) -> Certified | None:
        return next((each for each in self.held[::-1] if each.directory.starts <= round), None)

    def keys(self, round: int) -> dict[int, bytes]:
        """The key of each mailbox that has one for a round."""
        period = round // self.params.key_rounds
        return {box: key.body.key for (box, of), key in self.ring.keys.items() if of == period}

    def _names(self) -> RingNames:
        return self.ring.names(phones_periods(self.params, int(self.now())))

    def hear(self, status: wire.Status, asked: float = 0) -> None:
        """Notes a gateway's status. `asked` is when its request left, if it was read after that."""
        told, now = status.time_ms / self.params.round_ms, self.now()
        if not self._is_over(status.epoch, status.time_ms):
            self._silent_since = None
        self._other_keys = 0 if status.keys == self._names().name else self._other_keys + 1
        if not asked - 2 * TOLERANCE <= told <= now + 2 * TOLERANCE:
            is_stale = self._is_devices or self._steady() - self._borne_out > STALE_ROUNDS
            self._contrary += CONTRARY if is_stale else 1
        elif self._offset is not None:
            behind, ahead = told - now, asked - told - 1 / self.params.round_ms
            self._offset += min(max(behind, 0), LEAN) - min(max(ahead, 0), LEAN)
            self._borne_out, self._contrary = self._steady(), max(self._contrary - 2, 0)

    def _is_over(self, epoch: int, time_ms: int) -> bool:
        """Whether a later epoch had started some rounds before that time."""
        running = self.running(time_ms // self.params.round_ms - BULLETIN_ROUNDS)
        return running is not None and running.directory.epoch > epoch

    def believe(self, shown: list[Signed[Bulletin]]) -> Bulletins | None:
        """The first bulletins, if they are of enough seats to include an honest one."""
        first = shown[: self.liars + 1]
        signers = {one.signer for one in first if one.authentic}
        if len(signers & {seat.body.witness for seat in self.seats}) <= self.liars:
            return None
        return Bulletins([one.body for one in first])

    async def _ask(
        self, kind: type[wire.R], server: Site, request: Request, session: Session | None = None
    ) -> wire.R | None:
        seconds = max(self.round_seconds / 2, LEAST_PATIENCE)
        try:
            if session:
                return await wire.ask_on(kind, session, server, request, 2 * seconds)
            return await wire.ask_for(kind, self.genesis.id, server, request, seconds)
        except OtherRelease as mismatch:
            self._mismatch = mismatch
            return None

    def begin_slot(self) -> None:
        """A phone to which no gateway says anything may have only dead addresses."""
        self._silent_since = self._silent_since or self.now()
        if self.now() - self._silent_since > SILENT_ROUNDS:
            self._wants_time, self._silent_since = True, None

    def doubt_clock(self) -> None:
        self._wants_time = True

    async def refresh(self, keys: bool = False) -> None:
        """Fetches whatever is missing, or `keys` too. It waits for the time and a directory."""
        if self._offset is None:
            await self._ask_seats()
        while self._offset is None:
            # Anyone can claim another release, so that counts only if no survey succeeds.
            if self._mismatch and self._failures > 2:
                raise self._mismatch
            await asyncio.sleep(
                self._failures and self.round_seconds * 2 ** min(self._failures - 2, 2)
            )
            await self._survey()
            # Servers may sign with keys that only a newer directory lists.
            if self._offset is None:
                await self._fetch_directory()
        if (self._wants_time or self._contrary >= CONTRARY) and self._steady() >= self._rested:
            await self._survey()
        while not self.held and not await self._fetch_directory():
            await asyncio.sleep(self.round_seconds)
        if self._epoch_heard > self.newest.epoch:
            await self._fetch_directory()
        await self._fetch_rivals()
        self._epoch_heard = 0
        are_others = self._other_keys >= OTHER_KEYS << min(self._vain_fetches, 10)
        if keys or are_others or not self._is_current or not self._has_keys():
            before, self._other_keys = self._names(), 0
            await self._ask_seats()
            self._vain_fetches = self._vain_fetches + 1 if self._names() == before else 0

    def _gateways(self, by_witnesses: bool = False) -> list[tuple[Seat, Site]]:
        """One way to each seat, in a random order."""
        seats = random.sample(self.seats, len(self.seats))
        if by_witnesses or not self.held:
            return [(seat.body, seat.body.witness_site) for seat in seats]
        return [(seat.body, random.choice(self.newest.sites_of(seat))) for seat in seats]

    def _is_reading_of(self, seat: Seat, nonce: bytes, told: wire.Time) -> bool:
        """Whether the seat's witness, or a gateway that it has certified, signed for this nonce."""
        reading, certificate = told.reading, told.certificate
        if certificate:
            names_it = certificate.body == wire.Gateway(self.genesis.id, reading.signer)
            is_its = names_it and certificate.signer == seat.authority and certificate.authentic
        else:
            is_its = reading.signer == seat.witness
        is_fresh = (reading.body.network, reading.body.nonce) == (self.genesis.id, nonce)
        return is_its and is_fresh and reading.authentic

    async def _survey(self) -> None:
        async def read_clock(seat: Seat, server: Site) -> None:
            nonce = random.randbytes(16)
            if told := await self._ask(wire.Time, server, wire.time_request(nonce)):
                news = self.believe(told.bulletins)
                is_set_back = news is not None and self._is_over(news.epoch, news.time_ms)
                self._shown.append((server, {one.signer for one in told.bulletins}, is_set_back))
                status, signed = told.reading.body.status, news.time_ms / round_ms if news else None
                self._epoch_heard = max(self._epoch_heard, news.epoch if news else status.epoch)
                if self._is_reading_of(seat, nonce, told):
                    survey.note(status.time_ms / round_ms, signed, self._steady())

        survey, round_ms = Survey(self._steady()), self.params.round_ms
        rest = random.uniform(1, 2) * (2 << min(self._idle, 6))
        self._rested, self._idle = survey.began + rest, self._idle + 1
        self._contrary = 0 if self._contrary >= CONTRARY else self._contrary
        if self._failures:
            # The gateways that it knows may all be gone.
            asked = self._gateways(by_witnesses=random.random() < 1 / 2)
        else:
            asked = self._gateways()[: 2 * self.liars + 1]
        await asyncio.gather(*(read_clock(*one) for one in asked))
        if (offset := survey.believed(self._offset, self.liars + 1, self._failures)) is None:
            self._wants_time, self._failures = True, self._failures + 1
            return
        if not is_near(self._offset, offset):
            self._idle = self._contrary = 0
            self._rested = survey.began + random.uniform(2, 4)
        self._offset, self._wants_time, self._failures = offset, False, 0
        self._borne_out, self._is_devices = self._steady(), False

    async def _fetch_directory(self) -> bool:
        request = wire.directory_after_request(self.newest.epoch if self.held else 0)
        refusals: dict[Seat, Unusable] = {}
        ways = self._gateways() + self._gateways(by_witnesses=True)
        for seat, server in dict.fromkeys(ways):
            update = await self._ask(object, server, request)
            try:
                if isinstance(update, Certified | Delta) and self.take(update):
                    return True
            except Invalid as refusal:
                refusals |= {seat: refusal} if isinstance(refusal, Unusable) else {}
                # The network may have abandoned the delta's base.
                if isinstance(update, Delta):
                    request = wire.directory_after_request(0)
        if len(refusals) > self.liars:
            raise refusals.popitem()[1]
        return False

    async def _fetch_rivals(self) -> None:
        """Such bulletins may mean that the directory held is forged, or has been abandoned."""
        while self._shown:
            server, signers, is_set_back = self._shown.pop()
            # The genesis may have been exported in a lost epoch that had the present one's number.
            is_in_doubt = is_set_back or self._is_new and self._epoch_heard == self.newest.epoch
            if is_in_doubt or signers - {seat.body.witness for seat in self.newest.seats}:
                rival = await self._ask(Certified, server, wire.NEWEST_DIRECTORY)
                with suppress(Invalid):
                    if rival:
                        self.take(rival)

    def take(self, update: Certified | Delta) -> bool:
        """Says whether it was new. Raises `Invalid` if no honest server would have sent it."""
        if isinstance(update, Delta) and update.base == 0:
            update = update.applied(self.genesis.founding)
        if isinstance(update, Certified) and self.held:
            self._checked(update)
            self._is_new = False
            if update.voids(self.held[-1]):
                self.held = []
        held = {each.directory.epoch: each.directory for each in self.held}
        epoch = (update.rest if isinstance(update, Delta) else update).directory.epoch
        if epoch in held:
            return False
        if isinstance(update, Delta):
            require(update.base in held, "the delta is from a directory that isn't held")
            update = update.applied(held[update.base])
        new = self._checked(update)
        require(not held or epoch > min(held), "the directory is older than those held")
        for old in self.held:
            follows = new.supersedes(old.directory) and not old.has_lost(new)
            require(follows or old.directory.supersedes(new), "the directory undoes a change")
        self.held = sorted([*self.held, update], key=lambda each: each.directory.epoch)[-2:]
        self._is_new = False
        self.ring.disown(self.newest)
        return True

    def _checked(self, certified: Certified) -> Directory:
        directory = certified.verified(self.genesis)
        if directory.has_lapsed(self.genesis, 1000 * time.time()):
            raise Unusable("by this device's date the servers' keys have expired; check the date")
        return directory

    def _has_keys(self) -> bool:
        round, directory = int(self.now()), self.newest
        period = round // self.params.key_rounds
        mailboxes, cards = directory.owners, map(self.ring.cards.get, directory.newsroom_at)
        return all((mailbox, period) in self.ring.keys for mailbox in mailboxes) and all(
            card and card.body.lapses > round for card in cards
        )

    async def _ask_seats(self) -> None:
        """Asks for the present and what it names, until bulletins bear that out or an honest seat has."""
        served, seats = 0, self._gateways()
        for _, site in seats if self._offset is not None else seats[: 2 * self.liars + 1]:
            asked = self._steady()
            present = await self._ask(wire.Present, site, wire.PRESENT, self.kept)
            came = self._steady()
            if not (present and present.catalogue):
                continue
            if self._offset is None and len(present.bulletins) <= self.liars:
                continue
            self.woke_at = self.woke_at if self._is_current else site
            await self._fetch_named_directory(site, present.epoch, present.catalogue)
            news = self.believe(present.bulletins)
            news = None if news and self._is_over(news.epoch, news.time_ms) else news
            if self._offset is None and news:
                offset = self._device_offset(present.status, news, asked, came)
                if offset is not None and not await self._is_timestamped(site, offset):
                    continue
                if offset is not None:
                    self._offset, self._is_devices, self._borne_out = offset, True, came
            if self._offset is None or not self.held:
                return
            served += await self._fetch_named_keys(site, present.catalogue)
            oldest = (asked + self._offset - BULLETIN_ROUNDS) * self.params.round_ms
            news = news if news and news.time_ms >= oldest else None
            has_keys = news is not None and news.names(self._names().name)
            self._is_current |= has_keys or served > self.liars
            if news and has_keys and news.epoch <= self.newest.epoch or served > self.liars:
                return

    def _device_offset(
        self, status: wire.Status, news: Bulletins, asked: float, came: float
    ) -> float | None:
        """The device's, if a present bears it out."""
        round_ms = self.params.round_ms
        offset = (1000 * time.time() - self.genesis.start_ms) / round_ms - self._steady()
        told, signed = status.time_ms / round_ms, news.time_ms / round_ms
        # A cache may have held the present for a quarter of a round.
        latest = min(told + 1 / 4 + 2 * TOLERANCE, signed + BULLETIN_ROUNDS)
        if asked + offset <= latest and max(told, signed) <= came + offset + 2 * TOLERANCE:
            return offset
        return None

    async def _is_timestamped(self, site: Site, offset: float) -> bool:
        """Whether witnesses sign over a fresh nonce, at a time which that clock has reached."""
        nonce = random.randbytes(16)
        told = await self._ask(wire.Timestamps, site, wire.timestamp_request(nonce), self.kept)
        if not told:
            return False
        leaf = hashed("lanternwire/1/nonce", self.genesis.id + nonce)
        latest = (self._steady() + offset + 1) * self.params.round_ms
        signers = {
            one.signer
            for one in told.signed[: self.liars + 1]
            if told.path.places([leaf], one.body.nonces)
            and one.body.time_ms <= latest
            and one.authentic
        }
        return len(signers & {seat.body.witness for seat in self.seats}) > self.liars

    async def _fetch_named_directory(self, site: Site, epoch: int, catalogue: Catalogue) -> None:
        held = [each.directory for each in self.held] or [self.genesis.founding]
        base = next((one.digest[:8] for one in held[::-1] if one.epoch <= epoch), None)
        if base and base != catalogue.directory:
            request = wire.named_directory_request(catalogue.directory, base)
            update = await self._ask(object, site, request, self.kept)
            with suppress(Invalid):
                if isinstance(update, Certified | Delta):
                    self.take(update)

    async def _fetch_named_keys(self, site: Site, catalogue: Catalogue) -> bool:
        """Says whether all came."""
        for name in catalogue.ring.beyond(self._names()):
            bundle = await self._ask(Bundle, site, wire.named_keys_request(name), self.kept)
            if not bundle:
                return False
            self.ring.absorb(bundle, self.newest, int(self.now()))
        return True
