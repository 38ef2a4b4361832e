"""A client that holds a directory which its network, put back to a backup, has abandoned."""

import asyncio
from dataclasses import replace
from pathlib import Path

import pytest
from lanternwire_client import cli, network
from lanternwire_client.codec import Invalid, encode
from lanternwire_client.documents import Certified
from lanternwire_client.messages import Payload, cover
from lanternwire_client.placards import Bulletins
from lanternwire_client.slots import Slots


def holding(demo, change):
    """A client with the demo's directory as `change` leaves it, and the true one."""
    client = cli.open_network(Path(demo["genesis"]))

    async def fetch():
        await client.refresh()
        while client.newest.starts < 2:
            await asyncio.sleep(client.round_seconds)
            await client._fetch_directory()

    asyncio.run(asyncio.wait_for(fetch(), 60))
    real = client.held[-1]
    client.held = [Certified(change(replace(real.directory, starts=1)), [])]
    return client, real


def with_later_epoch(directory):
    return replace(directory, epoch=directory.epoch + 1000)


def with_seats(directory, **changes):
    seats = [replace(one, body=replace(one.body, serial=99, **changes)) for one in directory.seats]
    return replace(directory, epoch=0, seats=seats)


@pytest.mark.parametrize("lost", [with_later_epoch, with_seats])
def test_it_follows_the_network_and_its_packets_are_answered(demo, monkeypatch, lost):
    monkeypatch.setattr(network, "SILENT_ROUNDS", 4)
    client, real = holding(demo, lost)
    abandoned, slots = client.newest, Slots(client, 0, 0)

    async def until_answered():
        await slots.wait()
        while not await slots.carry(0, encode(cover(), Payload)) or client.newest == abandoned:
            await slots.wait()

    asyncio.run(asyncio.wait_for(until_answered(), 90))
    assert all(one.directory.seats == real.directory.seats for one in client.held)


def test_it_starts_from_a_lost_epoch_whose_number_the_network_has_reached_again(demo, monkeypatch):
    earlier, real = holding(demo, replace)
    client = cli.open_network(Path(demo["genesis"]))
    client.held = earlier.held
    # Whichever epoch the demo has got to meanwhile.
    monkeypatch.setattr(Bulletins, "epoch", real.directory.epoch)

    async def until_it_has_another():
        while client.held == earlier.held:
            client.doubt_clock()
            await client.refresh()
            await asyncio.sleep(client.round_seconds)

    asyncio.run(asyncio.wait_for(until_it_has_another(), 60))
    assert client.newest.starts > earlier.newest.starts


def test_retired_keys_cannot_pass_for_such_a_network(demo):
    client, real = holding(demo, lambda one: with_seats(one, authority=bytes(32)))
    with pytest.raises(Invalid, match="undoes a change"):
        client.take(real)


def test_a_lost_change_cannot_win_it_back(demo, monkeypatch):
    client, real = holding(demo, lambda one: with_later_epoch(with_seats(one)))
    [abandoned] = client.held
    assert client.take(real) and client.held == [real]
    monkeypatch.setattr(Certified, "verified", lambda one, _: one.directory)
    with pytest.raises(Invalid, match="undoes a change"):
        client.take(abandoned)
