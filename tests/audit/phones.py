"""Phones that join a running lab, and record every packet and all that comes back for it.

They make no attempt to hide. Each round they send a few loops into every cascade, each through
any seat, and they chase each accepted one that isn't answered until someone accounts for it.
"""

import asyncio
import random
import struct
import time
from collections.abc import Callable
from contextlib import aclosing, suppress
from dataclasses import dataclass, field
from itertools import cycle
from typing import Any

from .claims import Batch, Network, directory_digest
from .formats import BATCH, CERTIFIED, HOPS, RESPONSE, Broken, Reader, Value, batch_id, decode
from .https import responses
from .onion import Loop, build

SUBMIT, INQUIRE = b"\x01\x08", b"\x01\x0d"
STATUS, PENDING = b"\x01\x00", b"\x01\x10\x05"
ANSWER_ROUNDS = 4
CHASE_ROUNDS = 40
# A chase's calls last up to two rounds, and it rests for half of one between them.
CALL_ROUNDS, REST_ROUNDS = 2, 0.5
RECALL_ROUNDS, RECALLS = 4, 5
GROUPS = 6


@dataclass
class Try:
    """One packet. `responses` holds each one's bytes, with the round in which it came."""

    loop: Loop
    # The authority of the seat that it went through.
    seat: bytes
    responses: list[tuple[float, bytes]] = field(default_factory=list)

    def batch(self) -> Value:
        return BATCH(Reader(self.loop.batch))

    def path(self) -> str:
        id_ = self.batch()
        return f"batch/{id_.epoch}/{id_.directory.hex()}/{id_.cascade}/{id_.round}/{id_.part}"

    def heard(self) -> list[tuple[float, tuple[str, Any]]]:
        return [(at, decode(RESPONSE, raw)) for at, raw in self.responses]


@dataclass
class Record:
    tries: list[Try] = field(default_factory=list)
    # The times that a gateway showed no open placard.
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
        self, to: Value, path: str, body: bytes = b"", rounds: float = CALL_ROUNDS
    ) -> list[tuple[float, bytes]]:
        """The responses that come before the end, a failure or the deadline, but for any status."""
        said = []
        with suppress(OSError):
            async with asyncio.timeout(rounds * self.round_s):
                async with aclosing(responses(to, self.network.id, path, body)) as coming:
                    async for response in coming:
                        said.append((self.now(), response))
        return [(at, raw) for at, raw in said if not raw.startswith(STATUS)]

    async def fetch(self, to: Value, path: str, kind: str) -> Any:
        for _, raw in await self.call(to, path):
            if (response := decode(RESPONSE, raw))[0] == kind:
                return response[1]
        return None

    async def follow(self, seat: int) -> None:
        """Takes each epoch's document, and the mailboxes' keys, from one witness."""
        witness, epoch = self.witnesses[seat], 1
        while True:
            if document := await self.fetch(witness, f"document/{epoch}", "Document"):
                self.record.documents[seat, epoch] = document
                with suppress(Broken):
                    certified = CERTIFIED(Reader(document[1:]))
                    self.record.directories[epoch] = self.network.check(certified)
                epoch += 1
                continue
            if bundle := await self.fetch(witness, "keys", "Keys"):
                self.keys |= {(key.period, key.mailbox): key for key in bundle.keys}
                self.record.ended = self.now()
            await asyncio.sleep(self.round_s / 4)

    async def upload(self, seat: Value, cascade: int, round_: int, key: Value) -> Try | None:
        """None if the gateway shows no open placard."""
        said = await self.call(seat.endpoint, f"present/{round_}/{cascade}")
        kind, present = decode(RESPONSE, said[0][1]) if said else ("", Value())
        if kind != "Present" or not present.placard or present.placard.says[0] != "Open":
            return None
        running = self.record.directories.get(present.placard.batch.epoch)
        if not running or cascade >= len(running.cascades):
            return None
        parts = present.placard.says[1].parts
        part = random.randrange(GROUPS) * min(max(parts, 1), GROUPS) // GROUPS
        name = batch_id(running, directory_digest(running), cascade, round_, part)
        loop, packet = build(name, running, cascade, key)
        self.record.tries.append(one := Try(loop, seat.authority, said))
        body = SUBMIT + name + struct.pack("<BI", 0, len(packet))
        until, path, body = self.now() + ANSWER_ROUNDS, "submit", body + packet
        # A gateway holds no request for that long.
        while said := await self.call(seat.endpoint, path, body, until - self.now()):
            one.responses += said
            if not said[-1][1].startswith(PENDING):
                break
            path, body = f"{one.path()}/packet/{loop.digests[0].hex()}", b""
        return one

    async def send(self, cascade: int, round_: int, key: Value) -> None:
        seat = random.choice(self.network.genesis.seats)
        if not (one := await self.upload(seat, cascade, round_, key)):
            self.record.turned_away += 1
            return
        receipt = next(
            (body.receipt for _, (kind, body) in one.heard() if kind == "Accepted"), None
        )
        if receipt is None:
            return
        directory = self.record.directories[one.batch().epoch]
        batch = Batch(self.network, directory, one.batch())
        loop, name = one.loop, one.path()
        collect = f"{name}/packet/{loop.digests[0].hex()}"
        new = one.responses
        # A later step would void a notice, so it waits for something final.
        while all(
            fate is None or fate.kind == "notice"
            for fate in (batch.fate(decode(RESPONSE, raw), loop) for _, raw in new)
        ):
            if self.now() > round_ + CHASE_ROUNDS:
                return
            other, inquired, asked, passing = random.choices(self.witnesses, k=4)
            calls = [
                self.call(seat.endpoint, collect),
                self.call(other, collect),
                self.call(inquired, "inquire", INQUIRE + receipt.raw + receipt.signature),
                self.call(asked, f"{name}/trail"),
                self.call(passing, f"{name}/hop/{random.randrange(HOPS)}/trail"),
            ]
            new = [response for some in await asyncio.gather(*calls) for response in some]
            one.responses += new
            await asyncio.sleep(REST_ROUNDS * self.round_s)
        if one.heard()[-1][1][0] == "Answered":
            await self.recall(one, random.randrange(HOPS))

    async def recall(self, one: Try, hop: int) -> None:
        """Asks a relay for a batch that it has passed on, once it has left the relay's memory."""
        said: list[bytes] = []
        seats = cycle(random.sample(self.witnesses, len(self.witnesses)))
        await asyncio.sleep(RECALL_ROUNDS * self.round_s)
        while len(said) < RECALLS and not any(decode(RESPONSE, raw)[0] == "Trail" for raw in said):
            await asyncio.sleep(2 * self.round_s)
            said += [
                raw for _, raw in await self.call(next(seats), f"{one.path()}/hop/{hop}/trail")
            ]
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
                for cascade in list(range(len(directory.cascades))) * self.per_batch:
                    packet = self.send(cascade, round_, random.choice(keys))
                    tasks.append(asyncio.create_task(packet))
        for task in tasks:
            task.cancel()
        for outcome in await asyncio.gather(*tasks, return_exceptions=True):
            if isinstance(outcome, Exception):
                raise outcome
        return self.record
