"""The Python client's command line, on a running network with a real desk."""

import asyncio
import base64
import json
import os
import subprocess
import sys
from argparse import Namespace
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import pytest
from lanternwire_client import cli
from lanternwire_client.codec import VERSION, Invalid, encode
from lanternwire_client.files import ThreadFile
from lanternwire_client.letters import PERIOD_SLOTS
from lanternwire_client.messages import Cell, Found, Stored
from lanternwire_client.phone import Phone, Thread, find_mailbox
from lanternwire_client.slots import Slots

from support import AWKWARD, PROGRAM, dense, until
from terminal import answer, at_desk, found


def load(path: Path) -> Thread:
    with ThreadFile(path) as file:
        return file.load()


def save(path: Path, thread: Thread) -> None:
    path.write_bytes(VERSION + encode(thread))


@pytest.fixture
def client(demo):
    def run(*arguments, text=b"", fails=False):
        command = [sys.executable, "-m", "lanternwire_client", "--genesis", demo["genesis"]]
        command += ["--timeout", "90", *arguments]
        done = subprocess.run(command, input=text, capture_output=True, check=False)
        assert done.returncode == fails, done.stderr.decode()
        return done.stderr.decode() if fails else json.loads(done.stdout)

    return run


@pytest.fixture
def desk(demo):
    def run(*arguments):
        home = f"{demo['folder']}/lanternwire-desk"
        environment = {**os.environ, "LANTERNWIRE_PASSPHRASE": demo["desk_passphrase"]}
        command = [PROGRAM, "desk", "--home", home, "--json", *arguments]
        return json.loads(subprocess.check_output(command, env=environment))

    return run


def test_a_tip_of_several_pieces_reaches_the_desk_and_its_reply_comes_back(
    demo, client, desk, tmp_path
):
    thread, receipt = tmp_path / "thread", tmp_path / "receipt"
    tip, reply = f"From Python: {AWKWARD * 4}", AWKWARD * 2
    assert client("newsrooms") == [demo["newsroom"]]
    sent = client("send", thread, "--to", demo["newsroom"], "--receipt", receipt, text=tip.encode())
    assert sent == {"state": "stored"}
    assert client("verify", receipt)["kind"] == "accepted"
    subprocess.run([PROGRAM, "verify", "--genesis", demo["genesis"], receipt], check=True)

    def listed():
        threads = desk("list")["threads"]
        return [each["id"] for each in threads if each["preview"].startswith("From Python")]

    until(listed)
    [shown] = listed()
    assert [message["text"] for message in desk("read", shown)["messages"]] == [tip]
    desk("reply", shown, reply)
    assert client("read", thread, "--wait") == [reply]

    client("send", thread, "--to", demo["newsroom"], text="One more thing.".encode("utf-8-sig"))
    until(lambda: desk("read", shown)["messages"][-1]["text"] == "One more thing.")
    assert thread.stat().st_mode & 0o077 == 0


def test_no_tag_leaves_twice_though_each_read_is_another_command(
    demo, client, tmp_path, monkeypatch
):
    file, fill, tags = tmp_path / "thread", Phone._fill, list[bytes]()
    client("send", file, "--to", demo["newsroom"], text=b"About the quince")
    for reply in ("Go on", "And then?"):
        answer(demo, "quince", reply)

    async def watched(phone, mailbox, payload):
        tags.append(payload.tag)
        return await fill(phone, mailbox, payload)

    monkeypatch.setattr(Phone, "_fill", watched)
    for _ in range(3):
        network = cli.open_network(Path(demo["genesis"]))
        replies = asyncio.run(cli.read(network, Namespace(thread=file, wait=False, all=False)))
    assert replies == ["Go on", "And then?"] and len(set(tags)) == len(tags) >= 4


def test_a_read_fails_if_the_rest_of_a_reply_does_not_come(demo, client, tmp_path, monkeypatch):
    file, read = tmp_path / "thread", Phone._read
    client("send", file, "--to", demo["newsroom"], text=b"About the medlar")
    answer(demo, "medlar", dense("Go on.", 2100))

    async def one_slip(phone, under, index, *rest):
        return None if index else await read(phone, under, index, *rest)

    monkeypatch.setattr(Phone, "_read", one_slip)
    network = cli.open_network(Path(demo["genesis"]))
    with pytest.raises(Invalid, match="only in part"):
        asyncio.run(cli.read(network, Namespace(thread=file, wait=False, all=False)))
    assert client("read", file, "--wait") == [dense("Go on.", 2100)]


