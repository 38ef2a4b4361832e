"""A slot on a running network, whose doors misbehave on the way to this client only."""

import asyncio
import os
import subprocess
from contextvars import ContextVar
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from lanternwire_client import doors, wire
from lanternwire_client.codec import encode
from lanternwire_client.documents import read_genesis
from lanternwire_client.lanes import Group, cascade_order, route
from lanternwire_client.messages import Nothing, Payload, cover, read_answer
from lanternwire_client.network import Network
from lanternwire_client.packet import packet_digest
from lanternwire_client.placards import Bulletin, Bulletins, Closed, Full, Listing, Placard
from lanternwire_client.signed import Signed
from lanternwire_client.slots import Slots
from lanternwire_client.statements import Acceptance

from support import PROGRAM

LANE = 1


async def honest(response):
    return response


async def broken(response):
    raise ConnectionResetError


async def silent(response):
    await asyncio.Event().wait()


async def busy(response):
    return wire.Declined(wire.Why.BUSY, response.status)


async def false_token(response):
    return wire.Taken(bytes(16)) if isinstance(response, wire.Taken) else response


def saying(shown, says):
    body = replace(shown.placard.body, says=says)
    return replace(shown, placard=replace(shown.placard, body=body))


async def false_placard(response):
    return saying(response, Closed())


async def false_receipt(response):
    if isinstance(response, Acceptance):
        return replace(response, path=replace(response.path, first=response.path.first ^ 1))
    return response


async def false_answer(response):
    if isinstance(response, wire.Answered):
        return replace(response, answer=response.answer[::-1])
    return response


def fly(demo, monkeypatch, meddle, is_wary=False):
    """Gives what the first slot invited on its only call brought, its try, and the phone's slots.

    `meddle` gets each of that try's responses from a door's placard on, and whether it is from the
    door that first invited. A door's time and directories pass as they are, and the try's `had_news`
    says whether any came.
    """
    take, receive, target = doors.Try._converse, wire.Call.receive, list[Any]()
    line = ContextVar[Any]("line", default=None)

    async def converse(one, door, request):
        line.set(SimpleNamespace(one=one, door=door))
        one.had_news = getattr(one, "had_news", False)
        await take(one, door, request)

    async def meddled(call):
        response, at = await receive(call), line.get()
        if not at:
            return response
        if isinstance(response, wire.Status | wire.Certified | wire.Delta):
            at.one.had_news = True
            return response
        is_invitation = isinstance(response, wire.Shown) and not call.is_over
        if not target and is_invitation and len(at.one.called) == 1:
            target.extend([at.one, at.door])
        return await meddle(response, at.door == target[1]) if target else response

    async def one_slot():
        slots = Slots(Network(read_genesis(Path(demo["genesis"]).read_bytes())), LANE, phase=0)
        while not target:
            await slots.wait()
            # The earliest moment of a slot, which leaves the most time for other doors.
            slots.round += slots.network.params.slot_rounds
            await asyncio.sleep(slots.network.seconds_until(slots.round + 0.15))
            slots.is_wary = is_wary
            carried = await slots.carry(0, encode(cover(), Payload))
        return carried, target[0], slots

    monkeypatch.setattr(doors.Try, "_converse", converse)
    monkeypatch.setattr(wire.Call, "receive", meddled)
    return asyncio.run(asyncio.wait_for(one_slot(), 60))


FAILINGS = [broken, silent, busy, false_token, false_placard, false_receipt, false_answer]


@pytest.mark.parametrize("door", [honest, *FAILINGS])
def test_a_door_that_fails_a_phone_leaves_it_in_its_batch(demo, monkeypatch, door):
    async def meddle(response, is_first_door):
        return await (door if is_first_door else honest)(response)

    carried, one, slots = fly(demo, monkeypatch, meddle)
    assert read_answer(carried.answer) == Nothing()
    assert carried.receipt.packet == packet_digest(0, one.sent.packet)
    assert one.batch.round == slots.round and not (slots.is_wary or slots.strays)


@pytest.mark.parametrize("door", FAILINGS)
def test_a_phone_that_every_door_fails_gives_up_its_slot_within_three_calls(
    demo, monkeypatch, door
):
    carried, one, slots = fly(demo, monkeypatch, lambda response, _: door(response))
    assert carried is None and 2 <= len({door.id for door in one.called}) == len(one.called) <= 3
    assert slots.has_left == (door in (false_token, false_receipt, false_answer))
    if door in (broken, silent, busy):
        assert slots.is_wary == (door is busy or not one.had_news)
    assert slots.strays == (door != false_answer and not slots.is_wary)


@pytest.mark.parametrize("door", [silent, busy])
def test_a_wary_phone_calls_no_second_door_after_silence_or_a_full_one(demo, monkeypatch, door):
    carried, one, _ = fly(demo, monkeypatch, lambda response, _: door(response), is_wary=True)
    assert carried is None and len(one.called) == 1


