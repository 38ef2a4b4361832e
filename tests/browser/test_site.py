"""The package for browsers, on the demo's news site."""

from pathlib import Path

from PIL import Image, ImageDraw
from playwright.sync_api import BrowserType, Page, expect

from support import AWKWARD
from terminal import Demo

from .site_steps import expect_stored, open_screens, press, reading, start, unlock, write
from .steps import shoot
from .test_round_trip import answer


def test_a_tip_with_a_picture_is_answered_while_the_browser_is_closed(
    chromium: BrowserType, demo: Demo, desk: Page, tmp_path: Path
) -> None:
    picture = Image.new("RGB", (320, 200), "white")
    ImageDraw.Draw(picture).rectangle((0, 0, 160, 200), "red")
    picture.save(tmp_path / "ledger.png")
    text = f"From the site: {AWKWARD}"

    with reading(chromium, tmp_path / "profile", demo) as page:
        shoot(page, "site")
        screen = open_screens(page)
        shoot(page, "site-locked")
        passphrase = start(screen)
        write(screen, demo, text)
        press(screen, "Add a picture")
        screen.locator("#file").set_input_files(tmp_path / "ledger.png")
        press(screen, "Show what would be sent")
        expect(screen.locator("#picture img")).to_have_js_property("naturalWidth", 320)
        shoot(page, "site-writing")
        press(screen, "Send")
        expect_stored(screen)

    answer(desk, "From the site", AWKWARD)
    assert desk.locator("article.source .text").text_content() == text

    with reading(chromium, tmp_path / "profile", demo) as page:
        screen = unlock(page, passphrase)
        screen.locator("a.thread").click()
        expect(screen.locator("article.theirs")).to_have_count(1)
        assert screen.locator("article.theirs .text").text_content() == AWKWARD
        shoot(page, "site-reply")
