"""A slot on a running network, whose gateways misbehave on the way to this client only."""

import asyncio
import os
import subprocess
from contextlib import aclosing
from contextvars import ContextVar
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from lanternwire_client import tries, wire
from lanternwire_client.codec import encode
from lanternwire_client.documents import Certified, Delta, read_genesis
from lanternwire_client.lanes import Group, cascades_of, route
from lanternwire_client.messages import Nothing, Payload, cover, read_answer
from lanternwire_client.network import Network
from lanternwire_client.packet import packet_digest
from lanternwire_client.placards import Bulletin, Bulletins, Closed, Full, Listing, Offer, Placard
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


def fly(demo, monkeypatch, meddle):
    """Gives what the first slot that its first seat invited brought, its try, and the phone's slots.

    `meddle` gets each of that try's responses from an open placard on, and whether it is from the
    seat that first invited. Statuses, directories and word of a later epoch pass as they are.
    """
    converse, call, target = tries.Try._converse, wire.call, list[Any]()
    context = ContextVar[Any]("line", default=None)

    async def noted(one, line):
        context.set(SimpleNamespace(one=one, line=line))
        await converse(one, line)

    async def meddled(response):
        if not (at := context.get()) or isinstance(response, wire.Status | Certified | Delta):
            return response
        if isinstance(response, wire.Present):
            if not response.placard or response.epoch > at.one.certified.directory.epoch:
                return response
            is_open = isinstance(response.placard.body.says, Offer)
            if not target and is_open and len(at.one.called) == 1 and not at.one.sent:
                target.extend([at.one, at.line])
        return await meddle(response, at.line is target[1]) if target else response

    async def calling(*arguments):
        async with aclosing(call(*arguments)) as responses:
            async for response in responses:
                yield await meddled(response)

    async def one_slot():
        slots = Slots(Network(read_genesis(Path(demo["genesis"]).read_bytes())), LANE, phase=0)
        while not target:
            await slots.wait()
            # The earliest moment of a slot, which leaves the most time for other seats.
            slots.round += slots.network.params.slot_rounds
            await asyncio.sleep(slots.network.seconds_until(slots.round + 0.15))
            slots.strays = False
            carried = await slots.carry(0, encode(cover(), Payload))
        return carried, target[0], slots

    monkeypatch.setattr(tries.Try, "_converse", noted)
    monkeypatch.setattr(wire, "call", calling)
    return asyncio.run(asyncio.wait_for(one_slot(), 60))


FAILINGS = [broken, silent, busy, false_token, false_placard, false_receipt, false_answer]


@pytest.mark.parametrize("seat", [honest, *FAILINGS])
def test_a_seat_that_fails_a_phone_leaves_it_in_its_batch(demo, monkeypatch, seat):
    async def meddle(response, is_first_seat):
        return await (seat if is_first_seat else honest)(response)

    carried, one, slots = fly(demo, monkeypatch, meddle)
    assert read_answer(carried.answer) == Nothing()
    assert carried.receipt.packet == packet_digest(0, one.sent.packet)
    assert one.batch.round == slots.round and not slots.strays


def test_a_request_that_has_been_held_for_long_enough_is_made_again_at_its_seat(demo, monkeypatch):
    round_ms = read_genesis(Path(demo["genesis"]).read_bytes()).params.round_ms
    ended = list[bool]()

    async def meddle(response, is_first_seat):
        if isinstance(response, wire.Answered) and not ended:
            ended.append(is_first_seat)
            await asyncio.sleep(1.25 * round_ms / 1000)
            return wire.Declined(wire.Why.PENDING, response.status)
        return response if not ended or is_first_seat == ended[0] else await silent(response)

    carried, _, _ = fly(demo, monkeypatch, meddle)
    assert ended and read_answer(carried.answer) == Nothing()


