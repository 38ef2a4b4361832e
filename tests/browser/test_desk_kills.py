"""Whatever a desk's page has confirmed is on disk: the desk is killed the moment that it says so.

The mailbox is frozen throughout, so that nothing comes back from there.
"""

import signal
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import pytest
from playwright.sync_api import Page, expect

from newsroom import COLLEAGUE, Newsroom

from .desk_steps import click, enter
from .steps import Visit, close, sign_in

NEW = "five words that are new"


class Ordeal:
    """One thread, at a desk that is started afresh for each action."""

    def __init__(self, newsroom: Newsroom, visit: Visit) -> None:
        self.newsroom, self.visit = newsroom, visit
        [self.id] = newsroom.find(newsroom.tips(1))

    @contextmanager
    def life(self, path: str | None = None) -> Iterator[Page]:
        with self.newsroom.serving(end=signal.SIGKILL) as url:
            page = enter(self.visit(url), self.newsroom)
            page.goto(url + (f"?thread={self.id}" if path is None else path))
            yield page
        close(page)

    def press(self, *buttons: str) -> None:
        with self.life() as page:
            for button in buttons:
                click(page, button)

    def ask(self, *command: str) -> Any:
        return self.newsroom.run("--timeout", "0", *command)

    def thread(self) -> Any:
        [thread] = self.ask("export", self.id)
        return thread

    def is_in(self, folder: str) -> bool:
        return self.id in [one["id"] for one in self.ask("list", "--folder", folder)["threads"]]


@pytest.fixture
def desk(newsroom: Newsroom, visit: Visit) -> Iterator[Ordeal]:
    ordeal = Ordeal(newsroom, visit)
    with newsroom.outage():
        yield ordeal


def test_reading_sorting_writing_and_deleting_outlast_a_kill(desk: Ordeal) -> None:
    desk.press()
    assert not desk.is_in("unread")
    desk.press("#unread")
    assert desk.is_in("unread")
    for button, mark in [("#star", "starred"), ("#mute", "muted"), ("#hold", "held")]:
        desk.press(button)
        assert desk.thread()[mark]
    desk.press("#hold")
    assert not desk.thread()["held"]
    with desk.life() as page:
        page.click("#assign")
        click(page, "#reader [value='assign editor']")
    assert desk.thread()["assignee"] == "editor"

    with desk.life() as page, page.expect_response("**/draft"):
        page.fill("#reply-text", "Go on")
    with desk.life() as page:
        assert page.input_value("#reply-text") == "Go on"
        click(page, "#send")
    assert desk.thread()["messages"][1]["text"] == "Go on"
    with desk.life() as page:
        assert page.input_value("#reply-text") == ""
        page.fill("#notes-text", "Ask the clerk")
        click(page, "#save")
    assert desk.thread()["notes"] == "Ask the clerk"

    desk.press("#delete", "#question button", "#undo")
    assert desk.is_in("all")
    desk.press("#delete", "#question button")
    assert desk.is_in("deleted")
    desk.press("#undelete")
    assert desk.is_in("all")
    with desk.life() as page:
        click(page, "#delete")
        page.check("[name=erase]")
        click(page, "#question button")
    assert not desk.is_in("all") and not desk.is_in("deleted")


def test_settings_and_staff_outlast_a_kill(desk: Ordeal, newsroom: Newsroom) -> None:
    current = newsroom.demo["desk_passphrase"]

    def send(form: str, first: Callable[[Page], object] = id, **fields: str) -> Any:
        with desk.life("settings") as page:
            first(page)
            for name, value in fields.items():
                page.fill(f"{form} [name={name}]", value)
            # A colleague's form also saves their rights, and removing them comes last.
            click(page, f"{form} button >> nth=-1")
            expect(page.locator("#flash.good")).to_be_attached()
        return desk.ask("status")

    status = send("form:has(#rules)", retention_days="45", work_bits="3")
    assert (status["retention_days"], status["work_bits"]) == (45, 3)
    with desk.life("settings") as page, page.expect_download():
        page.fill("#backup [name=current]", current)
        page.click("#backup button")
    assert desk.ask("status")["backed_up"] == status["today"] != status["backed_up"]
    status = send("#add", name="Noor", passphrase=NEW, again=NEW, current=current)
    assert ["Noor", False] in status["staff"]
    unfold = f'summary:has-text("{COLLEAGUE}")'
    status = send("details[open]", lambda page: page.click(unfold), current=current)
    assert [name for name, _ in status["staff"]] == ["editor", "Noor"]

    with newsroom.serving(end=signal.SIGKILL) as url:
        page = desk.visit(url)
        sign_in(page, "Noor", NEW)
        click(page, "#to-settings")
        for name, value in [("current", NEW), ("passphrase", current), ("again", current)]:
            page.fill(f"#renew [name={name}]", value)
        click(page, "#renew button")
    assert not desk.ask("status", "--name", "Noor")["admin"]


def test_a_rotation_outlasts_a_kill(newsroom: Newsroom, visit: Visit) -> None:
    desk, before = Ordeal(newsroom, visit), newsroom.run("status")["reading_key"]
    with newsroom.outage(), desk.life("settings") as page:
        click(page, "#rotate")
        expect(page.locator("#flash.good")).to_be_attached()
    assert newsroom.run("status")["reading_key"] == before + 1
