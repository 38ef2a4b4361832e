"""The generated Python bindings, on a running network."""

import io
import json
import re
import socket
import subprocess
from pathlib import Path

import pytest
from lanternwire import Connection, Draft, Picture, Progress, Source, SourceError, new_passphrase
from PIL import Image

from proxies import proxy
from support import AWKWARD, PROGRAM, ROOT, dense, frozen, until
from terminal import answer, at_desk, found


def start(demo, folder):
    source = Source.open(str(folder), Path(demo["genesis"]).read_bytes())
    until(lambda: source.status().ready and source.newsrooms()[0].open)
    return source


def state(source):
    return source.threads()[0].messages[0].state


def test_a_tip_is_stored_with_five_receipts_and_outlasts_a_restart(demo, tmp_path):
    source, passphrase = start(demo, tmp_path), new_passphrase()
    source.create(passphrase)
    thread = source.send(source.newsrooms()[0].id, AWKWARD)
    until(lambda: state(source) == Progress.STORED)
    trace = source.trace(thread)
    assert trace.delivered
    assert [receipt.hop for receipt in trace.receipts] == [1, 2, 3, 4, 5]

    del source
    source = start(demo, tmp_path)
    with pytest.raises(SourceError.Locked):
        source.threads()
    source.unlock("  " + passphrase.upper().replace(" ", "-"))
    assert source.threads()[0].messages[0].text == AWKWARD
    assert state(source) == Progress.STORED


def test_a_locked_phone_finishes_sending(demo, tmp_path):
    source, passphrase = start(demo, tmp_path), new_passphrase()
    source.on_screen()
    source.create(passphrase)
    source.send(source.newsrooms()[0].id, dense("three pieces", 1300))
    source.lock()
    answered = source.status().answered
    # Each of its three pieces takes a slot with probability one half.
    until(lambda: source.status().answered >= answered + 40)
    source.unlock(passphrase)
    assert state(source) == Progress.STORED


def test_a_text_that_is_too_long_is_refused_and_leaves_nothing(demo, tmp_path):
    source = start(demo, tmp_path)
    source.create(new_passphrase())
    with pytest.raises(SourceError.Refused, match="65537 bytes"):
        source.send(source.newsrooms()[0].id, "x" * 65537)
    assert source.threads() == []


def test_a_full_vault_refuses_a_tip_until_one_is_deleted(demo, tmp_path):
    source = start(demo, tmp_path)
    source.create(new_passphrase())
    newsroom, longest = source.newsrooms()[0].id, "x" * 65536
    first = source.send(newsroom, longest)
    with pytest.raises(SourceError.Full):
        source.send(newsroom, longest)
    source.delete(first)
    source.send(newsroom, longest)
    source.save()


def test_a_reply_arrives_in_a_vault_that_takes_no_more_writing(demo, tmp_path):
    source = start(demo, tmp_path)
    source.create(new_passphrase())
    thread = source.send(source.newsrooms()[0].id, "About the overbrimming granary")
    until(lambda: state(source) == Progress.STORED)
    for length in (30_000, 2_000, 200):
        filler = Draft(id=0, thread=None, newsroom=None, text="x" * length)
        while not source.status().unsaved_drafts:
            last = source.keep_draft(filler, None)
        source.keep_draft(Draft(id=0, thread=None, newsroom=None, text=""), last)
    with pytest.raises(SourceError.Full):
        source.reply(thread, "y" * 1000)

    reply = dense("A long reply", 7400)
    answer(demo, "overbrimming", reply)
    until(lambda: source.check_now() or source.threads()[0].long_reply)
    assert not source.threads()[0].unseen
    source.fetch_long_reply(thread)
    until(lambda: source.threads()[0].unseen)
    assert source.threads()[0].messages[1].text == reply


