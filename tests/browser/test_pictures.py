"""A picture from the source's page to the desk's, and the way for larger files."""

import zipfile
from pathlib import Path

import pytest
from PIL import Image
from playwright.sync_api import Locator, Page, expect

from photos import check_is_the_page, memo, photograph, scene
from support import until
from terminal import Demo, Phone, found

from .source_steps import address, attach, begin_conversation, choose, second_tab, unlock
from .steps import press, settle, shoot, write
from .timing import slow_answers


@pytest.fixture
def page(locked: Page, owner: Phone) -> Page:
    return unlock(locked, owner)


@pytest.fixture
def small(tmp_path: Path) -> Path:
    Image.new("RGB", (60, 40), "blue").save(tmp_path / "small.png")
    return tmp_path / "small.png"


def file_of(picture: Locator) -> bytes:
    """Once the browser has decoded it."""
    picture.scroll_into_view_if_needed()
    source = picture.evaluate("async it => (await it.decode(), it.src)")
    return picture.page.request.get(source).body()


def open_thread(desk: Page, demo: Demo, search: str) -> None:
    until(lambda: found(demo, search), 300)
    desk.goto(address(desk, f"?thread={found(demo, search)[0]['id']}"))


def test_a_photographed_page_is_shown_sent_read_and_exported(
    page: Page, desk: Page, demo: Demo, tmp_path: Path
) -> None:
    (tmp_path / "photo.jpg").write_bytes(photograph(scene(memo(30))))
    write(page, demo, "The harbourmaster's memo")
    attach(page, tmp_path / "photo.jpg")
    expect(page.locator("#text")).to_have_value("The harbourmaster's memo")
    expect(page.locator("#picture-wait")).to_contain_text("min to send")
    expect(page.locator("#picture-risk")).to_contain_text("can identify you")
    shown = file_of(page.locator("#picture img"))
    assert len(shown) <= 60 << 10
    check_is_the_page(shown)
    shoot(page, "picture")
    press(page, "Send")
    expect(page.locator("article.mine .badge")).to_have_text("Picture")
    expect(page.locator("#picture")).to_have_count(0)

    open_thread(desk, demo, "harbourmaster")
    copy = file_of(desk.locator(".picture img"))
    assert copy.startswith(b"\x89PNG")
    check_is_the_page(copy)
    shoot(desk, "desk-picture")
    desk.click(".picture img")
    assert desk.locator(".picture img").evaluate("it => it.clientWidth == it.naturalWidth")
    shoot(desk, "desk-picture-enlarged")
    desk.click(".picture img")
    desk.click("#export")
    with desk.expect_download() as download:
        desk.click("#export-menu [value=zip]")
    export = zipfile.ZipFile(download.value.path())
    assert export.read(export.namelist()[1]) == copy

    source = desk.locator(".picture img").evaluate("it => it.src")
    desk.context.clear_cookies()
    assert not desk.request.get(source).body().startswith(b"\x89PNG")


@pytest.mark.parametrize("scripts", [True, False])
def test_a_bad_file_is_refused_and_a_picture_needs_no_text(
    page: Page, demo: Demo, tmp_path: Path, small: Path
) -> None:
    write(page, demo, "")
    press(page, "Add a picture")
    for file, cause in [(small.read_bytes()[:60], "damaged"), (bytes(60 << 20), "over 50 MiB")]:
        (tmp_path / "bad.png").write_bytes(file)
        choose(page, tmp_path / "bad.png")
        expect(page.get_by_role("alert")).to_contain_text(cause)
    shoot(page, "picture-refused")
    choose(page, small)
    press(page, "Send")
    expect(page.locator("article.mine .badge")).to_have_count(1)

    attach(page, small)
    page.fill("#text", "On second thoughts")
    press(page, "Remove the picture")
    expect(page.locator("#picture")).to_have_count(0)
    press(page, "Send")
    expect(page.locator("article.mine")).to_have_count(2)
    expect(page.locator("article.mine .badge")).to_have_count(1)


def test_only_the_picture_on_the_screen_is_sent_and_a_lock_forgets_it(
    page: Page, owner: Phone, demo: Demo, small: Path
) -> None:
    begin_conversation(page, demo, "Two tabs")
    other = second_tab(page, "thread-1")
    attach(other, small)
    page.fill("#text", "From the tab that has not seen it")
    press(page, "Send")
    expect(page.locator("article.mine")).to_have_count(2)
    press(page, "Remove the picture")
    attach(page, small)
    press(other, "Send")
    expect(other.locator("#editor [role=alert]")).to_contain_text("no longer attached")
    expect(other.locator("article.mine .badge")).to_have_count(0)

    source = page.locator("#picture img").evaluate("it => it.src")
    press(page, "Lock")
    assert unlock(page, owner).request.get(source).status == 404
    assert "add it again" in page.inner_text("main")


def test_a_picture_with_no_text_is_listed_as_a_draft_and_named_before_a_deletion(
    page: Page, demo: Demo, small: Path
) -> None:
    write(page, demo, "")
    attach(page, small)
    page.get_by_label("Back").click()
    expect(page.locator("a.draft .muted")).to_have_text("Picture")
    page.click("a.draft")
    page.wait_for_load_state()
    with slow_answers(page, "*/draft*"):
        page.fill("#text", " ")
        press(page, "Send")
        assert page.locator("[value=detach]").evaluate("it => it.inert")
    expect(page.locator("article.mine")).to_have_count(1)
    attach(page, small)
    press(page, "Delete")
    expect(page.locator("form .card")).to_have_text("Picture")
    assert "and a draft" in page.inner_text("main")


def test_two_tabs_of_one_draft_each_keep_its_picture_or_are_told_that_it_has_gone(
    page: Page, demo: Demo, small: Path
) -> None:
    write(page, demo, "Shared")
    attach(page, small)
    other = second_tab(page, "write")
    for tab, text in [(other, "Theirs"), (page, "Mine")]:
        tab.fill("#text", text)
        settle(tab)
    for tab, text in [(other, "Theirs"), (page, "Mine")]:
        tab.get_by_label("Back").click()
        tab.click(f"a.draft:has-text('{text}')")
        expect(tab.locator("#text")).to_have_value(text)
        assert tab.locator("#picture").count() == 1
    for tab in (other, second_tab(page, page.url.rpartition("/")[2])):
        with tab.expect_navigation():
            press(tab, "Remove the picture")
    page.get_by_label("Back").click()
    expect(page.get_by_role("alert")).to_contain_text("no longer attached")


def test_both_pages_show_one_code_with_the_newsrooms_words(
    page: Page, desk: Page, demo: Demo
) -> None:
    words = "<b>Post</b> them to Box 12.\nNo return address."
    begin_conversation(page, demo, "Gigabytes of ledgers")
    press(page, "Larger files")
    code = page.locator("#code").inner_text()
    open_thread(desk, demo, code)
    expect(desk.locator("#code")).to_have_text(code)
    expect(desk.locator("#messages")).to_contain_text("Gigabytes")

    desk.goto(address(desk, "settings"))
    desk.fill("#hand-over", "x" * 501)
    desk.click("#publish")
    expect(desk.locator("#flash")).to_contain_text("the limit is 500")
    expect(desk.locator("#hand-over")).to_have_value("x" * 501)
    desk.fill("#hand-over", words)
    desk.click("#publish")
    expect(desk.locator("#flash")).to_contain_text("Saved")
    shoot(desk, "desk-hand-over")
    until(lambda: page.reload() and page.locator("article").count())
    assert page.locator("article").inner_text() == words
    shoot(page, "hand-over")
