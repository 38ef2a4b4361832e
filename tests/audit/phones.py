"""Phones that join a running lab, and record every packet and all that comes back for it.

They make no attempt to hide. Each round they send a few loops into every cascade, each by any
door of a lane that has it, and they chase each accepted one that isn't answered until someone accounts for it.
"""

import asyncio
import random
import struct
import time
from collections.abc import Callable
from contextlib import closing, suppress
from dataclasses import dataclass, field
from ipaddress import ip_address
from typing import Any

from .channel import KEPT, LAST, Call
from .claims import Batch, Network, directory_digest
from .formats import BATCH, CERTIFIED, RESPONSE, Broken, Reader, Value, batch_id, decode, require
from .onion import Loop, build, hashed

KEYS, SUBMIT, COLLECT, VERDICT, TRAIL, DOCUMENT, INQUIRE, HELLO = (
    bytes([index]) for index in (2, 3, 4, 5, 6, 9, 10, 13)
)
ANSWER_ROUNDS = 4
CHASE_ROUNDS = 40
# A chase's calls last up to two rounds, and it rests for half of one between them.
CALL_ROUNDS, REST_ROUNDS = 2, 0.5
RECALL_ROUNDS, RECALLS = 4, 5
GROUPS, FEWEST_DOORS = 6, 5


def lane_doors(relays: list[Any], term_seed: bytes, lane: int, params: Any) -> list[Value]:
    lanes, count = params.lanes, len(relays)
    sizes = [max(len(range(at, count, lanes)), min(FEWEST_DOORS, count)) for at in range(lanes)]
    lots = {hashed("lanternwire/1/door", term_seed + relay.id): relay for relay in relays}
    seated: list[list[bytes]] = [[] for _ in sizes]
    while len(seated[lane]) < sizes[lane]:
        for lot in sorted(lots):
            picks = [int.from_bytes(lot[at : at + 2], "little") % lanes for at in range(0, 32, 2)]
            picks += [*range(picks[-1], lanes), *range(picks[-1])]
            free = [at for at in picks if len(seated[at]) < sizes[at] and lot not in seated[at]]
            if free:
                seated[free[0]].append(lot)
    return [lots[lot] for lot in seated[lane]]


@dataclass
class Try:
    """One packet. `responses` holds each one's bytes, with the round in which it came."""

    loop: Loop
    # The id of the relay that it went through.
    door: bytes
    responses: list[tuple[float, bytes]] = field(default_factory=list)

    def batch(self) -> Value:
        return BATCH(Reader(self.loop.batch))

    def heard(self) -> list[tuple[float, tuple[str, Any]]]:
        return [(at, decode(RESPONSE, raw)) for at, raw in self.responses]


@dataclass
class Record:
    tries: list[Try] = field(default_factory=list)
    # The hellos that no door welcomed.
    turned_away: int = 0
    # Each witness's response for each epoch, by seat and epoch.
    documents: dict[tuple[int, int], bytes] = field(default_factory=dict)
    directories: dict[int, Value] = field(default_factory=dict)
    # For some answered tries, one relay, all that it said when it was asked for the trail later,
    # and the round of its last word.
    recalls: list[tuple[Try, int, list[bytes], float]] = field(default_factory=list)
    # The round in which the network was last seen running.
    ended: float = 0


