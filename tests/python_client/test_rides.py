"""Slots that ride, on a running network."""

import asyncio
import subprocess
import time
from contextlib import aclosing

import pytest
from lanternwire_client import wire
from lanternwire_client.codec import decode, encode
from lanternwire_client.documents import read_genesis
from lanternwire_client.messages import Nothing, Payload, cover, read_answer
from lanternwire_client.network import Network
from lanternwire_client.packet import BatchId
from lanternwire_client.slots import Slots

from audit.lab import time_zero
from support import LAB

# The demo has a slot in every round, and so no rides.
SCENARIO = """
name = "rides"
seed = 1
duration_s = 300
network = { relays = 10, authorities = 4, newsrooms = 1, round_ms = 1000, epoch_rounds = 300 }

[traffic]
phones = 30
rate = 10
tip_share = 0.01
reply_share = 0.3
newsroom_zipf = 1.1
source_zipf = 0.8
tip_bytes = [40, 400]
"""


@pytest.fixture(scope="module")
def genesis(tmp_path_factory):
    folder = tmp_path_factory.mktemp("rides")
    scenario, log, out = folder / "rides.toml", folder / "log", folder / "out"
    scenario.write_text(SCENARIO)
    command = [LAB, "run", scenario, "--out", out]
    with log.open("w") as file, subprocess.Popen(command, stdout=file, stderr=file) as lab:
        try:
            while time_zero(log) is None:
                assert lab.poll() is None, log.read_text()
                time.sleep(0.1)
            yield read_genesis((out / "genesis").read_bytes())
        finally:
            lab.terminate()


def test_a_slot_whose_upload_is_swallowed_at_every_seat_rides_through_another_cascade(
    genesis, monkeypatch
):
    slots = Slots(Network(genesis), 1, phase=0)
    call, uploads = wire.call, list[BatchId]()

    async def swallowing(session, site, request):
        if request.path == "submit":
            uploads.append(decode(request.body[2:], wire.Upload).batch)
            if slots.rides.may_ride and uploads[-1].round == slots.round:
                await asyncio.Event().wait()
        async with aclosing(call(session, site, request)) as responses:
            async for response in responses:
                yield response

    def payload():
        return encode(cover(), Payload)

    async def fill():
        while True:
            await slots.wait()
            uploads.clear()
            has_a_ride = slots.rides.may_ride
            carried = await slots.carry(0, payload(), iter(payload, None))
            if carried and has_a_ride and uploads[0].round == slots.round:
                assert carried.answer and read_answer(carried.answer) == Nothing()
                return

    monkeypatch.setattr(wire, "call", swallowing)
    asyncio.run(asyncio.wait_for(fill(), 120))
    first, *_, ride = uploads
    assert first.round == slots.round < ride.round <= slots.round + 2
    assert (first.epoch, first.cascade) != (ride.epoch, ride.cascade)
