"""A slot on a running network, whose doors misbehave on the way to this client only."""

import asyncio
from contextvars import ContextVar
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest
from lanternwire_client import doors, wire
from lanternwire_client.codec import encode
from lanternwire_client.documents import read_genesis
from lanternwire_client.messages import Nothing, Payload, cover, read_answer
from lanternwire_client.network import Network
from lanternwire_client.packet import packet_digest
from lanternwire_client.placards import Bulletin, Bulletins, Closed, Listing, Offer, Placard
from lanternwire_client.signed import Signed
from lanternwire_client.slots import Flight, Slots, cascade_order
from lanternwire_client.statements import Acceptance

LANE = 1


async def honest(response):
    return response


async def broken(response):
    raise ConnectionResetError


async def silent(response):
    await asyncio.Event().wait()


async def false_token(response):
    return wire.Taken(bytes(16))


async def false_placard(response):
    if isinstance(response, Signed):
        return replace(response, body=replace(response.body, says=Closed()))
    return response


async def false_receipt(response):
    if isinstance(response, Acceptance):
        return replace(response, path=replace(response.path, first=response.path.first ^ 1))
    return response


async def false_answer(response):
    if isinstance(response, wire.Answered):
        return replace(response, answer=response.answer[::-1])
    return response


def fly(demo, monkeypatch, meddle):
    """Gives what one slot brought, and its tries from the first that a door welcomed.

    `meddle` gets each of that try's responses from the welcome on, and whether it is that door's.
    """
    take, receive, target = doors.Try._converse, wire.Call.receive, list[Any]()
    line = ContextVar[tuple[Any, Any]]("line", default=(None, None))

    async def converse(one, door, request):
        line.set((one, door))
        await take(one, door, request)

    async def meddled(call):
        response = await receive(call)
        one, door = line.get()
        # A slot that falls on the change of epoch is declined first, and that passes untouched.
        if not target and isinstance(response, Signed) and isinstance(response.body.says, Offer):
            target.extend([one, door])
        return await meddle(response, door == target[1]) if one in target[:1] else response

    async def one_slot():
        slots = Slots(Network(read_genesis(Path(demo["genesis"]).read_bytes())), LANE, phase=0)
        await slots.wait()
        # The earliest moment of a slot, which leaves the most time for other doors.
        slots.round += slots.network.params.slot_rounds
        await asyncio.sleep(slots.network.seconds_until(slots.round + 0.15))
        flight = Flight(slots, 0, encode(cover(), Payload))
        return await flight.run(), list(flight.tries)

    monkeypatch.setattr(doors.Try, "_converse", converse)
    monkeypatch.setattr(wire.Call, "receive", meddled)
    carried, tries = asyncio.run(asyncio.wait_for(one_slot(), 60))
    return carried, tries[tries.index(target[0]) :]


@pytest.mark.parametrize(
    "door", [honest, broken, silent, false_token, false_placard, false_receipt, false_answer]
)
def test_a_door_that_fails_a_phone_leaves_it_in_its_batch(demo, monkeypatch, door):
    async def meddle(response, is_first_door):
        return await (door if is_first_door else honest)(response)

    carried, tries = fly(demo, monkeypatch, meddle)
    assert read_answer(carried.answer) == Nothing()
    assert carried.receipt.packet == packet_digest(0, tries[0].sent.packet)


@pytest.mark.parametrize("door", [broken, false_token, false_placard, false_receipt, false_answer])
def test_a_phone_that_every_door_fails_moves_on_with_cover(demo, monkeypatch, door):
    carried, tries = fly(demo, monkeypatch, lambda response, _: door(response))
    assert carried.receipt.acceptance.receipt.body.batch != tries[0].batch
    assert carried.answer is None and tries[-1].cargo.is_stand_in


@pytest.mark.parametrize("is_listed", [False, True])
def test_the_payload_goes_on_from_a_closed_cascade_only_if_witnesses_list_it(
    demo, monkeypatch, is_listed
):
    async def close(response, _):
        batch = response.body.batch
        bits = (is_listed << batch.cascade).to_bytes(8, "little")
        listing = [Listing(batch.epoch, batch.round, bits)]
        shown.append(Bulletins([Bulletin(0, batch.epoch, listing, False, 1)], batch.round))
        closed = Placard(response.body.batch, Closed())
        signed.append(closed)
        return replace(response, body=closed)

    def read(one, *arguments):
        one.bulletins = shown.pop() if shown else one.bulletins
        return read_placard(one, *arguments)

    shown, read_placard = list[Bulletins](), doors.Try._read
    monkeypatch.setattr(doors.Try, "_read", read)
    signed, authentic = list[Placard](), vars(Signed)["authentic"].fget
    monkeypatch.setattr(Signed, "authentic", property(lambda s: s.body in signed or authentic(s)))
    carried, tries = fly(demo, monkeypatch, close)
    assert not tries[0].sent and tries[1].batch.cascade != tries[0].batch.cascade
    assert tries[1].cargo.is_stand_in != is_listed
    assert carried.answer is None or is_listed


def test_a_phone_stops_connecting_when_its_round_ends_and_tries_again_later(demo, monkeypatch):
    network = Network(read_genesis(Path(demo["genesis"]).read_bytes()))
    connect, given_up = asyncio.open_connection, list[float]()
    slots = Slots(network, LANE, phase=0)

    async def full_port(*address):
        if network.now() >= slots.round + 1:
            return await connect(*address)
        try:
            await asyncio.Event().wait()
        finally:
            given_up.append(network.now() - slots.round)

    async def one_slot():
        await slots.wait()
        monkeypatch.setattr(asyncio, "open_connection", full_port)
        return await slots.carry(0, encode(cover(), Payload))

    carried = asyncio.run(asyncio.wait_for(one_slot(), 60))
    assert given_up and all(0.99 < at < 1.75 for at in given_up)
    assert carried.receipt.acceptance.receipt.body.batch.round > slots.round


@pytest.mark.parametrize("count", [2, 5, 12])
def test_lanes_land_evenly_and_each_tries_every_cascade(demo, count):
    network = Network(read_genesis(Path(demo["genesis"]).read_bytes()))
    asyncio.run(asyncio.wait_for(network.refresh(), 60))
    params = replace(network.params, lanes=count)
    directory = replace(network.newest, params=params, cascades=network.newest.cascades[:1] * count)
    orders = [cascade_order(directory, lane, 0, 100) for lane in range(count)]
    for choices in [*orders, *zip(*orders, strict=True)]:
        assert sorted(choices) == list(range(count))
    next_first = cascade_order(directory, 0, 0, 100 + params.slot_rounds)[0]
    assert next_first in orders[0][1:][-2:]
