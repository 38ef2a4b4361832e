"""Replies and notes under locks, restarts, two tabs, two colleagues, Back and a bad link."""

import pytest
from playwright.sync_api import Page, expect

from newsroom import COLLEAGUE, Newsroom

from .desk_steps import click, either_way, enter, open_thread, second_tab
from .steps import Visit, press, settle, shoot
from .timing import IDLE_LIMIT, Calendar, click_over_and_over, slow_answers

REPLY, NOTES = "#reply-text", "#notes-text"
DRAFT = "\nHalf a thought, </textarea> and\nthe rest"


@pytest.fixture
def word(newsroom: Newsroom) -> str:
    return newsroom.spare_tip()


@pytest.fixture
def page(editor: Page, word: str) -> Page:
    return open_thread(editor, word)


def type_into(page: Page, box: str, text: str) -> None:
    """Also waits until the program has the text."""
    page.fill(box, text)
    settle(page)


@either_way
def test_no_button_of_a_thread_loses_a_reply_or_notes(page: Page) -> None:
    for steps in (
        ["#star"],
        ["#hold"],
        ["#hold"],
        ["#reader [value='assign editor']"],
        ["#delete", "#cancel"],
    ):
        page.fill(REPLY, f"{DRAFT} before {steps}")
        page.fill(NOTES, f"Noted before {steps}")
        if "assign" in steps[0]:
            page.click("#assign")
        for step in steps:
            click(page, step)
        expect(page.locator(REPLY)).to_have_value(f"{DRAFT} before {steps}")
        expect(page.locator(NOTES)).to_have_value(f"Noted before {steps}")
    page.fill(REPLY, "Outlasts the notes")
    click(page, "#save")
    page.fill(NOTES, "Outlast the reply")
    click(page, "#send")
    expect(page.locator("article.newsroom .text")).to_have_text("Outlasts the notes")
    expect(page.locator(REPLY)).to_have_value("")
    expect(page.locator(NOTES)).to_have_value("Outlast the reply")


@pytest.mark.parametrize("box", [REPLY, NOTES])
def test_an_update_that_is_on_its_way_brings_no_erased_words_back(page: Page, box: str) -> None:
    with slow_answers(page, "*thread=*") as await_update:
        type_into(page, box, "Is it the clerk?")
        await_update()
        page.press(box, "Control+a")
        page.press(box, "Backspace")
    # Updates go one at a time, so the late one has been dealt with when the next begins.
    page.wait_for_event("request", lambda it: it.url.endswith("/pulse"))
    assert page.input_value(box) == ""


def test_a_draft_outlasts_back_and_a_restart(visit: Visit, newsroom: Newsroom, word: str) -> None:
    with newsroom.serving() as url:
        page = open_thread(enter(visit(url), newsroom), word)
        type_into(page, REPLY, DRAFT)
        page.go_back()
        expect(page.locator("#threads .badge")).to_have_text("Draft")
        page.go_forward()
        expect(page.locator(REPLY)).to_have_value(DRAFT)
    expect(page.locator("#trouble")).to_contain_text("isn't answering")
    expect(page.locator("#health")).to_contain_text("isn't answering")
    with newsroom.serving() as url:
        page = open_thread(enter(visit(url), newsroom), word)
        expect(page.locator(REPLY)).to_have_value(DRAFT)


def test_typing_holds_off_the_idle_lock_which_then_keeps_the_draft(
    visit: Visit, newsroom: Newsroom, word: str, calendar: Calendar
) -> None:
    with calendar.of(newsroom.serving("--lock-after", str(IDLE_LIMIT))) as url:
        page = open_thread(enter(visit(url), newsroom), word)
        slowly = calendar.type_over_twice_the_limit(page.locator(REPLY))
        calendar.leave_idle(page)
        expect(page.locator("#login")).to_be_visible()
        expect(open_thread(enter(page, newsroom), word).locator(REPLY)).to_have_value(slowly)


@either_way
def test_a_colleagues_lock_keeps_a_draft_for_its_writer_alone(
    page: Page, colleague: Page, newsroom: Newsroom, word: str, scripts: bool
) -> None:
    page.fill(REPLY, DRAFT)
    press(colleague, "Lock the desk")
    if not scripts:
        expect(page.frame_locator("#curtain").get_by_role("heading", name="Locked")).to_be_visible()
        shoot(page, "desk-curtain")
        press(page, "Keep draft")
    expect(page.locator("#login")).to_be_visible()
    expect(open_thread(enter(colleague, newsroom, COLLEAGUE), word).locator(REPLY)).to_be_empty()
    expect(open_thread(enter(page, newsroom), word).locator(REPLY)).to_have_value(DRAFT)