def test_pictures_arrive_with_or_without_a_text_and_the_vault_holds_two_of_the_largest(
    demo, tmp_path
):
    def noise(side):
        Image.effect_noise((side, side), 90).save(file := io.BytesIO(), "PNG")
        return Picture.prepare(file.getvalue())

    with pytest.raises(SourceError.BadPicture, match="not a picture"):
        Picture.prepare(b"some text")
    source, passphrase, small = start(demo, tmp_path), new_passphrase(), noise(40)
    source.create(passphrase)
    thread = source.send_picture(source.newsrooms()[0].id, "", small)
    source.reply_picture(thread, AWKWARD, small)
    code = source.hand_over(thread).code
    source.lock()
    until(lambda: [one["messages"] for one in found(demo, code)] == [2])
    read = json.loads(at_desk(demo, "read", "--json", found(demo, code)[0]["id"]))["messages"]
    assert [(one["text"], one["picture"]["size"]) for one in read] == [
        ("", [40, 40]),
        (AWKWARD, [40, 40]),
    ]

    source.unlock(passphrase)
    assert [one.has_picture for one in source.threads()[0].messages] == [True, True]
    largest = noise(900)
    assert 50 << 10 < len(largest.jpeg()) <= 60 << 10
    with pytest.raises(SourceError.Full):
        for _ in range(4):
            source.reply_picture(thread, "", largest)
    assert len(source.threads()[0].messages) >= 4
    source.wipe()


def test_the_library_has_no_web_server():
    tree = "cargo tree --locked --package lanternwire-source --features bindings --edges normal"
    command = [*tree.split(), "--prefix", "none", "--format", "{p} {f}"]
    crates = subprocess.check_output(command, cwd=ROOT, text=True)
    hyper = [line for line in crates.splitlines() if line.startswith("hyper ")]
    assert hyper and not any("server" in line for line in hyper)
    names = {line.split()[0] for line in crates.splitlines()}
    assert "mio" in names and not names & {"axum", "rustls-acme", "lanternwire-web"}


def test_an_app_gives_a_proxy_and_the_phone_stops_when_that_does(demo, tmp_path):
    genesis = Path(demo["genesis"]).read_bytes()
    with pytest.raises(SourceError.Proxy, match="HOST:PORT"):
        Source.open_through(str(tmp_path), genesis, "")
    with proxy() as server:
        source = Source.open_through(str(tmp_path), genesis, server.url("socks5h"))
        until(lambda: source.status().answered >= 2)
    until(lambda: source.status().connection == Connection.NO_PROXY)


def test_the_guides_sample_runs_on_a_first_start_with_no_network(own_demo, tmp_path, capsys):
    guide = (ROOT / "docs/guides/apps.md").read_text()
    [sample] = re.findall(r"```python\n(.*?)```", guide, re.DOTALL)
    ports = [socket.create_server(("127.0.0.1", 0)) for _ in range(3)]
    one, two, public = (port.getsockname()[1] for port in ports)
    places = f"--authority 127.0.0.1:{one} --witness 127.0.0.1:{two} --public-port {public}"
    steps = ["begin c --name Lone", f"join c --keys k --name Post {places}"]
    for step in [*steps, "deal c --keys k", "sign c --keys k", "finish c --keys k --out o"]:
        subprocess.run([PROGRAM, "coalition", *step.split()], cwd=tmp_path, check=True)
    # A founding ceremony's genesis lists no newsroom.
    founded = next(tmp_path.rglob("genesis.bin"))
    for name, genesis in (("draft", founded), ("QUEUED", Path(own_demo["genesis"]))):
        given = {"folder": str(tmp_path / name), "genesis_bytes": genesis.read_bytes()}
        with frozen(own_demo, "relay-*") as relays:
            assert relays
            exec(sample, given)  # noqa: S102
        assert name in capsys.readouterr().out


def test_a_tip_goes_to_a_listed_reporter_or_nowhere(demo, tmp_path):
    at_desk(demo, "recipient", "add", "Ada", "--about", "Courts", "--staff", demo["desk_name"])
    source = start(demo, tmp_path)
    until(lambda: source.newsrooms()[0].recipients)
    source.create(new_passphrase())
    newsroom = source.newsrooms()[0]
    with pytest.raises(SourceError.UnknownRecipient):
        source.send_to(newsroom.id, "Bo", "For Bo")
    source.send_to(newsroom.id, newsroom.recipients[0].name, "For the reporter alone")
    assert [one.recipient for one in source.threads()] == ["Ada"]
    until(lambda: [one["written_to"] for one in found(demo, "reporter alone")] == ["Ada"])
