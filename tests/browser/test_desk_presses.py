"""A press acts on what was on the screen, and a lock takes the screen and loses no text."""

import pytest
from playwright.sync_api import Page, expect

from newsroom import Newsroom

from .desk_steps import (
    await_turns,
    click,
    double_click,
    enter,
    loading,
    open_thread,
    search,
    second_tab,
)
from .steps import Visit, press, settle
from .timing import IDLE_LIMIT, Calendar, slow_answers

REPLY, NOTES = "#reply-text", "#notes-text"
TOO_LONG = "word " * 60_000


@pytest.fixture
def word(newsroom: Newsroom) -> str:
    return newsroom.spare_tip()


@pytest.fixture
def page(editor: Page, word: str) -> Page:
    return open_thread(editor, word)


def replies(newsroom: Newsroom, word: str) -> list[str]:
    threads = newsroom.run("export", *newsroom.find(word))
    return [it["text"] for one in threads for it in one["messages"] if it["from"] == "newsroom"]


def click_where(page: Page, selector: str) -> None:
    """Whatever is there, without waiting for it to be ready."""
    box = page.locator(selector).bounding_box()
    assert box
    page.mouse.click(box["x"] + 10, box["y"] + 10)


def test_nothing_that_is_pressed_on_a_thread_that_is_going_reaches_the_next(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    going, coming = newsroom.find(word)
    search(editor, word)
    for thread, text in [(coming, "Half a draft"), (going, "For the first")]:
        click(editor, f"#row-{thread}")
        editor.fill(REPLY, text)
    with loading(editor), slow_answers(editor, f"*thread={coming}"):
        editor.click(f"#row-{coming}")
        for control in ("#send", "#hold", REPLY):
            click_where(editor, control)
        editor.keyboard.press("r")
        editor.keyboard.press("Control+Enter")
    await_turns(editor)
    assert replies(newsroom, word) == [] and editor.input_value(REPLY) == "Half a draft"
    assert not any(row["held"] for row in newsroom.run("list", word)["threads"])
    click(editor, f"#row-{going}")
    assert editor.input_value(REPLY) == "For the first"


def test_a_press_during_another_on_the_same_thread_follows_it(
    page: Page, newsroom: Newsroom, word: str
) -> None:
    page.fill(REPLY, "After the star")
    with loading(page), slow_answers(page, "*/act*"):
        page.click("#star")
        page.click("#send")
    await_turns(page)
    assert replies(newsroom, word) == ["After the star"]


def test_a_double_click_holds_a_thread_and_makes_no_choice_between_notes(
    page: Page, colleague: Page, word: str
) -> None:
    double_click(page, "#hold")
    assert page.get_attribute("#hold", "aria-pressed") == "true"
    page.fill(NOTES, "Mine")
    open_thread(colleague, word).fill(NOTES, "Theirs")
    click(colleague, "#save")
    double_click(page, "#save")
    assert (page.inner_text("#theirs .text"), page.input_value(NOTES)) == ("Theirs", "Mine")
    colleague.fill(NOTES, "Theirs, edited")
    assert colleague.inner_text("#notes small") == "Not saved yet"


@pytest.mark.parametrize("by_key", [False, True])
def test_sending_twice_over_does_not_send_another_tabs_draft(
    page: Page, newsroom: Newsroom, word: str, by_key: bool
) -> None:
    other = second_tab(page)
    page.fill(REPLY, "This one")
    other.fill(REPLY, "Not this one")
    settle(other)
    if by_key:
        with loading(page):
            page.press(REPLY, "Control+Enter")
        page.keyboard.press("Control+Enter")
        await_turns(page)
    else:
        double_click(page, "#send")
    assert replies(newsroom, word) == ["This one"]
    click(page, "#send")
    assert replies(newsroom, word) == ["This one", "Not this one"]


def test_a_tab_warns_when_another_has_replaced_its_draft_and_can_keep_it_again(page: Page) -> None:
    page.fill(REPLY, "A long draft")
    settle(page)
    other = second_tab(page)
    other.fill(REPLY, "Short")
    click(other, "#send")
    expect(page.locator("#trouble")).to_contain_text("no longer kept")
    page.fill(REPLY, "A long draft!")
    settle(page)
    assert page.is_hidden("#trouble")
    page.reload()
    assert page.input_value(REPLY) == "A long draft!"


def test_a_lock_that_is_pressed_during_a_reply_covers_the_page_and_follows_it(
    page: Page, newsroom: Newsroom, word: str
) -> None:
    page.fill(REPLY, "Before the lock")
    with slow_answers(page, "*/act*"):
        page.click("#send")
        press(page, "Lock the desk")
        assert page.is_visible("#cover")
    expect(page.locator("#login")).to_be_visible()
    assert replies(newsroom, word) == ["Before the lock"]


def test_a_refused_draft_does_not_hold_off_the_idle_lock_and_is_given_back(
    visit: Visit, newsroom: Newsroom, word: str, calendar: Calendar
) -> None:
    with calendar.of(newsroom.serving("--lock-after", str(IDLE_LIMIT))) as url:
        page = open_thread(enter(visit(url), newsroom), word)
        page.fill(REPLY, TOO_LONG)
        expect(page.locator("#trouble")).to_contain_text("could not be saved")
        calendar.leave_idle(page)
        expect(page.locator("#login")).to_be_visible()
        assert enter(page, newsroom).text_content("#flash .text") == TOO_LONG


def test_a_refused_drafts_warning_stays_with_its_page(page: Page) -> None:
    page.fill(REPLY, TOO_LONG)
    expect(page.locator("#trouble")).to_contain_text("could not be saved")
    click(page, "#inbox-folder")
    assert page.is_hidden("#trouble")


def test_a_last_save_that_fails_at_a_lock_is_tried_again_out_of_sight(
    page: Page, colleague: Page, newsroom: Newsroom
) -> None:
    page.route("**/draft", lambda route: route.abort())
    page.fill(REPLY, "Nearly lost")
    click(colleague, "text=Lock the desk")
    expect(page.locator("#cover")).to_contain_text("not saved yet")
    page.keyboard.type("she must ?")
    assert "Nearly lost" not in page.content() and page.locator("textarea").count() == 0
    page.unroute("**/draft")
    assert enter(page, newsroom).input_value(REPLY) == "Nearly lost"
