"""Slots that do without a hello, and that ride, on a running network."""

import asyncio
import subprocess
import time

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


def fly(genesis, monkeypatch, is_swallowed):
    """Fills slots until one that began with a guess is answered. Gives its uploads."""
    slots = Slots(Network(genesis), 1, phase=0)
    go_on, uploads = wire.Call.go_on, list[tuple[BatchId, bool]]()

    def upload(call, server, request):
        batch, handling, _ = decode(request[1:], tuple[BatchId, wire.Handling, bytes])
        uploads.append((batch, handling.guess is not None))
        with monkeypatch.context() as patch:
            if is_swallowed and uploads[0][1] and batch.round == slots.round:
                patch.setattr(call._writer, "write", len)
            go_on(call, server, request)

    def payload():
        return encode(cover(), Payload)

    async def fill():
        while True:
            await slots.wait()
            uploads.clear()
            carried = await slots.carry(0, payload(), iter(payload, None))
            if carried and uploads[0][1] and (is_swallowed or len(uploads) == 1):
                assert carried.answer and read_answer(carried.answer) == Nothing()
                return [batch for batch, _ in uploads], slots.round

    monkeypatch.setattr(wire.Call, "go_on", upload)
    return asyncio.run(asyncio.wait_for(fill(), 120))


def test_a_settled_phone_is_answered_without_a_hello(genesis, monkeypatch):
    [batch], slot = fly(genesis, monkeypatch, is_swallowed=False)
    assert batch.round == slot


def test_a_slot_whose_upload_is_swallowed_at_every_door_rides_through_another_cascade(
    genesis, monkeypatch
):
    [first, *_, ride], slot = fly(genesis, monkeypatch, is_swallowed=True)
    assert first.round == slot < ride.round <= slot + 2
    assert (first.epoch, first.cascade) != (ride.epoch, ride.cascade)
