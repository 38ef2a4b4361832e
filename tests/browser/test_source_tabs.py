"""The source's page in two tabs, and when its program has stopped."""

import os
import shutil
import signal
from pathlib import Path
from urllib.parse import quote_plus

import pytest
from playwright.sync_api import BrowserType, Page, expect

from support import until
from terminal import Demo, Phone, answer

from .source_steps import address, begin_conversation, expect_draft, second_tab, unlock
from .steps import Visit, press, send, settle, start, type_phrase, words, write
from .timing import await_quiet_pulse, slow_answers

either_way = pytest.mark.parametrize("scripts", [True, False])


@pytest.fixture
def page(locked: Page, owner: Phone) -> Page:
    return unlock(locked, owner)


def keep(page: Page, scripts: bool) -> None:
    if scripts:
        settle(page)
    else:
        press(page, "Keep my text")
        expect(page.get_by_role("status")).to_contain_text("draft is kept")


def go_home(page: Page) -> None:
    page.get_by_label("Back").click()
    expect(page.get_by_text("Write to a newsroom")).to_be_visible()


def test_a_tab_warns_when_another_has_sent_half_its_draft_and_keeps_it_at_a_lock(
    page: Page, owner: Phone, demo: Demo
) -> None:
    write(page, demo, "First half. Second half.")
    settle(page)
    other = second_tab(page, "write")
    other.fill("#text", "First half.")
    press(other, "Send")
    expect(other.locator("article.mine")).to_have_count(1)
    expect(page.locator("#trouble")).to_contain_text("no longer kept")
    press(page, "Lock")
    expect_draft(unlock(page, owner), "First half. Second half.")


@pytest.mark.parametrize("then_locks", [True, False])
def test_a_send_that_waits_for_its_draft_goes_whatever_is_pressed_next(
    page: Page, owner: Phone, demo: Demo, then_locks: bool
) -> None:
    write(page, demo, "In a")
    settle(page)
    with slow_answers(page, "*/draft*") as await_first:
        page.fill("#text", "In a hurry")
        await_first()
        press(page, "Send")
        press(page, "Lock") if then_locks else page.get_by_label("Back").click()
    if then_locks:
        unlock(page, owner)
        assert page.locator("a.draft").count() == 0
        page.click("a.thread")
    expect(page.locator("article.mine")).to_contain_text(["In a hurry"])


def test_closing_a_tab_that_is_locking_asks_first_while_its_text_is_not_saved(
    page: Page, owner: Phone, demo: Demo
) -> None:
    write(page, demo, "")
    os.kill(owner.pid, signal.SIGSTOP)
    try:
        page.locator("#text").press_sequentially("Unheard")
        press(page, "Lock")
        expect(page.locator("#cover")).to_contain_text("Locking")
        with page.expect_event("dialog") as asked:
            page.close(run_before_unload=True)
        assert asked.value.type == "beforeunload"
    finally:
        os.kill(owner.pid, signal.SIGCONT)


def test_a_button_leads_back_to_its_own_draft_though_another_is_newer(
    page: Page, demo: Demo
) -> None:
    begin_conversation(page, demo, "Two drafts follow")
    other = second_tab(page, "thread-1")
    for tab, text in [(page, "Ready to go"), (other, "Half written")]:
        tab.fill("#text", text)
        settle(tab)
    with page.expect_navigation():
        press(page, "Look for replies")
    expect(page.locator("#text")).to_have_value("Ready to go")


@either_way
def test_a_tab_that_only_shows_a_draft_makes_no_copy(page: Page, demo: Demo, scripts: bool) -> None:
    write(page, demo, "One draft, long")
    keep(page, scripts)
    go_home(second_tab(page, "write"))
    page.fill("#text", "One draft")
    go_home(page)
    assert page.locator("a.draft .muted").all_text_contents() == ["One draft"]


