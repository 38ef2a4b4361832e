"""What staff do on the desk's pages."""

from collections.abc import Iterator
from contextlib import contextmanager

import pytest
from playwright.sync_api import Locator, Page, expect

from authenticator import Authenticator
from newsroom import Newsroom

from .steps import sign_in

either_way = pytest.mark.parametrize("scripts", [True, False])


def enter(page: Page, newsroom: Newsroom, name: str | None = None) -> Page:
    sign_in(page, name or newsroom.demo["desk_name"], newsroom.demo["desk_passphrase"])
    return page


@contextmanager
def loading(page: Page) -> Iterator[None]:
    """Waits until what is done inside it has brought a new page, with its scripts."""
    page.evaluate("document.querySelector('#desk').dataset.old = ''")
    yield
    expect(page.locator("#desk:not([data-old]), #login")).to_be_attached()
    page.wait_for_load_state()


def click(page: Page, selector: str) -> None:
    with loading(page):
        page.click(selector)
    # Or the next click could count as the second of a double one.
    page.mouse.move(0, 0)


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


def double_click(page: Page, selector: str) -> None:
    """The second click comes when the first has brought a new page."""
    page.hover(selector)
    with loading(page):
        page.mouse.down()
        page.mouse.up()
    page.mouse.down(click_count=2)
    page.mouse.up(click_count=2)
    page.mouse.move(0, 0)
    await_turns(page)


def await_turns(page: Page) -> None:
    expect(page.locator("body[aria-busy]")).to_have_count(0)


def second_tab(page: Page) -> Page:
    tab = page.context.new_page()
    tab.goto(page.url)
    return tab


def delay(page: Page, ms: int) -> None:
    """Makes each of the page's requests take that much longer."""
    link = page.context.new_cdp_session(page)
    link.send("Network.enable")
    speed = {"offline": False, "downloadThroughput": -1, "uploadThroughput": -1}
    link.send("Network.emulateNetworkConditions", {**speed, "latency": ms})


def sign_in_with(page: Page, newsroom: Newsroom, name: str, code: str) -> None:
    page.fill("[name=name]", name)
    page.fill("[name=passphrase]", newsroom.demo["desk_passphrase"])
    page.fill("[name=code]", code)
    with page.expect_navigation():
        page.click("#login button")


def set_up_factor(page: Page, newsroom: Newsroom) -> tuple[Authenticator, list[str]]:
    page.fill("#factor [name=current]", newsroom.demo["desk_passphrase"])
    page.click("#begin")
    app = Authenticator(page.inner_text("#secret"))
    assert page.is_visible("#qr svg")
    page.fill("#code", app.code())
    page.press("#code", "Enter")
    spares = page.inner_text("#recovery").split()
    page.click("#done")
    expect(page.locator("#access")).to_contain_text("On.")
    return app, spares
