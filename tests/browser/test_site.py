"""The package for browsers, on the demo's news site."""

import io
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
from PIL import Image
from playwright.sync_api import BrowserType, Page, expect

from support import AWKWARD, until
from terminal import Demo, at_desk, found

from .site_steps import (
    attach,
    expect_stored,
    frame_of,
    open_screens,
    picture_file,
    press,
    reading,
    screens,
    start,
    type_phrase,
    unlock,
    words,
    write,
)
from .steps import shoot
from .test_round_trip import answer

# A new card has reached every gateway by then.
CARD_SECONDS = 10


@pytest.fixture
def error() -> str:
    return ""


@pytest.fixture
def page(chromium: BrowserType, demo: Demo, tmp_path: Path, error: str) -> Iterator[Page]:
    with reading(chromium, tmp_path / "profile", demo, error) as page:
        yield page


def another_tab(page: Page) -> Page:
    tab = page.context.new_page()
    tab.goto(page.url)
    frame_of(tab)
    return tab


def test_a_tip_with_a_picture_is_answered_while_the_browser_is_closed(
    chromium: BrowserType, demo: Demo, desk: Page, tmp_path: Path
) -> None:
    text = f"From the site: {AWKWARD}"
    with reading(chromium, tmp_path / "profile", demo) as page:
        screen = open_screens(page)
        shoot(page, "site-locked")
        passphrase = start(screen)
        write(screen, demo, text)
        attach(screen, picture_file(tmp_path))
        expect(screen.locator("#picture img")).to_have_js_property("naturalWidth", 320)
        press(screen, "Send")
        expect_stored(screen)

    answer(desk, "From the site", AWKWARD)
    assert desk.locator("article.source .text").text_content() == text
    expect(desk.locator(".picture img")).to_have_js_property("naturalWidth", 320)
    shown = Image.open(io.BytesIO(desk.locator(".picture img").screenshot())).convert("L")
    assert shown.getpixel((20, 20)) == pytest.approx(76, abs=8), "its left is red"

    with reading(chromium, tmp_path / "profile", demo) as page:
        screen = unlock(page, passphrase)
        screen.locator("a.thread").click()
        expect(screen.locator("article.theirs")).to_have_count(1)
        assert screen.locator("article.theirs .text").text_content() == AWKWARD
        shoot(page, "site-reply")


def test_a_confirmed_tip_leaves_at_the_next_visit_without_its_passphrase(
    page: Page, demo: Demo, desk: Page
) -> None:
    passphrase = start(open_screens(page))
    write(screens(page), demo, "Sent with no network")
    settings = page.request.get(frame_of(page).url.replace("frame.html", "settings.json")).json()
    astray = {"gateways": dict.fromkeys(settings["gateways"], demo["news_site"])}
    press(screens(page), "Lock")
    expect(screens(page).locator("#phrase")).to_be_visible()
    page.route("**/settings.json", lambda route: route.fulfill(json=astray))
    page.reload()

    screen = unlock(page, passphrase)
    screen.locator("a.draft").click()
    press(screen, "Send")
    expect(screen.locator("article.mine")).to_have_attribute("data-state", "queued")
    tab = page.context.new_page()
    page.close()
    expect(desk.locator("#threads li", has_text="Sent with no network")).to_have_count(0)
    tab.goto(demo["news_site"])
    expect(desk.locator("#threads li", has_text="Sent with no network")).to_have_count(1)


def test_closing_the_panel_straight_after_send_does_not_hold_the_tip_back(
    chromium: BrowserType, own_demo: Demo, tmp_path: Path
) -> None:
    # So much work that it is not done by the lock.
    at_desk(own_demo, "set", "--work-bits", "21")
    time.sleep(CARD_SECONDS)
    with reading(chromium, tmp_path / "profile", own_demo) as page:
        screen = open_screens(page)
        start(screen)
        write(screen, own_demo, "Sent in a hurry")
        press(screen, "Send")
        page.keyboard.press("Escape")
        expect(screen.locator("#phrase")).to_be_attached()
        until(lambda: found(own_demo, "hurry"))


def test_a_phone_out_of_sight_runs_on_for_a_while_and_then_rests(page: Page) -> None:
    def set_hidden(is_hidden: bool) -> None:
        """A browser without a screen hides no tab."""
        frame_of(page).evaluate(
            """(value) => {
              Object.defineProperty(document, "hidden", { value, configurable: true });
              document.dispatchEvent(new Event("visibilitychange"));
            }""",
            is_hidden,
        )

    page.wait_for_event("request", lambda sent: sent.url.endswith("/submit"))
    times = list[float]()
    page.on("request", lambda _: times.append(time.monotonic()))
    hidden_at = time.monotonic()
    set_hidden(True)
    page.wait_for_timeout(40_000)
    assert 15 < times[-1] - hidden_at < 35
    with page.expect_request("**/submit"):
        set_hidden(False)


