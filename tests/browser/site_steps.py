"""A browser with a profile on disk, on the demo's news site."""

import re
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from PIL import Image
from playwright.sync_api import BrowserType, Error, Frame, FrameLocator, Page, expect

from terminal import Demo

PHONE = {"width": 390, "height": 780}


@contextmanager
def reading(
    chromium: BrowserType, profile: Path, demo: Demo, error: str = "", **options: Any
) -> Iterator[Page]:
    """The front page. The whole browser is closed afterwards, and any other error fails the test."""
    assert demo["news_site"], "run bindings/build-web first"
    errors = list[Error]()
    program, options = shutil.which("chromium"), {"viewport": PHONE, **options}
    with chromium.launch_persistent_context(profile, executable_path=program, **options) as browser:
        browser.set_default_timeout(60_000)
        browser.on("weberror", lambda event: errors.append(event.error))
        browser.on("console", lambda message: print(message.text))
        browser.pages[0].goto(demo["news_site"])
        yield browser.pages[0]
    assert [one for one in errors if not error or error not in one.message] == []


def frame_of(page: Page) -> Frame:
    screens(page).locator("main").wait_for(state="attached")
    return page.main_frame.child_frames[0]


def screens(page: Page) -> FrameLocator:
    return page.frame_locator("iframe").frame_locator("iframe")


def open_screens(page: Page) -> FrameLocator:
    page.get_by_role("button", name="Send us a tip").click()
    expect(screens(page).locator("#phrase")).to_be_focused()
    return screens(page)


def press(screen: FrameLocator, label: str) -> None:
    screen.get_by_text(label, exact=True).click()


def type_phrase(screen: FrameLocator, phrase: str) -> None:
    screen.locator("#phrase").fill(phrase)
    screen.locator("form:has(#phrase) button").click()


def words(screen: FrameLocator) -> str:
    expect(screen.locator(".words")).to_be_visible()
    return " ".join(screen.locator(".words li").all_text_contents())


def start(screen: FrameLocator) -> str:
    """Makes a vault, and returns its passphrase."""
    press(screen, "Get a new passphrase")
    passphrase = words(screen)
    type_phrase(screen, passphrase)
    expect(screen.get_by_text("You haven't written to anyone yet.")).to_be_visible()
    return passphrase


def unlock(page: Page, passphrase: str) -> FrameLocator:
    screen = open_screens(page)
    type_phrase(screen, passphrase)
    expect(screen.get_by_text("Write to a newsroom")).to_be_visible()
    return screen


def write(screen: FrameLocator, demo: Demo, text: str) -> None:
    press(screen, "Write to a newsroom")
    screen.locator("#newsroom").select_option(label=demo["newsroom"])
    screen.locator("#text").fill(text)


def attach(screen: FrameLocator, file: Path) -> None:
    press(screen, "Add a picture")
    screen.locator("#file").set_input_files(file)
    press(screen, "Show what would be sent")


def expect_stored(screen: FrameLocator, seconds: int = 60) -> None:
    expect(screen.locator("article.mine").last).to_have_attribute(
        "data-state", re.compile("stored|read"), timeout=seconds * 1000
    )


def picture_file(folder: Path) -> Path:
    """Red on the left, and white on the right."""
    picture = Image.new("RGB", (320, 200), "white")
    picture.paste("red", (0, 0, 160, 200))
    picture.save(folder / "ledger.png")
    return folder / "ledger.png"


def stored_blocks(frame: Frame) -> dict[str, int]:
    """The length of each of the phone's files."""
    lengths: dict[str, int] = frame.evaluate(
        """async () => {
          const got = (it) => new Promise((then) => (it.onsuccess = () => then(it.result)));
          const database = await got(indexedDB.open("lanternwire"));
          const blocks = await got(database.transaction("blocks").objectStore("blocks").getAll());
          const lengths = {};
          for (const { file, bytes } of blocks) lengths[file] = (lengths[file] ?? 0) + bytes.length;
          return lengths;
        }"""
    )
    return lengths