@either_way
def test_what_one_tab_has_sent_or_deleted_no_other_brings_back(
    page: Page, owner: Phone, demo: Demo, scripts: bool
) -> None:
    write(page, demo, "Sent once")
    keep(page, scripts)
    sender, again = second_tab(page, "write"), second_tab(page, "write")
    press(sender, "Send")
    expect(sender.locator("article.mine")).to_have_count(1)
    press(again, "Send")
    expect(again.get_by_role("status").first).to_contain_text("sent already")
    go_home(page)

    page.goto(address(page, "thread-1"))
    page.fill("#text", "Deleted for good")
    keep(page, scripts)
    press(second_tab(page, "delete-1"), "Delete for good")
    expect(page.context.pages[-1].get_by_text("You haven't written to anyone yet.")).to_be_visible()
    go_home(page)
    assert page.locator("a.draft, a.thread").count() == 0


@either_way
def test_a_second_tip_is_begun_beside_an_unfinished_one_and_outlasts_a_reload(
    page: Page, demo: Demo, scripts: bool
) -> None:
    for text in ("The first", "The second"):
        write(page, demo, text)
        keep(page, scripts)
        page.reload()
        assert page.input_value("#text") == text
        go_home(page)
    assert page.locator("a.draft .muted").all_text_contents() == ["The second", "The first"]


@either_way
def test_a_draft_that_takes_the_vaults_room_is_named_as_the_cause(
    page: Page, demo: Demo, scripts: bool
) -> None:
    other = second_tab(page, "write")
    write(page, demo, "x" * 40_000)
    keep(page, scripts)
    other.fill("#text", "y" * 120_000)
    keep(other, scripts)
    if not scripts:
        press(page, "Send")
    expect(page.get_by_text("Other drafts take up")).to_be_visible()


def test_a_text_that_one_newsroom_has_is_not_called_sent_to_another(page: Page, demo: Demo) -> None:
    write(page, demo, "For two papers")
    settle(page)
    other = second_tab(page, "write")
    press(page, "Send")
    expect(page.locator("article.mine")).to_have_count(1)
    # The demo has one newsroom, so the phone's own refusal shows that it was asked to send.
    other.evaluate("document.querySelector('#newsroom').add(new Option('Another', 99))")
    other.select_option("#newsroom", label="Another")
    press(other, "Send")
    expect(other.locator(".notice:not([hidden])").first).to_contain_text("newsroom")
    assert other.input_value("#text") == "For two papers"


def test_an_earlier_message_does_not_stand_for_a_draft_that_another_tab_replaced(
    page: Page, demo: Demo
) -> None:
    begin_conversation(page, demo, "Yes, it was the mayor")
    page.fill("#text", "Yes")
    settle(page)
    other = second_tab(page, "thread-1")
    other.fill("#text", "No")
    settle(other)
    press(page, "Send")
    expect(page.locator("article.mine")).to_have_count(2)


@pytest.mark.parametrize("scripts", [False])
def test_a_tab_from_before_a_wipe_puts_nothing_into_the_new_vault(page: Page, demo: Demo) -> None:
    write(page, demo, "Wiped")
    other = second_tab(page, "wipe")
    press(other, "Wipe now")
    start(other)
    page.get_by_role("button", name="Keep my text").click()
    expect(page.get_by_role("alert")).to_contain_text("before a wipe")
    assert page.locator("a.draft").count() == 0


