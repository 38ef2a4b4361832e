"""The source's page with the default 48 s between slots, where a long text takes a minute to save."""

import os
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from PIL import Image
from playwright.sync_api import Page, Route, expect

from founders import Coalition
from terminal import Demo, Phone

from .source_steps import attach, expect_draft, second_tab, unlock
from .source_walk import Walk
from .steps import press, settle
from .timing import slow_answers

# It takes about twenty seconds to save.
LONG = " ".join(map(str, range(8000)))


@pytest.fixture(scope="module")
def demo(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Demo]:
    """Two newsrooms on a network that has stopped. A phone queues tips for them all the same."""
    with closing(Coalition(tmp_path_factory.mktemp("pace"), ["seat0"])) as it:
        it.found("Pace", {"round_ms": 500, "epoch_rounds": 16, "slot_rounds": 96})
        for name in ("Gazette", "Post"):
            it.admit(name, sponsors=1)
        it.step("export --genesis genesis.bin --out exported.bin")
        it.stop("seat")
        yield {"genesis": str(it.folder / "exported.bin")}


@pytest.fixture
def page(locked: Page, owner: Phone) -> Page:
    press(unlock(locked, owner), "Write to a newsroom")
    return locked


def type_tip(page: Page, newsroom: str, text: str) -> None:
    number = page.locator("#newsroom option", has_text=newsroom).get_attribute("value")
    page.wait_for_load_state()
    page.select_option("#newsroom", number)
    page.fill("#text", text)


def test_the_form_stays_shut_and_says_why_however_long_a_send_takes(page: Page) -> None:
    page.clock.install()
    type_tip(page, "Post", "In no hurry")
    settle(page)
    # A browser lets no test look at a page that is waiting for its next, so this answer never comes.
    page.evaluate("addEventListener('submit', (event) => event.preventDefault())")
    # Its live part hears what it would while the program was saving.
    page.route("**/live-write*", lambda it: it.fulfill(response=it.fetch(), status=204, body=""))
    press(page, "Send")
    page.clock.fast_forward("02:00")
    assert not page.locator("#text").is_editable()
    assert page.locator("#newsroom").evaluate("it => it.inert")
    expect(page.get_by_text("is being saved")).to_be_visible()
    page.unroute_all(behavior="ignoreErrors")


@pytest.mark.parametrize("has_arrived", [False, True])
def test_a_send_that_is_stopped_in_the_browser_leaves_no_form_shut(
    page: Page, has_arrived: bool
) -> None:
    type_tip(page, "Post", "Second thoughts")
    settle(page)

    def stop(route: Route) -> None:
        if has_arrived:
            route.fetch(max_redirects=0)
        route.abort("aborted")

    page.route("**/editor", stop)
    page.click("#send", no_wait_after=True)
    expect(page.locator("#text")).to_be_editable()
    assert page.input_value("#text") == ("" if has_arrived else "Second thoughts")
    assert page.locator("article.mine").count() == has_arrived


def test_a_reload_during_a_send_says_that_it_is_under_way_and_then_that_it_went(
    page: Page,
) -> None:
    type_tip(page, "Post", "")
    settle(page)
    other = second_tab(page)
    # With no event, so that no draft has put it on the disk beforehand.
    page.locator("#text").evaluate("(it, text) => (it.value = text)", LONG)
    with other.expect_response(lambda it: it.url.endswith("/live") and it.status == 204):
        page.click("#send", no_wait_after=True)
    page.goto(page.url)
    expect(page.locator("p[role=status]")).to_contain_text("is being saved")
    expect(page.locator("p[role=status]")).to_contain_text("is on its way")
    assert page.input_value("#text") == ""
    expect(other.locator("a.thread")).to_have_count(1)
    assert other.locator("a.draft").count() == 0


@pytest.mark.parametrize("sends", [False, True])
def test_a_lock_shuts_every_tab_out_before_the_text_is_saved_and_loses_none_of_it(
    page: Page, owner: Phone, sends: bool
) -> None:
    type_tip(page, "Post", "")
    settle(page)
    other = second_tab(page)
    with slow_answers(page, "*/draft*", "*/editor*") as await_first:
        page.fill("#text", "Half")
        await_first()
        page.fill("#text", "Half, and the rest")
        if sends:
            press(page, "Send")
        press(page, "Lock")
        expect(other.get_by_text("Unlock", exact=True)).to_be_visible()
    expect(page.get_by_text("Unlock", exact=True)).to_be_visible()
    assert page.get_by_role("alert").count() == 0
    unlock(page, owner)
    assert [page.locator(kind).count() for kind in ("a.thread", "a.draft")] == [sends, not sends]
    if sends:
        page.click("a.thread")
        expect(page.locator("article.mine")).to_contain_text(["Half, and the rest"])
    else:
        expect_draft(page, "Half, and the rest")


def test_a_draft_that_a_lock_has_overtaken_replaces_nothing(page: Page, owner: Phone) -> None:
    type_tip(page, "Post", "")
    settle(page)
    with page.expect_request("**/draft") as early:
        page.fill("#text", "Half")
    page.fill("#text", "Half, and the rest")
    press(page, "Lock")
    expect(page.get_by_text("Unlock", exact=True)).to_be_visible()
    again = "([to, body]) => fetch(to, { method: 'POST', body: new URLSearchParams(body) })"
    page.evaluate(again, [early.value.url, early.value.post_data])
    expect_draft(unlock(page, owner), "Half, and the rest")


@pytest.mark.parametrize("caption", ["For the Gazette", ""])
def test_a_picture_goes_only_with_its_own_draft(page: Page, tmp_path: Path, caption: str) -> None:
    Image.new("RGB", (60, 40), "blue").save(picture := tmp_path / "small.png")
    type_tip(page, "Gazette", "")
    other = second_tab(page, "write")
    page.fill("#text", caption)
    attach(page, picture)
    type_tip(other, "Post", "For the Post")
    settle(other)
    other.reload()
    expect(other.locator("#text")).to_have_value("For the Post")
    assert other.locator("#picture").count() == 0
    press(other, "Send")
    expect(other.locator("article.mine")).to_have_count(1)
    assert other.locator("article.mine .badge").count() == 0

    page.fill("#text", f"{caption} alone")
    settle(page)
    page.reload()
    press(page, "Send")
    expect(page.locator("article.mine .badge")).to_have_count(1)
    expect(page.locator("h1")).to_contain_text("Gazette")


@pytest.mark.parametrize("seed", os.environ.get("LANTERNWIRE_LIVES", "7").split())
def test_each_text_goes_once_to_its_own_newsroom_whatever_is_pressed_meanwhile(
    page: Page, owner: Phone, tmp_path: Path, seed: str
) -> None:
    Image.new("RGB", (60, 40), "blue").save(picture := tmp_path / "small.png")
    Walk(page, owner, picture, ["Gazette", "Post"]).take(int(seed))