@pytest.mark.parametrize(("says", "calls"), [(Full(), 1), (Closed(), 2)])
def test_an_entrys_word_alone_moves_no_packet_to_another_cascade(demo, monkeypatch, says, calls):
    async def meddle(response, _):
        return saying(response, says)

    def is_signed(one):
        return isinstance(one.body, Placard) or authentic(one)

    authentic = vars(Signed)["authentic"].fget
    monkeypatch.setattr(Signed, "authentic", property(is_signed))
    carried, one, slots = fly(demo, monkeypatch, meddle)
    assert carried is None and not slots.has_left and len(one.called) == calls
    assert slots.is_wary == (says == Full())


def test_a_waking_phone_takes_no_invitation_without_bulletins(demo, monkeypatch):
    async def meddle(response, _):
        return replace(response, bulletins=[])

    _, one, _ = fly(demo, monkeypatch, meddle)
    assert one.plan.is_waking and not one.sent


@pytest.mark.parametrize(
    "stale", [{"time_ms": -60_000}, {"epoch": 1 << 40}], ids=["old", "later epoch"]
)
def test_nor_one_whose_bulletins_are_old_or_show_that_its_directory_is(demo, monkeypatch, stale):
    def believe(network, shown):
        news = honest_belief(network, shown)
        return news and Bulletins([replace(one, **stale) for one in news.all])

    async def meddle(response, _):
        monkeypatch.setattr(Network, "believe", believe)
        return response

    honest_belief = Network.believe
    _, one, _ = fly(demo, monkeypatch, meddle)
    assert one.plan.is_waking and not one.sent


def test_a_phone_whose_connections_hang_gives_up_its_slot_and_fills_the_next(demo, monkeypatch):
    slots = Slots(Network(read_genesis(Path(demo["genesis"]).read_bytes())), LANE, phase=0)
    hung = list[tuple[float, float]]()

    async def full_port(*address, **options):
        began = slots.network.now() - slots.round
        try:
            await asyncio.Event().wait()
        finally:
            hung.append((began, slots.network.now() - slots.round))

    async def two_slots():
        await slots.wait()
        with monkeypatch.context() as patch:
            patch.setattr(asyncio, "open_connection", full_port)
            assert await slots.carry(0, encode(cover(), Payload)) is None
            await asyncio.sleep(0)
        assert 1 <= len(hung) <= 2 and not slots.has_left
        assert all(began < 1.1 and ended < doors.GIVEN_UP_BY + 0.75 for began, ended in hung)
        await slots.wait()
        while not await slots.carry(0, encode(cover(), Payload)):
            await slots.wait()

    asyncio.run(asyncio.wait_for(two_slots(), 60))


def test_a_running_phone_takes_up_a_new_reading_key(demo):
    slots = Slots(Network(read_genesis(Path(demo["genesis"]).read_bytes())), LANE, phase=0)
    desk = [PROGRAM, "desk", "--home", f"{demo['folder']}/lanternwire-desk"]
    environment = {**os.environ, "LANTERNWIRE_PASSPHRASE": demo["desk_passphrase"]}

    def serials():
        return [card.body.serial for card in slots.network.ring.cards.values()]

    async def until_it_has():
        while not serials():
            await slots.wait()
        before = serials()
        await asyncio.to_thread(subprocess.run, [*desk, "rotate"], env=environment, check=True)
        while serials() == before or slots.network._other_keys:
            await slots.carry(0, encode(cover(), Payload))
            await slots.wait()
        await slots.carry(0, encode(cover(), Payload))
        assert slots.network._other_keys == 0, "its ring has the digest that doors name"

    asyncio.run(asyncio.wait_for(until_it_has(), 60))


def directory_of(count):
    params = SimpleNamespace(lanes=count, slot_rounds=12)
    return SimpleNamespace(epoch=3, seed=bytes(32), params=params, cascades=range(count))


@pytest.mark.parametrize("count", [2, 5, 12])
def test_lanes_land_evenly_and_each_has_every_cascade_in_its_order(count):
    directory = directory_of(count)
    orders = [cascade_order(directory, Group(lane, 0), 100) for lane in range(count)]
    for choices in [*orders, *zip(*orders, strict=True)]:
        assert sorted(choices) == list(range(count))
    assert cascade_order(directory, Group(0, 0), 112)[0] in orders[0][1:][-2:]


def test_a_listed_cascades_groups_move_on_part_by_part():
    directory = directory_of(12)
    own = route(directory, Group(0, 0), 100, None)

    def routes(*said):
        listings = [Listing(3, at, closed.to_bytes(2, "little"), n) for at, closed, n in said]
        news = Bulletins([Bulletin(0, 3, [listing]) for listing in listings])
        return [route(directory, Group(0, index), 100, news) for index in range(6)]

    listed = (100, 1 << own, 2)
    a, b, c, d, e, f = routes(listed, listed)
    assert own != a == b == c != d == e == f != own
    for other in [(100, 0, 2), (100, 1 << own, 3), (101, 1 << own, 2)]:
        assert routes(listed, other) == [own] * 6
    assert routes((100, 0xFFF, 2)) == [own] * 6