def test_cleared_conversations_differ_and_restoring_one_says_that_nothing_comes_again(
    page: Page, owner: Phone, demo: Demo
) -> None:
    for text in ("As aardvark", "As axolotl"):
        send(page, demo, text)
        answer(demo, text.split()[1], "Noted")
        press(page, "Look for replies")
        expect(page.locator("article.mine")).to_have_attribute("data-state", "read")
        expect(page.locator("article.theirs")).to_have_count(1)
        press(page, "Clear old messages")
        press(page, "Clear them")
        expect(page.get_by_text("The old messages are erased.")).to_be_visible()
        go_home(page)
    assert len(set(page.locator("a.thread").all_text_contents())) == 2
    page.set_viewport_size({"width": 320, "height": 600})
    page.goto(address(page, "phrase-1"))
    type_phrase(page, owner.passphrase)
    phrase = words(page)
    page.wait_for_load_state()
    assert page.evaluate("document.documentElement.scrollWidth") <= 320
    page.goto(address(page, "restore"))
    type_phrase(page, phrase)
    expect(page.get_by_role("alert")).to_contain_text("nothing comes again")


def test_lock_empties_the_screen_though_the_program_has_stopped(
    visit: Visit, owner: Phone, demo: Demo
) -> None:
    with owner.serving() as url:
        page = unlock(visit(url), owner)
        begin_conversation(page, demo, "The quarry's permit")
    expect(page.locator("#trouble")).to_contain_text("isn't answering")
    press(page, "Lock")
    expect(page.locator("#cover")).to_contain_text("isn't answering")
    assert "quarry" not in page.content()


def test_an_idle_page_empties_though_the_program_hangs(page: Page, owner: Phone) -> None:
    def is_covered_an_hour_later() -> bool:
        page.clock.set_system_time(page.evaluate("Date.now()") / 1000 + 3600)
        return page.is_visible("#cover")

    page.clock.install()
    page.reload()
    await_quiet_pulse(page)
    os.kill(owner.pid, signal.SIGSTOP)
    try:
        until(is_covered_an_hour_later)
        assert page.locator("main").count() == 0
    finally:
        os.kill(owner.pid, signal.SIGCONT)


def test_a_lock_that_is_pressed_while_the_link_is_cut_locks_once_it_is_back(page: Page) -> None:
    page.context.set_offline(True)
    expect(page.locator("#trouble")).to_contain_text("isn't answering")
    press(page, "Lock")
    expect(page.locator("#cover")).to_contain_text("isn't answering")
    page.context.set_offline(False)
    expect(page.get_by_text("Unlock", exact=True)).to_be_visible()


def test_a_form_that_gets_no_answer_leaves_nothing_in_the_browsers_files(
    chromium: BrowserType, owner: Phone, demo: Demo, tmp_path: Path
) -> None:
    profile, text = tmp_path / "profile", "A walrus in the vault"
    launch = chromium.launch_persistent_context
    program = shutil.which("chromium")
    with launch(profile, executable_path=program, java_script_enabled=False) as context:
        door, editor = context.new_page(), context.new_page()
        with owner.serving() as url:
            for tab in (door, editor):
                tab.goto(url)
            write(unlock(editor, owner), demo, text)
        door.fill("#phrase", owner.passphrase)
        for tab, button in [(door, "Unlock"), (editor, "Keep my text")]:
            with tab.expect_event("framenavigated", lambda frame: frame.parent_frame is None):
                press(tab, button)
            tab.goto("about:blank")
    files = b"".join(path.read_bytes() for path in profile.glob("*/Sessions/*"))
    assert f"{url}unlock".encode() in files, "the tabs' history is there"
    for secret in (owner.passphrase, text):
        for form in (secret, quote_plus(secret)):
            assert form.encode() not in files and form.encode("utf-16-le") not in files


def test_no_tip_goes_to_a_newsroom_that_has_taken_the_chosen_ones_number(
    page: Page, demo: Demo
) -> None:
    write(page, demo, "For the Post alone")
    # As if the form had been drawn when another newsroom had that number.
    chosen = page.locator("#newsroom option:checked")
    chosen.evaluate("it => { it.value = `${parseInt(it.value)}-1` }")
    press(page, "Send")
    expect(page.locator(".notice:not([hidden])").first).to_contain_text("no such newsroom")
    assert page.input_value("#text") == "For the Post alone"
    assert page.input_value("#newsroom") == ""