def test_a_read_that_ends_leaves_what_a_send_stored_meanwhile(demo, tmp_path, monkeypatch):
    file = tmp_path / "thread"
    save(file, Thread(0))

    async def fetch(phone, wait, claim):
        save(file, replace(load(file), tips=1))

    monkeypatch.setattr(Phone, "fetch", fetch)
    genesis = tmp_path / "genesis.txt"
    genesis.write_bytes(base64.encodebytes(Path(demo["genesis"]).read_bytes()))
    asyncio.run(cli.read(cli.open_network(genesis), Namespace(thread=file, wait=False, all=False)))
    assert load(file).tips == 1


@pytest.mark.parametrize("moved", ["folder", "folder/thread"])
def test_a_read_leaves_alone_a_conversation_that_has_taken_its_files_path(
    demo, tmp_path, monkeypatch, moved
):
    file, other = tmp_path / "folder/thread", Thread(0)
    file.parent.mkdir()
    save(file, Thread(0))

    async def fetch(phone, wait, claim):
        phone.thread.letters = [bytes([1] * 4)]
        (tmp_path / moved).rename(tmp_path / "aside")
        file.parent.mkdir(exist_ok=True)
        save(file, other)

    monkeypatch.setattr(Phone, "fetch", fetch)
    network = cli.open_network(Path(demo["genesis"]))
    with suppress(FileExistsError):
        asyncio.run(cli.read(network, Namespace(thread=file, wait=False, all=False)))
    assert load(file) == other


def test_a_tip_whose_receipt_cannot_be_written_is_said_to_be_stored(demo, client, tmp_path):
    options = ("--to", demo["newsroom"], "--receipt", tmp_path / "nowhere" / "receipt")
    said = client("send", tmp_path / "thread", *options, text=b"A tip", fails=True)
    assert "the tip is stored" in said and "nowhere" in said


def test_mistakes_are_named(demo, client, tmp_path):
    def refusal(newsroom, text):
        return client("send", tmp_path / "thread", "--to", newsroom, text=text, fails=True)

    assert demo["newsroom"] in refusal("The Nonesuch", b"a tip")
    for encoding in ("utf-16", "utf-16-le"):
        assert "not UTF-8" in refusal(demo["newsroom"], "a tip".encode(encoding))
    for blank in (" \n", "\u200b\n", "\ufe0f"):
        assert "blank" in refusal(demo["newsroom"], blank.encode())
    assert "65537 bytes" in refusal(demo["newsroom"], b"x" * 65537)
    assert "does not hold" in client("verify", demo["genesis"], fails=True)
    assert "not a conversation" in client("read", demo["genesis"], fails=True)


def test_a_reply_stands_ahead_of_a_message_that_crossed_it(demo, client, tmp_path):
    file = tmp_path / "thread"
    client("send", file, "--to", demo["newsroom"], text=b"May I ring about the damson?")
    answer(demo, "damson", "Yes")
    client("send", file, "--to", demo["newsroom"], text=b"May I name you?")
    assert client("read", file, "--wait", "--all") == [1, "Yes", 2]


def test_a_refused_text_is_not_counted_as_a_message(demo, client, tmp_path):
    send = ("send", tmp_path / "thread", "--to", demo["newsroom"])
    assert "bytes long" in client(*send, text=b"x" * 70_000, fails=True)
    assert load(tmp_path / "thread").arranged() == []


def test_a_read_that_ends_leaves_the_reply_that_another_saved_meanwhile(
    demo, client, tmp_path, monkeypatch
):
    file = tmp_path / "thread"
    client("send", file, "--to", demo["newsroom"], text=b"About the sloe")
    answer(demo, "sloe", "Go on")

    async def fetch(phone, wait, claim):
        assert client("read", file, "--wait") == ["Go on"]

    monkeypatch.setattr(Phone, "fetch", fetch)
    network = cli.open_network(Path(demo["genesis"]))
    asyncio.run(cli.read(network, Namespace(thread=file, wait=False, all=False)))
    assert [reply.text for reply in load(file).replies] == ["Go on"]


