"""A slot on a running network, whose first entry misbehaves on the way to this client only."""

import asyncio
from dataclasses import replace
from pathlib import Path

import pytest
from lanternwire_client import wire
from lanternwire_client.codec import encode
from lanternwire_client.documents import read_genesis
from lanternwire_client.messages import Nothing, Payload, cover, read_answer
from lanternwire_client.network import Network
from lanternwire_client.slots import Slots, cascade_order
from lanternwire_client.statements import Acceptance

LANE = 1


async def honest(response):
    return response


async def broken(response):
    raise ConnectionResetError


async def silent(response):
    await asyncio.Event().wait()


async def crowded(response):
    return wire.Taken(wait_ms=100)


async def false_receipt(response):
    if isinstance(response, Acceptance):
        return replace(response, path=replace(response.path, first=response.path.first ^ 1))
    return response


async def false_answer(response):
    if isinstance(response, wire.Answered):
        return replace(response, answer=response.answer[::-1])
    return response


@pytest.mark.parametrize(
    ("entry", "moves_on"),
    [(each, False) for each in (honest, crowded)]
    + [(each, True) for each in (broken, silent, false_receipt, false_answer)],
)
def test_a_phone_moves_on_only_from_an_entry_that_fails_it(demo, monkeypatch, entry, moves_on):
    ask, spoilt = wire.ask, list[bytes]()

    async def meddle(server, request, *limit):
        is_submit = request[0] == 3
        async for response in ask(server, request, *limit):
            # A slot that falls on the change of epoch is declined first, and that passes untouched.
            if is_submit and not spoilt and isinstance(response, Acceptance):
                spoilt.extend([request, encode(response.receipt.body.batch)])
            yield await entry(response) if request in spoilt else response

    async def one_slot():
        slots = Slots(Network(read_genesis(Path(demo["genesis"]).read_bytes())), LANE, phase=0)
        await slots.wait()
        return await slots.carry(0, encode(cover(), Payload))

    monkeypatch.setattr(wire, "ask", meddle)
    carried = asyncio.run(asyncio.wait_for(one_slot(), 60))
    assert read_answer(carried.answer) == Nothing()
    assert (encode(carried.receipt.acceptance.receipt.body.batch) != spoilt[1]) == moves_on


def test_a_phone_stops_connecting_when_its_round_ends_and_tries_again_later(demo, monkeypatch):
    network = Network(read_genesis(Path(demo["genesis"]).read_bytes()))
    connect, rounds = asyncio.open_connection, list[int]()

    async def full_port(*address):
        if rounds:
            return await connect(*address)
        rounds.append(int(network.now()))
        try:
            await asyncio.Event().wait()
        finally:
            given_up.append(network.now() - rounds[0])

    async def one_slot():
        slots = Slots(network, LANE, phase=0)
        await slots.wait()
        monkeypatch.setattr(asyncio, "open_connection", full_port)
        return await slots.carry(0, encode(cover(), Payload))

    given_up = list[float]()
    carried = asyncio.run(asyncio.wait_for(one_slot(), 60))
    assert 0.99 < given_up[0] < 1.75
    assert carried.receipt.acceptance.receipt.body.batch.round > rounds[0]


@pytest.mark.parametrize("count", [2, 5, 12])
def test_lanes_land_evenly_and_each_tries_every_cascade(demo, count):
    network = Network(read_genesis(Path(demo["genesis"]).read_bytes()))
    asyncio.run(asyncio.wait_for(network.refresh(), 60))
    params = replace(network.params, lanes=count)
    directory = replace(network.newest, params=params, cascades=network.newest.cascades[:1] * count)
    orders = [cascade_order(directory, lane, 100) for lane in range(count)]
    for choices in [*orders, *zip(*orders, strict=True)]:
        assert sorted(choices) == list(range(count))
    next_first = cascade_order(directory, 0, 100 + params.slot_rounds)[0]
    assert next_first in orders[0][1:][-2:]
