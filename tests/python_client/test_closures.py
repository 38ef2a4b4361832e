"""A conversation whose newsroom has closed, and whose mailbox has ended."""

import asyncio
from dataclasses import replace
from pathlib import Path

import pytest
from lanternwire_client import cli
from lanternwire_client.codec import Invalid
from lanternwire_client.documents import Certified, Closure, Holder
from lanternwire_client.phone import Phone, Thread


def test_a_read_ends_at_once_and_a_wait_says_why_no_reply_can_come(demo, monkeypatch):
    network = cli.open_network(Path(demo["genesis"]))
    asyncio.run(asyncio.wait_for(network.refresh(), 120))
    listed = network.newest
    [(mailbox, newsroom)] = listed.newsroom_at.items()
    ended = replace(
        listed,
        newsrooms=[],
        stated_holders=[*listed.holders[:mailbox], Holder.WITHDRAWN],
        closures=[Closure(mailbox, newsroom.name, 0)],
    )

    async def refresh():
        network.held = [Certified(ended, [])]

    async def no_slot():
        pytest.fail("it waits for a mailbox that has ended")

    monkeypatch.setattr(network, "refresh", refresh)
    phone = Phone(network, Thread(mailbox))
    monkeypatch.setattr(phone.slots, "wait", no_slot)
    asyncio.run(phone.fetch(False, lambda _: True))
    with pytest.raises(Invalid, match="has closed"):
        asyncio.run(phone.fetch(True, lambda _: True))