def test_what_is_typed_while_the_link_is_cut_outlasts_a_lock_in_the_meantime(
    page: Page, colleague: Page, newsroom: Newsroom
) -> None:
    page.context.set_offline(True)
    page.fill(REPLY, DRAFT)
    expect(page.locator("#trouble")).to_contain_text("isn't answering")
    page.click("#send")
    page.click("#inbox-folder")
    expect(page.locator(REPLY)).to_have_value(DRAFT)
    click(colleague, "text=Lock the desk")
    page.context.set_offline(False)
    expect(enter(page, newsroom).locator(REPLY)).to_have_value(DRAFT)
    expect(page.locator("article.newsroom")).to_have_count(0)


def test_two_tabs_that_edit_one_draft_each_keep_their_text(page: Page) -> None:
    type_into(page, REPLY, "Shared start")
    other = second_tab(page)
    expect(other.locator(REPLY)).to_have_value("Shared start")
    type_into(page, REPLY, "Shared start, left")
    type_into(other, REPLY, "Shared start, right")
    page.reload()
    expect(page.locator(REPLY)).to_have_value("Shared start, left\n\nShared start, right")
    click(page, "#send")
    expect(page.locator(REPLY)).to_be_empty()


@either_way
def test_a_double_click_on_a_slow_link_sends_once_and_back_sends_nothing(page: Page) -> None:
    page.fill(REPLY, "Only once")
    click_over_and_over(page, "#send", "*/act*")
    expect(page.locator("article.newsroom")).to_have_count(1)
    page.wait_for_load_state()
    page.go_back()
    page.go_forward()
    page.reload()
    expect(page.locator("article.newsroom")).to_have_count(1)
    expect(page.locator(REPLY)).to_be_empty()


@either_way
def test_notes_that_a_colleague_saved_meanwhile_are_shown_and_not_overwritten(
    page: Page, colleague: Page, word: str
) -> None:
    page.fill(NOTES, "Ask the clerk")
    open_thread(colleague, word).fill(NOTES, "The clerk has left")
    click(colleague, "#save")
    click(page, "#save")
    expect(page.get_by_role("alert")).to_contain_text("not saved yet")
    expect(page.locator("#theirs")).to_contain_text(COLLEAGUE)
    expect(page.locator("#theirs .text")).to_have_text("The clerk has left")
    expect(page.locator(NOTES)).to_have_value("Ask the clerk")
    shoot(page, "desk-notes")
    click(page, "#both-notes")
    colleague.reload()
    expect(colleague.locator(NOTES)).to_have_value("The clerk has left\nAsk the clerk")


@either_way
def test_notes_on_a_thread_that_a_colleague_deleted_are_not_called_saved_and_not_lost(
    page: Page, colleague: Page, word: str
) -> None:
    click(open_thread(colleague, word), "#delete")
    click(colleague, "#question button")
    page.fill(NOTES, "Too late")
    click(page, "#save")
    expect(page.get_by_role("alert")).to_contain_text("has been deleted")
    shoot(page, "desk-deleted")
    click(page, "#undelete")
    click(page, "#save")
    expect(page.locator("#flash")).to_have_text("Notes saved.")
    expect(open_thread(colleague, word).locator(NOTES)).to_have_value("Too late")


@pytest.mark.parametrize("sender", [0, 1])
def test_a_reply_sent_in_one_tab_leaves_the_box_of_the_other(page: Page, sender: int) -> None:
    type_into(page, REPLY, DRAFT)
    tabs = [page, second_tab(page)]
    click(tabs.pop(sender), "#send")
    [other] = tabs
    expect(other.locator("article.newsroom")).to_have_count(1)
    assert other.input_value(REPLY) == ""
    click(other, "#star")
    assert other.input_value(REPLY) == ""


def test_a_draft_that_is_deleted_and_brought_back_is_kept(page: Page) -> None:
    type_into(page, REPLY, "Worth keeping")
    page.reload()
    for text in ("", "Worth keeping"):
        type_into(page, REPLY, text)
    assert second_tab(page).input_value(REPLY) == "Worth keeping"


def test_keeping_both_notes_cuts_no_word_in_two(page: Page, colleague: Page, word: str) -> None:
    page.fill(NOTES, "Paid 50")
    click(page, "#save")
    type_into(page, NOTES, "Paid 500,000")
    open_thread(colleague, word).fill(NOTES, "Paid 50 or so")
    click(colleague, "#save")
    click(page, "#save")
    click(page, "#both-notes")
    assert page.input_value(NOTES) == "Paid 50 or so\nPaid 500,000"
