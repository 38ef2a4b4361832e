"""One try: a slot's packet, handed to a cascade through the seats' gateways (docs/spec/gateways.md).

A gateway is believed in nothing. A seat that fails, refuses or stays silent earns a request to
another for the same bytes, and nothing else does.
"""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import aclosing, suppress
from dataclasses import dataclass, field, replace
from math import ceil, inf

from . import wire
from .codec import U64, Invalid, digest, encode, require
from .documents import Certified, Delta, Directory, Site
from .https import Request, Session
from .lanes import Group, Ride, way
from .messages import Payload, cover
from .network import Network, random
from .packet import EXIT, BatchId, Damaged, Sent, answer_digest, build, packet_digest
from .placards import BULLETIN_ROUNDS, Bulletins, Closed, Full, Offer, Placard
from .statements import Acceptance, belonging, check_return
from .verdicts import ReceiptExhibit

# The last seat is only for the answer.
MOST_SEATS, MOST_PRELIMINARIES, EARLY_ROUNDS = 5, 4, 4
# In rounds from the start of the packet's own.
FIRST_SLOT, GIVEN_UP_BY, COLLECTED_FROM, OVERDUE_FROM = 0.15, 3, 7, 8.25
# The rounds for which a gateway holds a request.
HOLDING = 2.5
# When a phone that a gateway has put off comes back, in rounds from the start of the packet's own.
RETURNS = 1.75, 2.15
# The calls to further seats that a phone may save up, and those that each token earns.
SAVED_SEATS, EARNED_SEATS = 6, 2
# In seconds: the silence after which another seat is tried too, and the bounds of a gathering.
PATIENCE, BUNDLING, STEP = 1, 0.25, 0.08


@dataclass
class Seats:
    """How many calls to further seats a phone has left."""

    left: int = SAVED_SEATS


@dataclass(frozen=True)
class Plan:
    """What a try starts from. `certified` is the newest directory known to run the round."""

    certified: Certified
    round: int
    group: Group
    mailbox: int
    # Each packet takes the next, and cover once there is none.
    payloads: Iterator[bytes]
    # Picks the seat that it calls first.
    home: int
    is_waking: bool = False
    # Whether it begins at any seat but its home.
    strays: bool = False
    seats: Seats = field(default_factory=Seats)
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


@dataclass(eq=False)
class Line:
    """A try's dealings with one seat, which has one request of it at a time."""

    seat: int
    site: Site
    session: Session
    # When it was given the packet, or asked for the answer.
    given: float | None = None
    # A status may move the clock, so only one counts from before that, and one from after.
    told_time: set[bool] = field(default_factory=set)


def home_of(home: int, directory: Directory) -> tuple[int, Site]:
    """The seat and the site that a phone's number gives for this term."""
    lots = digest("home", directory.term_seed, encode(home, U64))
    seat, site = (int.from_bytes(lots[at : at + 4], "little") for at in (0, 4))
    sites = directory.sites_of(directory.seats[seat % len(directory.seats)])
    return seat % len(directory.seats), sites[site % len(sites)]


