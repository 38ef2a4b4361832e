"""The call that this client keeps at its home, on a running network."""

import asyncio
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from lanternwire_client import channel, wire
from lanternwire_client.codec import Invalid, encode
from lanternwire_client.documents import read_genesis
from lanternwire_client.kept import Kept
from lanternwire_client.messages import Payload, cover
from lanternwire_client.network import Network
from lanternwire_client.slots import Slots


@pytest.fixture
def seen(monkeypatch):
    """Each upload's call and door, and the key exchanges that were made for them."""
    seen = SimpleNamespace(uploads=[], seals=0)
    go_on, x_wing_sender = wire.Call.go_on, vars(channel)["x_wing_sender"]

    def upload(call, server, request):
        seen.uploads.append((call, server))
        go_on(call, server, request)

    def seal(*arguments):
        seen.seals += 1
        return x_wing_sender(*arguments)

    monkeypatch.setattr(wire.Call, "go_on", upload)
    monkeypatch.setattr(channel, "x_wing_sender", seal)
    return seen


def fly(demo, seen, between):
    """Fills slots until three in a row are answered by the first door of each, in one term."""

    async def slots():
        network = Network(read_genesis(Path(demo["genesis"]).read_bytes()))
        slots, terms = Slots(network, 1, phase=0), list[bytes]()
        while len(terms) < 3:
            await slots.wait()
            is_home, before = not slots.strays, len(seen.uploads)
            carried = await slots.carry(0, encode(cover(), Payload))
            term = carried and carried.receipt.directory.directory.term_seed
            if term and is_home and len(seen.uploads) == before + 1 and {*terms} <= {term}:
                terms.append(term)
                await between(seen.uploads[-1][0], network)
            else:
                terms, seen.uploads, seen.seals = [], [], 0

    asyncio.run(asyncio.wait_for(slots(), 120))
    return [len(set(each)) for each in zip(*seen.uploads, strict=True)]


def test_a_phones_slots_go_down_one_call_with_one_seal(demo, seen):
    async def stay(call, network):
        assert call.is_kept

    assert fly(demo, seen, stay) == [1, 1] and seen.seals <= 1


def test_a_call_that_breaks_between_slots_is_made_anew_to_the_same_home(demo, seen):
    async def cut(call, network):
        call.close()

    assert fly(demo, seen, cut) == [3, 1] and seen.seals >= 2


def test_a_sealed_call_uploads_to_no_other_server(demo, seen):
    async def misdirect(call, network):
        with pytest.raises(Invalid):
            call.seal(bytes(32), b"packet")

    fly(demo, seen, misdirect)


@pytest.mark.parametrize(("door", "now"), [(b"home", 13), (b"home", 14), (b"other", 13)])
def test_a_kept_call_is_hung_up_unless_it_is_wanted_in_time_at_its_own_door(door, now):
    closed = list[bool]()

    async def take():
        kept = Kept()
        call = SimpleNamespace(stirs=asyncio.Event().wait, close=lambda: closed.append(True))
        kept.keep(call, b"home", b"term", 14)  # type: ignore[arg-type]
        await asyncio.sleep(0)
        return await kept.take(door, now)

    is_wanted = (door, now) == (b"home", 13)
    assert (bool(asyncio.run(take())), closed) == (is_wanted, [] if is_wanted else [True])


@pytest.mark.parametrize(
    ("answers", "door", "term", "is_kept"),
    [
        ([False], b"home", b"term", False),
        ([False], b"home", b"next", True),
        ([False], b"other", b"term", True),
        ([True, False], b"home", b"term", True),
    ],
)
def test_an_untried_call_that_fails_ends_keeping_only_at_its_door_and_for_its_term(
    answers, door, term, is_kept
):
    async def keeps():
        kept = Kept()
        first, second = (Mock(stirs=asyncio.Event().wait) for _ in range(2))
        for has_spoken in answers:
            kept.note(first, b"home", b"term", has_spoken)
        kept.keep(second, door, term, 14)
        return kept.has_untried_at(door), second.close.called

    assert asyncio.run(keeps()) == (is_kept, not is_kept)
