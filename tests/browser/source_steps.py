"""What a source does on a phone of its own."""

from pathlib import Path

from playwright.sync_api import Page, expect

from terminal import Demo, Phone

from .steps import press, type_phrase, write

SMALL = {"width": 390, "height": 600}


def unlock(page: Page, owner: Phone) -> Page:
    expect(page.get_by_text("Unlock", exact=True)).to_be_visible()
    type_phrase(page, owner.passphrase)
    expect(page.get_by_text("Write to a newsroom")).to_be_visible()
    page.wait_for_load_state()
    return page


def address(page: Page, screen: str = "") -> str:
    return f"{page.url.rpartition('/')[0]}/{screen}"


def second_tab(page: Page, screen: str = "") -> Page:
    tab = page.context.new_page()
    tab.goto(address(page, screen))
    return tab


def begin_conversation(page: Page, demo: Demo, text: str) -> None:
    write(page, demo, text)
    press(page, "Send")
    expect(page.locator("article.mine")).to_have_count(1)
    page.wait_for_load_state()


def expect_draft(page: Page, text: str) -> None:
    page.click("a.draft")
    expect(page.locator("#text")).to_have_value(text)
    page.wait_for_load_state()


def choose(page: Page, file: Path) -> None:
    page.set_input_files("#file", file)
    press(page, "Show what would be sent")


def attach(page: Page, file: Path) -> None:
    press(page, "Add a picture")
    choose(page, file)
    expect(page.locator("#picture img")).to_be_visible()
