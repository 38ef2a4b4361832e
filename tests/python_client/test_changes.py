"""The Python client, when the newsroom changes desks or loses a tip that it had stored."""

import asyncio
import io
import json
import os
import subprocess
import sys
from argparse import Namespace
from pathlib import Path

import pytest
from lanternwire_client import cli
from lanternwire_client.codec import Invalid
from lanternwire_client.messages import Cell, Stored
from lanternwire_client.phone import Phone

from support import PROGRAM, until
from terminal import answer, at_desk, found


def run(demo, command, **arguments):
    network = cli.open_network(Path(demo["genesis"]))
    return asyncio.run(asyncio.wait_for(command(network, Namespace(**arguments)), 120))


def send(demo, file, text, monkeypatch):
    monkeypatch.setattr(sys, "stdin", io.TextIOWrapper(io.BytesIO(text.encode())))
    run(demo, cli.send, thread=file, to=demo["newsroom"], receipt=None)


def read(demo, file, wait=False):
    return run(demo, cli.read, thread=file, wait=wait, all=False)


def other_desks(demo, folder):
    """Gives what runs a command at the desk of that name."""

    def desk(name, *arguments):
        command = [PROGRAM, "desk", "--home", folder / name, "--name", demo["desk_name"]]
        environment = {**os.environ, "LANTERNWIRE_PASSPHRASE": demo["desk_passphrase"]}
        subprocess.run([*command, *arguments], env=environment, check=True, capture_output=True)

    return desk


def card_serials(demo, monkeypatch):
    """Gives what has the client fetch the newest card, and returns its serial."""

    def serial():
        asyncio.run(network.refresh(keys=True))
        return max(card.body.serial for card in network.ring.cards.values())

    network = cli.open_network(Path(demo["genesis"]))
    monkeypatch.setattr(cli, "open_network", lambda _: network)
    return serial


def lose_the_next_opener(monkeypatch):
    fill, lost = Phone._fill, list[Cell]()

    async def losing_the_opener(phone, mailbox, payload, again=()):
        if isinstance(payload, Cell) and not lost:
            lost.append(payload)
            return Stored()
        return await fill(phone, mailbox, payload, again)

    monkeypatch.setattr(Phone, "_fill", losing_the_opener)


def test_a_tip_whose_loss_is_told_after_its_send_goes_again_until_it_is_read(
    own_demo, tmp_path, monkeypatch
):
    demo, file = own_demo, tmp_path / "thread"
    lose_the_next_opener(monkeypatch)
    send(demo, file, "damson", monkeypatch)
    at_desk(demo, "rotate")
    until(lambda: read(demo, file) or found(demo, "damson"))
    thread = json.loads(at_desk(demo, "read", "--json", found(demo, "damson")[0]["id"]))
    assert [message["text"] for message in thread["messages"]] == ["damson"]
    answer(demo, "damson", "Go on")
    assert read(demo, file, wait=True) == ["Go on"] and b"damson" not in file.read_bytes()


def test_no_read_ends_well_without_the_first_desks_reply_after_two_take_overs(
    own_demo, tmp_path, monkeypatch
):
    demo, file, fill = own_demo, tmp_path / "thread", Phone._fill
    desk, serial = other_desks(demo, tmp_path), card_serials(demo, monkeypatch)

    async def missing_the_first_table(phone, mailbox, payload, again=()):
        said = await fill(phone, mailbox, payload, again)
        return said and (Stored() if payload.tag[15] & 1 else said)

    at_desk(demo, "backup", str(tmp_path / "backup"))
    at_desk(demo, "rotate", "--cut-off-backups")
    until(serial)
    send(demo, file, "sloe", monkeypatch)
    answer(demo, "sloe", "Go on")
    for name in ("second", "third"):
        desk(name, "restore", tmp_path / "backup")
    desk("second", "take-over")
    desk("second", "rotate", "--cut-off-backups")
    desk("third", "take-over")
    until(lambda: serial() >> 16 == 2)
    monkeypatch.setattr(Phone, "_fill", missing_the_first_table)
    with pytest.raises(Invalid, match="has changed desks"):
        read(demo, file)
    desk("third", "list")
    assert read(demo, file, wait=True) == ["Go on"]


def test_an_unread_tip_goes_again_for_a_new_generation_whose_replies_come(
    own_demo, tmp_path, monkeypatch
):
    demo, file = own_demo, tmp_path / "thread"
    lose_the_next_opener(monkeypatch)
    send(demo, file, "sloe", monkeypatch)
    monkeypatch.setattr("lanternwire_client.phone.RESENDS", 0)
    at_desk(demo, "take-over", "--key", str(Path(demo["folder"]) / "root.key"))
    until(lambda: read(demo, file) or found(demo, "sloe"))
    answer(demo, "sloe", "Go on")
    assert read(demo, file, wait=True) == ["Go on"]


def test_a_card_with_reporters_is_read_and_takes_a_tip_for_the_whole_newsroom(
    demo, tmp_path, monkeypatch
):
    at_desk(demo, "set", "--hand-over", "By post")
    at_desk(demo, "recipient", "add", "Adá", "--about", "Courts", "--staff", demo["desk_name"])
    network = cli.open_network(Path(demo["genesis"]))

    def listed():
        asyncio.run(network.refresh(keys=True))
        cards = [card.body for card in network.ring.cards.values()]
        return [(card.hand_over, one.name) for card in cards for one in card.recipients]

    until(lambda: listed() == [("By post", "Adá")])
    send(demo, tmp_path / "thread", "medlar", monkeypatch)
    until(lambda: [one["restricted"] for one in found(demo, "medlar")] == [False])