@pytest.mark.parametrize("seat", FAILINGS)
def test_a_phone_that_every_seat_fails_gives_up_its_slot_within_five_of_them(
    demo, monkeypatch, seat
):
    carried, one, slots = fly(demo, monkeypatch, lambda response, _: seat(response))
    before_any_repeat = [line.seat for line in one.called[: len(slots.network.seats)]]
    assert carried is None and len(one.called) <= (2 if seat is busy else 5)
    assert 2 <= len(set(before_any_repeat)) == len(before_any_repeat)
    assert slots.has_left == (seat in (false_token, false_receipt, false_answer))
    if seat in (broken, silent, busy):
        assert one.was_crowded == (seat is busy or not one.has_heard)
    assert slots.strays == (seat != false_answer)


def test_a_seat_that_sends_status_after_status_moves_the_clock_once(demo, monkeypatch):
    async def hurrying(session, site, request):
        for _ in range(100):
            yield wire.Status(int((network.now() + 0.1) * network.params.round_ms), 0, bytes(8))

    async def slot():
        await slots.wait()
        before = network._offset or 0
        monkeypatch.setattr(wire, "call", hurrying)
        assert await slots.carry(0, b"") is None
        return (network._offset or 0) - before

    network = Network(read_genesis(Path(demo["genesis"]).read_bytes()))
    slots = Slots(network, LANE, phase=0)
    assert asyncio.run(asyncio.wait_for(slot(), 60)) < 5 / 128


@pytest.mark.parametrize(("says", "calls"), [(Full(), 1), (Closed(), 2)])
def test_an_entrys_word_alone_moves_no_packet_to_another_cascade(demo, monkeypatch, says, calls):
    """A closed placard answers the question, and a full one the upload."""

    async def meddle(response, _):
        shown.append(response)
        return response if says == Full() and len(shown) == 1 else saying(shown[0], says)

    def is_signed(one):
        return isinstance(one.body, Placard) or authentic(one)

    shown = list[Any]()
    authentic = vars(Signed)["authentic"].fget
    monkeypatch.setattr(Signed, "authentic", property(is_signed))
    carried, one, slots = fly(demo, monkeypatch, meddle)
    assert carried is None and len(one.called) == calls
    assert slots.has_left == one.was_crowded == (says == Full())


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
        slots.network.kept.close()
        with monkeypatch.context() as patch:
            patch.setattr(asyncio, "open_connection", full_port)
            assert await slots.carry(0, encode(cover(), Payload)) is None
            await asyncio.sleep(0)
        assert 1 <= len(hung) <= 4 and not slots.has_left
        assert all(began < 1.1 and ended < 1.75 for began, ended in hung)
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
        assert slots.network._other_keys == 0, "its ring has the digest that gateways name"

    asyncio.run(asyncio.wait_for(until_it_has(), 60))


def directory_of(count):
    params = SimpleNamespace(lanes=count, slot_rounds=12)
    return SimpleNamespace(epoch=3, seed=bytes(32), params=params, cascades=range(count))


@pytest.mark.parametrize("count", [2, 5, 12])
def test_lanes_and_their_understudies_land_evenly(count):
    directory = directory_of(count)
    both = [cascades_of(directory, Group(lane, 0), 100) for lane in range(count)]
    for choices in zip(*both, strict=True):
        assert sorted(choices) == list(range(count))
    assert all(own != understudy for own, understudy in both)


def test_a_listed_cascades_lane_moves_to_its_understudy_and_no_further():
    directory = directory_of(12)
    own, understudy = cascades_of(directory, Group(0, 0), 100)

    def routes(*said):
        listings = [Listing(3, at, closed.to_bytes(2, "little")) for at, closed in said]
        news = Bulletins([Bulletin(0, 3, [listing]) for listing in listings])
        return {route(directory, Group(0, index), 100, news) for index in range(6)}

    listed = (100, 1 << own)
    assert routes(listed, listed) == {understudy}
    for other in [(100, 0), (101, 1 << own)]:
        assert routes(listed, other) == {own}
    assert routes((100, 1 << own | 1 << understudy)) == {own}