class Phones:
    def __init__(self, network: Network, per_batch: int) -> None:
        self.network, self.per_batch, self.record = network, per_batch, Record()
        self.round_s = network.genesis.params.round_ms / 1000
        self.witnesses = [seat.endpoint for seat in network.genesis.seats]
        self.keys: dict[tuple[int, int], Value] = {}

    def now(self) -> float:
        return self.network.rounds_at(time.time())

    async def call(
        self,
        to: Value,
        request: bytes,
        rounds: float = CALL_ROUNDS,
        then: Callable[[bytes], tuple[bytes, bytes] | None] | None = None,
    ) -> list[tuple[float, bytes]]:
        """The responses that come before the last one, a failure or the deadline.

        `then` sees each, until it gives a server's id and a second request to seal for it. Those
        before that one are left out.
        """
        host, responses = to.peers.host.decode(), []
        require(ip_address(host).is_loopback, "the audit sends load only to loopback")
        with suppress(OSError, EOFError):
            async with asyncio.timeout(rounds * self.round_s):
                ends = await asyncio.open_connection(host, to.public_port)
                with closing(ends[1]):
                    call = Call(self.network.id, ends, b"\x01" + request)
                    while call.kind not in (LAST, KEPT):
                        body = await call.response()
                        responses.append((self.now(), body))
                        if then and (second := then(body)):
                            then, responses = None, responses[-1:]
                            call.go_on(second[0], b"\x01" + second[1])
        return responses

    async def fetch(self, to: Value, request: bytes, kind: str) -> Any:
        for _, raw in await self.call(to, request):
            if (response := decode(RESPONSE, raw))[0] == kind:
                return response[1]
        return None

    async def follow(self, seat: int) -> None:
        """Takes each epoch's document, and the mailboxes' keys, from one witness."""
        witness, epoch = self.witnesses[seat], 1
        while True:
            which = struct.pack("<Q", epoch)
            if document := await self.fetch(witness, DOCUMENT + which, "Document"):
                self.record.documents[seat, epoch] = document
                with suppress(Broken):
                    certified = CERTIFIED(Reader(document[1:]))
                    self.record.directories[epoch] = self.network.check(certified)
                epoch += 1
                continue
            if bundle := await self.fetch(witness, KEYS, "Keys"):
                self.keys |= {(key.period, key.mailbox): key for key in bundle.keys}
                self.record.ended = self.now()
            await asyncio.sleep(self.round_s / 4)

    async def send(self, directory: Value, lane: int, round_: int, key: Value) -> None:
        placed = [relay for cascade in directory.cascades for relay in cascade]
        doors = lane_doors(placed + directory.unplaced, directory.term_seed, lane, directory.params)
        door, group, begun = random.choice(doors), random.randrange(GROUPS), list[Try]()

        def upload(response: bytes) -> tuple[bytes, bytes] | None:
            kind, shown = decode(RESPONSE, response)
            if kind != "Shown" or shown.placard.says[0] != "Open":
                return None
            offered, parts = shown.placard.batch, shown.placard.says[1].parts
            running, cascade = self.record.directories.get(offered.epoch), offered.cascade
            if not running or cascade >= len(running.cascades):
                return None
            part = group * min(max(parts, 1), GROUPS) // GROUPS
            name = batch_id(running, directory_digest(running), cascade, round_, part)
            loop, packet = build(name, running, cascade, key)
            begun.append(Try(loop, door.id))
            handling = b"\x00" + loop.stamp(parts)
            return door.id, SUBMIT + name + handling + struct.pack("<I", len(packet)) + packet

        hello = HELLO + struct.pack("<QQHB?B", directory.epoch, round_, lane, group, False, 0)
        said = await self.call(door.endpoint, hello, ANSWER_ROUNDS, upload)
        if not begun:
            self.record.turned_away += 1
            return
        one, loop = begun[0], begun[0].loop
        one.responses += said
        self.record.tries.append(one)
        receipt = next(
            (body.receipt for _, (kind, body) in one.heard() if kind == "Accepted"), None
        )
        if receipt is None:
            return
        directory = self.record.directories[one.batch().epoch]
        batch = Batch(self.network, directory, one.batch())
        name, collect = loop.batch, COLLECT + loop.batch + loop.digests[0]
        relays = [relay.endpoint for relay in directory.cascades[batch.id.cascade]]
        new = one.responses
        # A later step would void a notice, so it waits for something final.
        while all(
            fate is None or fate.kind == "notice"
            for fate in (batch.fate(decode(RESPONSE, raw), loop) for _, raw in new)
        ):
            if self.now() > round_ + CHASE_ROUNDS:
                return
            calls = [
                self.call(door.endpoint, collect),
                self.call(random.choice(doors).endpoint, collect),
                self.call(random.choice(self.witnesses), INQUIRE + receipt.raw + receipt.signature),
                self.call(random.choice(self.witnesses), TRAIL + name),
                self.call(random.choice(relays), TRAIL + name),
            ]
            new = [response for some in await asyncio.gather(*calls) for response in some]
            one.responses += new
            await asyncio.sleep(REST_ROUNDS * self.round_s)
        if one.heard()[-1][1][0] == "Answered":
            hop = random.randrange(len(relays))
            await self.recall(one, hop, relays[hop])

    async def recall(self, one: Try, hop: int, relay: Value) -> None:
        """Asks a relay for a batch that it has passed on, once it has left the relay's memory."""
        said: list[bytes] = []
        await asyncio.sleep(RECALL_ROUNDS * self.round_s)
        while len(said) < RECALLS and not any(decode(RESPONSE, raw)[0] == "Trail" for raw in said):
            await asyncio.sleep(2 * self.round_s)
            said += [raw for _, raw in await self.call(relay, TRAIL + one.loop.batch)]
        self.record.recalls.append((one, hop, said, self.now()))

    async def run(self, sending: Callable[[], bool], running: Callable[[], bool]) -> Record:
        tasks = [asyncio.create_task(self.follow(seat)) for seat in range(len(self.witnesses))]
        while running():
            await asyncio.sleep((1.1 - self.now() % 1) * self.round_s)
            round_ = int(self.now())
            begun = [one for one in self.record.directories.values() if one.starts <= round_]
            period = round_ // self.network.genesis.params.key_rounds
            keys = [key for (of, _), key in self.keys.items() if of == period]
            if begun and keys and sending():
                directory = max(begun, key=lambda one: one.epoch)
                # Lanes that follow one another have cascades that do.
                lanes, count = directory.params.lanes, len(directory.cascades)
                first = random.randrange(max(lanes - count, 0) + 1)
                for place in list(range(first, first + count)) * self.per_batch:
                    packet = self.send(directory, place % lanes, round_, random.choice(keys))
                    tasks.append(asyncio.create_task(packet))
        for task in tasks:
            task.cancel()
        for outcome in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome
        return self.record
