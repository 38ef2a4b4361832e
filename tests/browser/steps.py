"""What people do on the pages. SCREENSHOTS names a folder for pictures."""

import os
from collections.abc import Callable

from playwright.sync_api import Page, expect

Visit = Callable[..., Page]


def shoot(page: Page, name: str) -> None:
    if folder := os.environ.get("SCREENSHOTS"):
        page.screenshot(path=f"{folder}/{name}.png")


def press(page: Page, label: str) -> None:
    page.get_by_text(label, exact=True).click()


def sign_in(desk: Page, name: str, passphrase: str) -> None:
    desk.fill("input[name=name]", name)
    desk.fill("input[name=passphrase]", passphrase)
    desk.keyboard.press("Enter")
    expect(desk.locator("#desk")).to_be_visible()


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


def send(phone: Page, demo: dict[str, str], text: str) -> None:
    press(phone, "Write to a newsroom")
    phone.select_option("#newsroom", label=demo["newsroom"])
    phone.fill("#text", text)
    shoot(phone, "write")
    press(phone, "Send")
    expect(phone.locator("article.mine")).to_have_attribute("data-state", "stored at the newsroom")
