"""A server that never finishes its answer holds the Python client for no longer than a silent one."""

import asyncio
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from lanternwire_client import cli, wire
from lanternwire_client.codec import VERSION, encode
from lanternwire_client.documents import Address, Bundle, Site
from lanternwire_client.slots import Slots
from lanternwire_client.tls import Connection

from gateways import framed, gateway
from terminal import Demo

STATUS = VERSION + b"\0" + encode(wire.Status(0, 0, bytes(8)))


def trickle(is_whole: bool) -> Iterator[bytes]:
    """Whole statuses, or the bytes of one long response."""
    yield framed(STATUS) if is_whole else (1 << 16).to_bytes(4)
    while True:
        time.sleep(0.005)
        yield framed(STATUS) if is_whole else b"\0"


@pytest.mark.parametrize("is_whole", [False, True])
def test_neither_a_question_nor_a_slot_waits_for_a_server_that_trickles(
    demo: Demo, monkeypatch: pytest.MonkeyPatch, is_whole: bool
) -> None:
    async def run() -> None:
        network = cli.open_network(Path(demo["genesis"]))
        slots, open_ = Slots(network, 0, 0), Connection.open
        await slots.wait()
        network.kept.close()
        with gateway(lambda: trickle(is_whole)) as server:
            site = Site(Address("127.0.0.1", server.server_address[1]), "", bytes(32))
            monkeypatch.setattr(Connection, "open", lambda *_: open_(site, False))
            while not server.asked:
                assert await slots.carry(0, b"") is None
                slots.round = int(network.now()) + 1
            assert await wire.ask_for(Bundle, network.genesis.id, site, wire.KEYS, 1) is None

    asyncio.run(asyncio.wait_for(run(), 90))
