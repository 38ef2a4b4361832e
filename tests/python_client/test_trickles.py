"""A server that never finishes its answer holds the Python client for no longer than a silent one."""

import asyncio
import os
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import pytest
from lanternwire_client import channel, cli, wire
from lanternwire_client.codec import VERSION, encode
from lanternwire_client.documents import Endpoint
from lanternwire_client.network import Network
from lanternwire_client.slots import Slots

from terminal import Demo

STATUS = VERSION + b"\0" + encode(wire.Status(0, 0, bytes(8)))


@asynccontextmanager
async def trickling(network: Network, is_whole: bool) -> AsyncIterator[list[int]]:
    """Has every call reach a server that sends whole statuses, or parts of one message, without end.

    Gives the sizes of what it has sent.
    """
    sent: list[int] = []

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with suppress(OSError, EOFError):
            up = channel.salted(network.genesis.id, await reader.readexactly(channel.SALT))
            salt = os.urandom(channel.SALT)
            down = channel.Flow(channel.salted(up, salt))
            long = salt + (b"" if is_whole else down.write(channel.Kind.LAST, bytes(1 << 16)))
            while True:
                long += down.write(channel.Kind.PLAIN, STATUS) if is_whole else b""
                piece = long if is_whole else long[:1]
                long = long[len(piece) :]
                writer.write(piece)
                sent.append(len(piece))
                await writer.drain()
                await asyncio.sleep(0.005)
        writer.close()
        with suppress(OSError):
            await writer.wait_closed()

    async def connect(id: bytes, server: Endpoint) -> wire.Call:
        return wire.Call(id, *await asyncio.open_connection(*address))

    async with await asyncio.start_server(serve, "127.0.0.1", 0) as listener:
        address = listener.sockets[0].getsockname()
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(wire, "connect", connect)
            yield sent


@pytest.mark.parametrize("is_whole", [False, True])
def test_neither_a_question_nor_a_slot_waits_for_a_server_that_trickles(
    demo: Demo, is_whole: bool
) -> None:
    async def run() -> None:
        network = cli.open_network(Path(demo["genesis"]))
        slots, witness = Slots(network, 0, 0), network.genesis.seats[0].body.witness_address
        await slots.wait()
        async with trickling(network, is_whole) as sent:
            while not sent:
                assert await slots.carry(0, b"") is None
                slots.round = int(network.now()) + 1
            assert await wire.ask_for(wire.Time, network.genesis.id, witness, wire.TIME, 1) is None

    asyncio.run(asyncio.wait_for(run(), 90))