class Try:
    def __init__(self, network: Network, plan: Plan, kept: Session, changed: asyncio.Event) -> None:
        self.network, self.plan, self.certified = network, plan, plan.certified
        self._kept, self._changed = kept, changed
        self.batch: BatchId | None = None
        self.sent: Sent | None = None
        self._upload: Request | None = None
        # Whether the plan's own payload went into that packet.
        self.has_left = False
        self.called: list[Line] = []
        self._open: dict[Line, asyncio.Task[None]] = {}
        # When it next tries another seat, unless the entry has the packet by then.
        self._due = 0.0
        self.has_heard = self.has_stopped = self.is_full = self.is_put_off = False
        self._returns = plan.round + random.uniform(*RETURNS)
        # The seats that have said that they are busy.
        self._busy = 0
        self._taken = self._over = False
        self._acceptance: Acceptance | None = None
        self._carried: Carried | None = None

    @property
    def was_crowded(self) -> bool:
        """Whether it got no place, and gateways were full or said nothing at all."""
        return self.is_full or not self._taken and (self._busy > 0 or not self.has_heard)

    @property
    def is_taken(self) -> bool:
        return self._taken

    @property
    def is_accepted(self) -> bool:
        return bool(self._acceptance)

    async def run(self) -> Carried | None:
        try:
            await self._hand_over()
            if self._taken:
                self.plan.seats.left = min(self.plan.seats.left + EARNED_SEATS, SAVED_SEATS)
                await self._collect()
            return self._carried
        finally:
            self._leave_all()

    def _leave_all(self, but: Line | None = None) -> None:
        for line in self._open.keys() - {but}:
            self._open.pop(line).cancel()

    async def _wait(self, until: float, done: Callable[[], object] = bool) -> None:
        """Returns at a time in rounds, or once the try is over or `done` holds."""
        await wait(self.network.seconds_until(until), self._changed, lambda: self._over or done())

    async def _hand_over(self) -> None:
        while not (self._taken or self._over) and (now := self.network.now()) < self._given_up_at():
            if now >= self._due:
                # A further request that would come too late is only load.
                is_in_time = now + self.network.sure_path * bool(self.called) < self.plan.round + 1
                # Once an honest seat is busy, a hostile entry may have left only hostile ones room.
                may_dial = is_in_time and self._busy <= self.network.liars
                seats = self.plan.seats
                has_dialled = may_dial and self._dial(MOST_SEATS - 1 if seats.left else 1)
                seats.left -= has_dialled and len(self.called) > 1
                self._due = self._patience_ends(now) if has_dialled else inf
            if not self._open:
                return
            await self._wait_for_news(self._due)

    async def _wait_for_news(self, due: float) -> None:
        await self._wait(min(due, self._given_up_at()), lambda: self._taken or self._due != due)

    def _given_up_at(self) -> float:
        if not self.sent:
            return self.plan.round + 1
        # A proxy that buffers passes nothing on until its request ends.
        silent = (line.given for line in self._open if True not in line.told_time)
        held = (given + HOLDING + self._least_patience() for given in silent if given is not None)
        return max([self.plan.round + GIVEN_UP_BY, *held])

    def _patience_ends(self, now: float) -> float:
        """A seat gets a second, or half of the time that is left, so that another has the rest."""
        start = max(now, self.plan.round + FIRST_SLOT)
        share = min(PATIENCE / self.network.round_seconds, max(self.plan.round + 1 - start, 0) / 2)
        return max(start + share, now + self._least_patience())

    def _least_patience(self) -> float:
        seconds, slots_left = (
            self.network.round_seconds,
            self.plan.round + 0.75 - self.network.now(),
        )
        bundling = max(min(1 / 16, BUNDLING / seconds, slots_left), min(1 / 50, STEP / seconds))
        return 2 * (self.network.sure_path + (bundling if self.sent else 0))

    async def _collect(self) -> None:
        """Waits for the answer, and asks another seat if the request breaks or brings none."""
        first, overdue = self.plan.round + COLLECTED_FROM, self.plan.round + OVERDUE_FROM
        due = first + random.uniform(0, 0.25)
        while True:
            await self._wait(due, lambda: not self._open)
            # The other phones of a gateway that has died come at the same moment.
            await self._wait(min(due, self.network.now() + random.uniform(0, 0.25)))
            if self._over or self.network.now() >= overdue or not self._dial(MOST_SEATS):
                break
            due = min(overdue, max(self.network.now(), first) + 0.5)
        await self._wait(overdue, lambda: not self._open)

    def _dial(self, most: int) -> bool:
        """Begins a line to a seat that it has not called. If there is none, one gets another turn."""
        directory, called = self.certified.directory, [line.seat for line in self.called]
        home, own_site = home_of(self.plan.home, directory)
        seats = set(range(len(directory.seats)))
        if not called:
            choices = seats - {home} if self.plan.strays and len(seats) > 1 else {home}
        elif not (choices := seats - {*called}) and (self._taken or len(called) < 2):
            choices = seats - {line.seat for line in self._open}
        if len(called) >= most or not choices:
            return False
        sites = directory.sites_of(directory.seats[seat := random.choice([*choices])])
        if seat == home:
            line = Line(seat, own_site, self._kept)
        else:
            line = Line(seat, random.choice(sites), Session(directory.network))
        self.called.append(line)
        self._open[line] = asyncio.create_task(self._converse(line))
        return True

    async def _converse(self, line: Line) -> None:
        try:
            if not self.sent:
                await self._negotiate(line)
            if not self._over:
                await self._follow(line)
        except wire.FAILURES:
            self._due = 0
        finally:
            if line.session is not self._kept:
                line.session.close()
            self._open.pop(line, None)
            self._changed.set()

    async def _ask(self, line: Line, request: Request) -> object:
        """Takes a request's responses, and gives the last."""
        network, asked = self.network, self.network.now()
        async with aclosing(wire.call(line.session, line.site, request)) as responses:
            async for response in responses:
                if not self.has_heard:
                    network.note_path(network.now() - asked)
                self.has_heard = True
                match response:
                    case wire.Status():
                        if line.given is not None:
                            self._tell_time(line, response, asked)
                    case wire.Stopped() if self.sent:
                        self.has_stopped = True
                    case wire.Taken(token):
                        require(self.sent and token == self.sent.token, "the token is false")
                        self._taken = True
                    case Acceptance() if self.batch and self.sent:
                        own = packet_digest(0, self.sent.packet)
                        response.check(self.certified.directory, self.batch, own)
                        self._acceptance, self._taken = self._acceptance or response, True
                    case wire.Declined(why, status) if why != wire.Why.PENDING:
                        self._tell_time(line, status, asked)
                        self._busy += why == wire.Why.BUSY
                        raise Invalid("the gateway has declined")
                    case _:
                        return response
                self._changed.set()
        raise Invalid("the gateway has ended the request")

    async def _negotiate(self, line: Line) -> None:
        """Asks for the placard of the cascade to which the packet must go, and builds that."""
        plan, news, is_behind = self.plan, None, False
        for _ in range(MOST_PRELIMINARIES):
            directory = self.certified.directory
            if is_behind:
                await self._catch_up(line)
                news, is_behind = None, False
                continue
            require(directory.cascades, "the directory has no cascades")
            asked = way(directory, plan.group, plan.round, plan.ride, news)
            present = await self._ask(line, wire.offer_request(plan.round, asked))
            if not isinstance(present, wire.Present):
                raise Invalid("no gateway sends that")
            news = self._hear(line, present)
            is_behind = present.epoch > self.certified.directory.epoch
            has_moved = asked != way(directory, plan.group, plan.round, plan.ride, news)
            if is_behind or has_moved or directory is not self.certified.directory:
                continue
            placard = self._placard(present, directory.batch(asked, plan.round), news)
            if placard and isinstance(placard.says, Offer) and self._is_current(news):
                self._build(directory.batch(asked, plan.round), placard.says)
                self._leave_all(but=line)
                self._due = max(self._due, self.network.now() + self._least_patience())
                return self._changed.set()
            # One gateway that shows a closed cascade may be keeping back the bulletins that move it.
            self._over |= bool(placard and placard.says == Closed() and line is not self.called[0])
            return require(self._over, "that placard doesn't apply")
        raise Invalid("the gateway gives no placard")

    async def _catch_up(self, line: Line) -> None:
        held = self.certified.directory.epoch
        update = await self._ask(line, wire.directory_after_request(held))
        if not isinstance(update, Certified | Delta):
            raise Invalid("no gateway sends that")
        self.network.take(update)
        running = self.network.running(self.plan.round)
        if not running or running.directory.epoch <= held:
            raise Invalid("that directory doesn't run the round")
        self.certified = running

    async def _follow(self, line: Line) -> None:
        """Gives a seat the packet or, if the entry has that, asks it for the answer."""
        assert self.batch and self.sent and self._upload
        collect = wire.collect_request(self.batch, packet_digest(0, self.sent.packet))
        request, asked = collect if self._taken else self._upload, self.network.now()
        line.given = asked
        # The gateway holds no request for longer, and keeps what comes meanwhile.
        while isinstance(last := await self._ask(line, request), wire.Declined):
            if self.network.now() - asked < HOLDING / 2:
                require(self._taken, "it didn't hold the request")
                self.is_put_off = True
                rounds = max(ceil(self.network.now() - self._returns), 0)
                await self._wait(self._returns + rounds)
            request, asked = collect, self.network.now()
        match last:
            case wire.Answered():
                self._carried, self._over = self._check_answer(last), True
            case wire.Judged(verdict) if self._acceptance:
                outcome = verdict.check(self.network.genesis, self.certified.directory)
                require(outcome.batch == self.batch, "the verdict is another batch's")
                require(outcome.named and outcome.mailbox is None, "it didn't fail")
                self._over = True
            case wire.Present() if not self._acceptance:
                if placard := self._placard(last, self.batch, self._hear(line, last)):
                    self.is_full = placard.says == Full() and not self._taken
                    is_off = placard.says == Closed() and placard.batch.part <= self.batch.part
                    self._over |= self.is_full or is_off
        require(self._over, "no gateway sends that")

    def _tell_time(self, line: Line, status: wire.Status, asked: float = 0) -> None:
        if (has_packet := line.given is not None) not in line.told_time:
            line.told_time.add(has_packet)
            self.network.hear(status, asked)

    def _hear(self, line: Line, present: wire.Present) -> Bulletins | None:
        # A cache may have held it, so it need not have been read after its request left.
        self._tell_time(line, present.status)
        return self.network.believe(present.bulletins)

    def _placard(
        self, present: wire.Present, batch: BatchId, news: Bulletins | None
    ) -> Placard | None:
        """The entry's word on the batch's round. None ends the try, since bulletins list that."""
        if news and news.lists(batch.epoch, batch.round, batch.cascade) and not self._taken:
            self._over = True
            return None
        if not (placard := present.placard):
            raise Invalid("it shows no placard")
        belonging(placard, self.certified.directory, replace(batch, part=placard.body.batch.part))
        return placard.body

    def _is_current(self, news: Bulletins | None) -> bool:
        """A gateway could give a phone that has slept whichever old directory suits it."""
        if not (news and self.plan.is_waking):
            return not self.plan.is_waking
        signed = news.time_ms // self.network.params.round_ms
        is_recent = signed >= self.plan.round - EARLY_ROUNDS - BULLETIN_ROUNDS
        return is_recent and news.epoch <= self.certified.directory.epoch

    def _build(self, first: BatchId, offer: Offer) -> None:
        params, mailbox = self.network.params, self.plan.mailbox
        batch = replace(first, part=offer.part(self.plan.group.index))
        keys, payload = self.network.keys(batch.round), next(self.plan.payloads, None)
        require(keys, "no mailbox has a key for this round")
        # A phone that fell silent for want of one key would show where it was writing.
        if mailbox not in keys:
            mailbox, payload = random.choice(list(keys)), None
        self.has_left = payload is not None
        padded = (payload or encode(cover(), Payload)).ljust(params.payload_size, b"\0")
        self.sent = build(self.certified.directory.layers(batch), mailbox, keys[mailbox], padded)
        own = way(self.certified.directory, self.plan.group, batch.round, None, None)
        kind = wire.TryKind.OWN if batch.cascade == own else wire.TryKind.MOVED
        kind = wire.TryKind.RIDE if self.plan.ride else kind
        self.batch = batch
        self._upload = wire.submit_request(wire.Upload(batch, kind, self.sent.packet))

    def _check_answer(self, answered: wire.Answered) -> Carried:
        if not (self._acceptance and self.batch and self.sent):
            raise Invalid("nothing was accepted")
        belonging(answered.returned, self.certified.directory, self.batch)
        returned, path = check_return(answered.returned, self._acceptance.receipt), answered.path
        require(path.first == self._acceptance.path.first, "the answer is another packet's")
        placed = path.places([answer_digest(answered.answer)], returned.answers_out)
        require(placed, "the return lacks the answer")
        answer, failed = None, returned.failed
        try:
            answer = self.sent.open(answered.answer, failed)
        except Damaged as damage:
            # Without every hop's seal on the list, the entry could steer each phone's next packet.
            failed = failed if damage.layer > EXIT else []
        own = packet_digest(0, self.sent.packet)
        receipt = ReceiptExhibit(self.certified, own, self._acceptance)
        return Carried(receipt, answer if self.has_left else None, failed)
