"""What staff do on the desk's pages."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from playwright.sync_api import Locator, Page, expect

from newsroom import Newsroom

from .steps import sign_in

either_way = pytest.mark.parametrize("scripts", [True, False])


def enter(page: Page, newsroom: Newsroom, name: str | None = None) -> Page:
    sign_in(page, name or newsroom.demo["desk_name"], newsroom.demo["desk_passphrase"])
    return page


@contextmanager
def loading(page: Page) -> Iterator[None]:
    """Waits until what is done inside it has brought a new page, with its scripts."""
    with page.expect_event("load"):
        yield


def click(page: Page, selector: str) -> None:
    with loading(page):
        page.click(selector)


def key(page: Page, name: str) -> None:
    with loading(page):
        page.keyboard.press(name)


def search(page: Page, words: str) -> None:
    page.fill("#words", words)
    key(page, "Enter")


def rows(page: Page) -> Locator:
    return page.locator("#threads li")


def open_thread(page: Page, word: str) -> Page:
    search(page, word)
    expect(rows(page)).to_have_count(1)
    click(page, "#threads li a")
    return page


def second_tab(page: Page) -> Page:
    tab = page.context.new_page()
    tab.goto(page.url)
    return tab
