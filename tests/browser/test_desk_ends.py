"""A reply and a root key that come to their end, on a network that keeps mail for seconds."""

import subprocess
from collections.abc import Iterator
from contextlib import closing, contextmanager

import pytest
from playwright.sync_api import Page, expect

from founders import DESK, GENESIS, Coalition
from support import PROGRAM

from .desk_steps import click, rows
from .steps import Visit, sign_in

ROUNDS = {"round_ms": 500, "epoch_rounds": 12, "lead_rounds": 4, "slot_rounds": 1, "lanes": 1}


@pytest.fixture(scope="module")
def it(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Coalition]:
    with closing(Coalition(tmp_path_factory.mktemp("coalition"), ["seat0", "seat1"])) as it:
        it.found("Brief", {**ROUNDS, "list_rounds": 60, "keep_rounds": 60})
        for number in range(5):
            it.run(it.invite(f"relay{number}"))
            it.start(f"relay{number}")
        it.admit("Post", sponsors=2)
        open_newsroom(it, "Post")
        it.await_shown("Cascades: 1")
        yield it


def open_newsroom(it: Coalition, folder: str) -> None:
    for number in (1, 2, 3):
        it.start(f"{folder}/mailbox-{number}")
    key = f"--key {folder}/root.key"
    it.run(f"desk --home {folder}-desk --name editor init {GENESIS} {key} --work-bits 0")


@contextmanager
def desk_of(it: Coalition, folder: str, visit: Visit) -> Iterator[Page]:
    home = it.folder / f"{folder}-desk"
    command = [PROGRAM, "desk", "--home", str(home), "serve", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout is not None
        try:
            page = visit(process.stdout.readline().strip())
            sign_in(page, "editor", DESK)
            yield page
        finally:
            process.terminate()


def test_an_open_thread_shows_that_its_reply_has_expired(it: Coalition, visit: Visit) -> None:
    with desk_of(it, "Post", visit) as desk:
        expect(desk.locator("#health")).to_contain_text("The line is open")
        it.new_phone("source")
        it.tip("source", "Ledgers")
        click(desk, "#threads li a")
        desk.fill("#reply-text", "Which year?")
        click(desk, "#send")
        badge = desk.locator("article.newsroom .badge")
        expect(badge).to_have_text("waiting for the source")
        expect(badge).to_have_text("expired, and perhaps never received", timeout=180_000)
        assert desk.inner_text("article.newsroom .text") == "Which year?"


def test_the_desk_of_a_replaced_root_key_sends_its_successor_no_test_tip(
    it: Coalition, visit: Visit
) -> None:
    replicas = " ".join(f"--replica {it.address()}" for _ in range(3))
    with desk_of(it, "Post", visit) as old:
        expect(old.locator("#health")).to_contain_text("The line is open")
        it.step(f"newsroom {GENESIS} --name Post --replace-root --out Anew {replicas}")
        it.endorse("Anew/newsroom.petition", 2)
        it.submit("Anew/newsroom.petition")
        open_newsroom(it, "Anew")
        with desk_of(it, "Anew", visit) as new:
            expect(old.locator("#warnings")).to_contain_text("has replaced the newsroom's root")
            expect(new.locator("#health")).to_contain_text("The line is open")
            # A missing test tip is sent again after 30 rounds, and takes up to 10 to come.
            new.wait_for_timeout(40 * ROUNDS["round_ms"])
            new.reload()
            assert rows(new).count() == 0
