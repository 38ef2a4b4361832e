"""What people do on the pages. SCREENSHOTS names a folder for pictures."""

import os
import shutil
from collections.abc import Callable

from playwright.sync_api import Browser, BrowserType, Page, expect

from support import until

Visit = Callable[..., Page]


def launch(chromium: BrowserType) -> Browser:
    return chromium.launch(executable_path=shutil.which("chromium"))


def close(page: Page) -> None:
    """Ends its whole browser. Closing a tab or a profile while it navigates can hang for good."""
    assert page.context.browser is not None
    page.context.browser.close()


def shoot(page: Page, name: str) -> None:
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=f"{folder}/{name}.png")


def press(page: Page, label: str) -> None:
    """Once its page has its scripts."""
    page.get_by_text(label, exact=True).wait_for()
    page.wait_for_load_state()
    page.get_by_text(label, exact=True).click()


def sign_in(desk: Page, name: str, passphrase: str) -> None:
    desk.fill("input[name=name]", name)
    desk.fill("input[name=passphrase]", passphrase)
    desk.keyboard.press("Enter")
    expect(desk.locator("#desk")).to_be_visible()
    desk.wait_for_load_state()


def type_phrase(phone: Page, phrase: str) -> None:
    phone.fill("#phrase", phrase)
    phone.locator("form:has(#phrase) button").click()


def words(phone: Page) -> str:
    expect(phone.locator(".words")).to_be_visible()
    return " ".join(phone.locator(".words li").all_text_contents())


def start(phone: Page) -> str:
    """Makes a vault, and returns its passphrase."""
    press(phone, "Get a new passphrase")
    passphrase = words(phone)
    shoot(phone, "passphrase")
    type_phrase(phone, passphrase.title())
    expect(phone.get_by_text("You haven't written to anyone yet.")).to_be_visible()
    return passphrase


def settle(page: Page) -> None:
    """Waits until the program has what was typed."""
    page.evaluate("session.save()")


def write(phone: Page, demo: dict[str, str], text: str) -> None:
    """A phone that has only just started may not have the newsroom's key yet.

    A page without scripts learns of it only by a reload.
    """

    def is_open() -> bool:
        expect(phone.locator("#text")).to_be_visible()
        if demo["newsroom"] in phone.locator("#newsroom option").all_text_contents():
            return True
        if phone.locator("noscript.keeping button").count():
            phone.reload()
        return False

    press(phone, "Write to a newsroom")
    until(is_open)
    phone.wait_for_load_state()
    phone.select_option("#newsroom", label=demo["newsroom"])
    phone.fill("#text", text)


def send(phone: Page, demo: dict[str, str], text: str) -> None:
    write(phone, demo, text)
    shoot(phone, "write")
    press(phone, "Send")
    expect(phone.locator("article.mine")).to_have_attribute("data-state", "stored at the newsroom")
    phone.wait_for_load_state()