def test_reads_end_though_a_locked_desks_table_has_no_unspent_date(demo, tmp_path, monkeypatch):
    save(file := tmp_path / "thread", Thread(0))
    network = cli.open_network(Path(demo["genesis"]))
    period, built = PERIOD_SLOTS * network.params.slot_rounds, 10 * network.params.key_rounds
    rounds = iter(range(built, built + 200 * period, period))

    async def wait(slots):
        slots.round = next(rounds)

    async def old_table(phone, mailbox, payload):
        return Found(built=built, random=7, rows=b"")

    async def poll():
        for _ in range(30):
            assert await cli.read(network, Namespace(thread=file, wait=False, all=False)) == []

    monkeypatch.setattr(Slots, "wait", wait)
    monkeypatch.setattr(Phone, "_usable", lambda phone: [0])
    monkeypatch.setattr(Phone, "_fill", old_table)
    asyncio.run(poll())


@pytest.mark.parametrize("is_lost", [True, False])
def test_a_tip_goes_again_after_a_new_card_and_is_shown_once(demo, tmp_path, monkeypatch, is_lost):
    card, fill, word = Phone._card, Phone._fill, "bullace" if is_lost else "greengage"
    network, has_begun = cli.open_network(Path(demo["genesis"])), list[bool]()

    def raised(phone, mailbox):
        real = card(phone, mailbox)
        return real and replace(real, serial=real.serial + len(has_begun))

    async def losing_the_opener(phone, mailbox, payload, again=()):
        if isinstance(payload, Cell) and not has_begun:
            has_begun.append(True)
            if is_lost:
                return Stored()
        return await fill(phone, mailbox, payload, again)

    async def send():
        await network.refresh()
        phone = Phone(network, Thread(find_mailbox(network, demo["newsroom"])))
        for text in (word, f"after{word}"):
            await phone.send(text)

    monkeypatch.setattr(Phone, "_card", raised)
    monkeypatch.setattr(Phone, "_fill", losing_the_opener)
    asyncio.run(send())
    until(lambda: found(demo, f"after{word}"))
    thread = json.loads(at_desk(demo, "read", "--json", found(demo, f"after{word}")[0]["id"]))
    assert [message["text"] for message in thread["messages"]] == [word, f"after{word}"]


def test_a_conversation_does_not_go_on_under_another_root(demo, client, tmp_path):
    send = ("send", file := tmp_path / "thread", "--to", demo["newsroom"])
    client(*send, text=b"About the rowan")
    assert any(load(file).root)
    save(file, replace(load(file), root=bytes([1] * 32)))
    assert "new root key" in client(*send, text=b"For a thief", fails=True)


def test_a_tip_names_no_reply_that_has_not_been_printed(demo, client, tmp_path, monkeypatch):
    send = ("send", file := tmp_path / "thread", "--to", demo["newsroom"])
    client(*send, text=b"About the mirabelle")
    answer(demo, "mirabelle", "May we print your name?")
    fetch, thread = Phone.fetch, found(demo, "mirabelle")[0]["id"]

    async def timing_out(phone, wait, claim):
        await fetch(phone, wait, claim)
        raise TimeoutError

    def state_after(word):
        client(*send, text=word.encode())
        until(lambda: found(demo, word))
        return json.loads(at_desk(demo, "read", "--json", thread))["messages"][1]["state"]

    monkeypatch.setattr(Phone, "fetch", timing_out)
    network = cli.open_network(Path(demo["genesis"]))
    with pytest.raises(TimeoutError):
        asyncio.run(cli.read(network, Namespace(thread=file, wait=True, all=False)))
    assert state_after("whitebeam") == "stored"
    assert client("read", file) == ["May we print your name?"]
    assert state_after("hornbeam") == "seen"


def test_a_wait_ends_for_a_reply_that_a_failed_read_has_saved(demo, client, tmp_path):
    client("send", file := tmp_path / "thread", "--to", demo["newsroom"], text=b"About the rowan")
    answer(demo, "rowan", "Go on")
    command = [sys.executable, "-m", "lanternwire_client", "--genesis", demo["genesis"]]
    with open("/dev/full", "wb") as full:
        failed = subprocess.run([*command, "read", file, "--wait"], stdout=full, check=False)
    assert failed.returncode and load(file).unprinted
    assert client("read", file, "--wait") == ["Go on"]