def test_tabs_are_one_phone_which_outlasts_the_tab_that_ran_it(page: Page, demo: Demo) -> None:
    frame_of(page)
    second = another_tab(page)
    assert (len(page.workers), len(second.workers)) == (1, 0)
    screen = open_screens(second)
    passphrase = start(screen)
    write(screen, demo, "From the second tab")
    press(screen, "Send")
    expect_stored(screen)
    expect(open_screens(page).locator("a.thread")).to_have_count(0)

    page.close()
    expect(screen.get_by_text("Unlock", exact=True)).to_be_visible()
    type_phrase(screen, passphrase)
    expect(screen.locator("a.thread")).to_have_count(1)


def test_a_tab_takes_the_phone_from_one_that_stands_still(page: Page, demo: Demo) -> None:
    passphrase = start(open_screens(page))
    second = another_tab(page)
    debugger = page.context.new_cdp_session(page)
    debugger.send("Page.setWebLifecycleState", {"state": "frozen"})
    debugger.send("Debugger.enable")
    debugger.send("Debugger.pause")
    second.wait_for_event("worker")
    debugger.send("Debugger.disable")
    debugger.send("Page.setWebLifecycleState", {"state": "active"})
    until(lambda: page.evaluate("true") and not page.workers)
    screen = unlock(second, passphrase)
    write(screen, demo, "After a takeover")
    press(screen, "Send")
    expect_stored(screen)


def test_the_keyboard_opens_and_closes_the_panel_which_locks_and_keeps_a_draft(
    page: Page, demo: Demo
) -> None:
    button, screen = page.get_by_role("button", name="Send us a tip"), screens(page)
    page.keyboard.press("Tab")
    expect(button).to_be_focused()
    page.keyboard.press("Enter")
    expect(screen.locator("#phrase")).to_be_focused()
    passphrase = start(screen)
    expect(screen.get_by_role("heading", level=1)).to_be_focused()
    write(screen, demo, "Half a thought")
    page.keyboard.press("Escape")
    expect(button).to_be_focused()
    expect(screen.locator("#phrase")).to_be_attached()

    unlock(page, passphrase).locator("a.draft").click()
    expect(screen.locator("#text")).to_have_value("Half a thought")
    screen.get_by_label("Close").click()
    expect(page.get_by_role("dialog")).to_be_hidden()


def test_receipts_a_wipe_and_a_restore(page: Page, demo: Demo, desk: Page) -> None:
    screen = open_screens(page)
    passphrase = start(screen)
    write(screen, demo, "Before the wipe")
    press(screen, "Send")
    expect_stored(screen)
    answer(desk, "Before the wipe", "Still here")
    press(screen, "Receipts")
    press(screen, "Fetch the receipts")
    expect(screen.locator("tr.receipt")).to_have_count(5)
    screen.get_by_label("Back").click()
    press(screen, "Restore phrase")
    type_phrase(screen, passphrase)
    phrase = words(screen)
    press(screen, "Lock")
    screen.locator("a[href='./wipe']").click()
    press(screen, "Wipe now")
    expect(screen.get_by_role("status")).to_be_visible()
    type_phrase(screen, passphrase)
    expect(screen.get_by_role("alert")).to_contain_text("opens nothing")

    start(screen)
    press(screen, "Restore a conversation")
    type_phrase(screen, phrase)
    expect(screen.locator("article.theirs .text")).to_have_text("Still here")


def test_a_file_that_is_no_picture_is_refused_in_words(
    page: Page, demo: Demo, tmp_path: Path
) -> None:
    screen = open_screens(page)
    start(screen)
    write(screen, demo, "With a file")
    (tmp_path / "report.png").write_bytes(b"%PDF-1.7")
    attach(screen, tmp_path / "report.png")
    expect(screen.get_by_role("alert")).to_contain_text("is in the PDF format")


def test_the_screens_follow_the_browsers_language_and_warn_of_its_storage(
    chromium: BrowserType, demo: Demo, tmp_path: Path
) -> None:
    with reading(chromium, tmp_path / "profile", demo, locale="ar") as page:
        screen = open_screens(page)
        expect(screen.locator("html")).to_have_attribute("dir", "rtl")
        shoot(page, "site-arabic")
        press(screen, "English")
        press(screen, "Get a new passphrase")
        expect(screen.locator("#site-storage")).to_contain_text("private window")
        shoot(page, "site-passphrase")


@pytest.mark.parametrize("error", ["not a valid genesis"])
def test_a_phone_that_cannot_start_says_so(page: Page) -> None:
    page.route("**/genesis.bin", lambda route: route.fulfill(body="Not found"))
    page.reload()
    page.get_by_role("button", name="Send us a tip").click()
    frame = page.frame_locator("iframe")
    expect(frame.get_by_role("status")).to_contain_text("can't run here")
    frame.get_by_role("button", name="Close").click()
    expect(page.get_by_role("dialog")).to_be_hidden()


@pytest.mark.parametrize("error", ["an origin of its own"])
def test_the_script_refuses_a_page_of_its_own_origin(page: Page) -> None:
    origin = frame_of(page).url.rpartition("/")[0]
    article = (
        '<script>onerror = (why) => (document.title = why)</script><script src="lanternwire.js">'
    )
    page.route(
        "**/article", lambda it: it.fulfill(body=f"{article}</script>", content_type="text/html")
    )
    page.goto(f"{origin}/article")
    assert "an origin of its own" in page.title() and len(page.frames) == 1
