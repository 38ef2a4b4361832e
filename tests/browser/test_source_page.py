"""The source's page under Back, locks, two tabs, a bad link and no scripts."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from screens import Screens
from support import until
from terminal import Demo, Phone, answer, at_desk, found, frozen

from .source_steps import SMALL, address, begin_conversation, expect_draft, second_tab, unlock
from .steps import Visit, close, press, send, settle, shoot, start, type_phrase, words, write
from .timing import IDLE_LIMIT, Calendar, click_over_and_over

DRAFT = "\nHalf a thought, </textarea> and\nthe rest"

either_way = pytest.mark.parametrize("scripts", [True, False])


@pytest.fixture
def page(locked: Page, owner: Phone) -> Page:
    return unlock(locked, owner)


def history(page: Page) -> str:
    """Every screen that Back, Forward and Reload can bring up, with its fields."""
    browser, seen = page.context.new_cdp_session(page), []
    for entry in browser.send("Page.getNavigationHistory")["entries"][1:-1][::-1]:
        with page.expect_navigation():
            browser.send("Page.navigateToHistoryEntry", {"entryId": entry["id"]})
        for _ in range(2):
            expect(page.locator("main")).to_be_visible()
            seen += [entry["url"], entry["title"], page.inner_text("main")]
            seen += [field.input_value() for field in page.locator("textarea").all()]
            page.reload()
    assert seen
    return " ".join(" ".join(seen).split())


@either_way
def test_back_shows_no_passphrase_after_set_up(locked: Page) -> None:
    press(locked, "Get a new passphrase")
    passphrase = words(locked)
    locked.reload()
    assert words(locked) == passphrase
    type_phrase(locked, passphrase + "x")
    expect(locked.get_by_role("alert")).to_be_in_viewport()
    type_phrase(locked, passphrase)
    press(locked, "Lock")
    expect(locked.get_by_text("Unlock", exact=True)).to_be_visible()
    seen = history(locked)
    assert passphrase not in seen and "only way back" not in seen


def test_back_shows_no_false_passphrase_while_signed_in(locked: Page) -> None:
    start(locked)
    locked.go_back()
    expect(locked.get_by_text("Write to a newsroom")).to_be_visible()


@either_way
def test_back_shows_no_text_or_restore_phrase_after_a_lock(
    page: Page, owner: Phone, demo: Demo
) -> None:
    begin_conversation(page, demo, "The quarry's permit")
    page.fill("#text", "An unsent afterthought")
    press(page, "Restore phrase")
    type_phrase(page, "not the six words")
    expect(page.get_by_role("alert")).to_contain_text("opens nothing")
    type_phrase(page, owner.passphrase)
    phrase = words(page)
    press(page, "Lock")
    expect(page.get_by_text("Unlock", exact=True)).to_be_visible()
    seen = history(page)
    for secret in (phrase, owner.passphrase, "quarry", "afterthought", demo["newsroom"]):
        assert secret not in seen


def test_a_lock_in_another_tab_takes_a_draft_off_the_screen_and_keeps_it(
    page: Page, owner: Phone, demo: Demo
) -> None:
    write(page, demo, DRAFT)
    press(second_tab(page), "Lock")
    expect(page.locator("#text")).to_have_count(0)
    expect_draft(unlock(page, owner), DRAFT)
    expect(page.locator("#newsroom option:checked")).to_have_text(demo["newsroom"])


@pytest.mark.parametrize("scripts", [False])
def test_without_scripts_a_draft_can_be_handed_in_after_a_lock(
    page: Page, owner: Phone, demo: Demo
) -> None:
    write(page, demo, DRAFT)
    press(second_tab(page), "Lock")
    expect(page.frame_locator("#curtain").get_by_role("heading", name="Locked")).to_be_visible()
    shoot(page, "curtain")
    page.get_by_role("button", name="Keep my text").click()
    expect(unlock(page, owner).get_by_role("alert")).to_contain_text("nothing was sent")
    expect_draft(page, DRAFT)


def test_typing_holds_off_the_idle_lock_which_then_keeps_the_draft(
    visit: Visit, owner: Phone, demo: Demo, calendar: Calendar
) -> None:
    with calendar.of(owner.serving("--lock-after", str(IDLE_LIMIT))) as url:
        page = unlock(visit(url), owner)
        write(page, demo, "")
        slowly = calendar.type_over_twice_the_limit(page.locator("#text"))
        calendar.leave_idle(page)
        expect_draft(unlock(page, owner), slowly)


def test_a_draft_outlasts_back_a_reload_and_a_restart(
    visit: Visit, owner: Phone, demo: Demo
) -> None:
    with owner.serving() as url:
        page = unlock(visit(url), owner)
        write(page, demo, DRAFT)
        settle(page)
        page.go_back()
        expect_draft(page, DRAFT)
        page.reload()
        expect(page.locator("#text")).to_have_value(DRAFT)
    expect(page.locator("#trouble")).to_contain_text("isn't answering")
    with owner.serving() as url:
        expect_draft(unlock(visit(url), owner), DRAFT)


@either_way
def test_no_button_of_a_conversation_loses_a_draft(page: Page, demo: Demo) -> None:
    begin_conversation(page, demo, "A first word")
    for button in ("Receipts", "Restore phrase", "Clear old messages", "Delete"):
        page.fill("#text", f"Before {button}")
        press(page, button)
        press(page, "Cancel")
        expect(page.locator("#text")).to_have_value(f"Before {button}")
    page.fill("#text", DRAFT)
    # The press waits for the draft to be saved, and Back does nothing meanwhile.
    with page.expect_navigation():
        press(page, "Look for replies")
    page.get_by_label("Back").click()
    page.click("a.thread")
    expect(page.locator("#text")).to_have_value(DRAFT)
    expect(page.locator("a.draft")).to_have_count(0)


def test_two_tabs_that_edit_one_draft_each_keep_their_text(page: Page, demo: Demo) -> None:
    write(page, demo, "Shared start")
    settle(page)
    other = second_tab(page, "write")
    expect(other.locator("#text")).to_have_value("Shared start")
    for tab, ending in ((page, "left"), (other, "right")):
        tab.fill("#text", f"Shared start, {ending}")
        settle(tab)
    page.get_by_label("Back").click()
    expect(page.locator("a.draft")).to_have_count(2)
    kept = page.locator("a.draft .muted").all_text_contents()
    assert sorted(kept) == ["Shared start, left", "Shared start, right"]


def test_a_cut_link_is_named_and_loses_no_text(page: Page, demo: Demo) -> None:
    write(page, demo, "Before")
    page.context.set_offline(True)
    page.fill("#text", "Before and during the cut")
    expect(page.locator("#trouble")).to_contain_text("isn't answering")
    press(page, "Send")
    page.context.set_offline(False)
    expect(page.locator("#trouble")).to_be_hidden()
    press(page, "Send")
    expect(page.locator("article.mine .text")).to_have_text("Before and during the cut")


@either_way
def test_a_double_click_on_a_slow_link_sends_once(page: Page, demo: Demo) -> None:
    write(page, demo, "Only once")
    click_over_and_over(page, "#send", "*/editor")
    expect(page.locator("article.mine")).to_have_count(1)
    expect(page.locator("#text")).to_have_value("")
    page.goto(address(page))
    expect(page.locator("a.thread")).to_have_count(1)
    assert page.locator("a.draft, .badge:text('draft')").count() == 0


@either_way
def test_clearing_and_deleting_say_that_a_tip_is_still_leaving(page: Page, demo: Demo) -> None:
    write(page, demo, "seventy packets " * 4000)
    with frozen(demo, "mailbox"):
        press(page, "Send")
        press(page, "Clear old messages")
        press(page, "Clear them")
        expect(page.get_by_role("alert")).to_contain_text("Nothing was erased; wait")
        press(page, "Delete")
        expect(page.get_by_text("A message is still leaving")).to_be_visible()
        shoot(page, "delete")
        press(page, "Delete for good")
        expect(page.get_by_text("You haven't written to anyone yet.")).to_be_visible()


def test_a_confirmation_deletes_no_message_that_it_did_not_count(page: Page, demo: Demo) -> None:
    begin_conversation(page, demo, "Counted")
    press(page, "Delete")
    other = second_tab(page, "thread-1")
    other.fill("#text", "Not counted")
    press(other, "Send")
    expect(other.locator("article.mine")).to_have_count(2)
    press(page, "Delete for good")
    expect(page.get_by_role("alert")).to_contain_text("has changed")


@either_way
def test_a_conversation_opens_at_its_new_reply_whose_badge_then_clears(
    visit: Visit, owner: Phone, demo: Demo, scripts: bool
) -> None:
    word = f"towering{scripts}"
    with owner.serving() as url:
        page = unlock(visit(url, viewport=SMALL), owner)
        send(page, demo, word + "\nline" * 80)
        press(page, "Lock")
        expect(page.get_by_text("Unlock", exact=True)).to_be_visible()
        answer(demo, word, "Down here")
        unlock(page, owner)
        expect(page.get_by_text("new reply")).to_be_visible()
        close(page)

        page = unlock(visit(url, viewport=SMALL, java_script_enabled=scripts), owner)
        page.click("a.thread")
        expect(page.locator("article.theirs")).to_be_in_viewport()
        expect(page.locator("[data-unseen]")).to_have_count(0 if scripts else 1)
        page.fill("#text", " ")
        press(page, "Send")
        expect(page.get_by_role("alert")).to_be_in_viewport()
        expect(page.get_by_role("alert")).to_contain_text("empty")
        shoot(page, "error")
        page.get_by_label("Back").click()
        expect(page.locator("a.thread")).to_be_visible()
        assert page.get_by_text("new reply").count() == 0


def test_every_error_is_a_sentence_on_a_screen(page: Page) -> None:
    for screen in ("nowhere", "thread-x", "thread-9", "write?draft=x", "unlock"):
        page.goto(address(page, screen))
        expect(page.get_by_role("alert")).to_contain_text("no such")
    page.goto(address(page, "restore"))
    type_phrase(page, "too few words")
    expect(page.get_by_role("alert")).to_contain_text("not a restore phrase")
    expect(page.locator("#phrase")).to_have_value("too few words")


def test_an_outage_is_shown_while_it_lasts(visit: Visit, own_demo: Demo) -> None:
    page = visit(own_demo["source_url"])
    start(page)
    with frozen(own_demo, "relay"):
        expect(page.locator("#connection")).to_contain_text("an outage")
    expect(page.locator("#connection")).to_have_count(0)


def test_a_look_that_got_no_answer_does_not_pass_for_one_that_found_nothing(
    visit: Visit, own_demo: Demo
) -> None:
    page = visit(own_demo["source_url"])
    start(page)
    send(page, own_demo, "Is there an answer?")
    home = second_tab(page)
    doubts = [page.get_by_text("whether a reply is waiting"), home.get_by_text("not checked yet")]
    with frozen(own_demo, "relay"):
        press(page, "Look for replies")
        for doubt in doubts:
            expect(doubt).to_be_visible()
    for doubt in doubts:
        expect(doubt).to_have_count(0)


def test_the_list_and_a_new_tip_say_that_a_mailbox_is_down(visit: Visit, own_demo: Demo) -> None:
    page = visit(own_demo["source_url"])
    start(page)
    send(page, own_demo, "Before the outage")
    tabs = [second_tab(page), second_tab(page, "write")]
    with frozen(own_demo, "mailbox"):
        for tab in tabs:
            expect(tab.get_by_text("is not answering")).to_contain_text(own_demo["newsroom"])
    for tab in tabs:
        expect(tab.get_by_text("is not answering")).to_have_count(0)


def test_a_reply_below_the_screen_is_not_seen_and_outlasts_a_clearing(
    page: Page, demo: Demo
) -> None:
    send(page, demo, "overlooked" + "\nline" * 80)
    page.evaluate("scrollTo(0, 0)")
    answer(demo, "overlooked", "Out of sight")
    other = second_tab(page, "clear-1")
    look = f"{address(page)}editor"
    ticket = page.locator("[name=ticket]").input_value()
    form: dict[str, str | float | bool] = {"ticket": ticket, "text": "", "then": "look"}
    page.request.post(look, form=form, headers={"Origin": address(page).rsplit("/", 2)[0]})
    expect(page.locator("article.theirs")).to_have_count(1)
    expect(page.locator("article.theirs")).not_to_be_in_viewport()
    for _ in range(3):
        page.wait_for_event("response", lambda it: "/live-1" in it.url)
    other.reload()
    page.goto("about:blank")
    press(other, "Clear them")
    expect(other.locator("article")).to_have_text(["Out of sight" + demo["newsroom"]])
    expect(other.locator("[data-unseen]")).to_have_count(0)


@pytest.mark.parametrize("scripts", [False])
def test_without_scripts_only_the_reply_that_a_screen_opened_at_is_seen_unasked(
    visit: Visit, owner: Phone, demo: Demo, scripts: bool
) -> None:
    owner.json("send", "--to", demo["newsroom"], "threefold")
    for text in ("First" + "\nline" * 80, "Second", "Third"):
        answer(demo, "threefold", text)
    with owner.serving() as url:
        page = unlock(visit(url, viewport=SMALL, java_script_enabled=scripts), owner)
        until(lambda: "Third" in page.request.get(address(page, "live-1")).text())
        page.click("a.thread")
        press(page, "Look for replies")
        expect(page.locator("[data-unseen]")).to_have_count(2)
        press(page, "I have read these replies")
        expect(page.locator("[data-unseen]")).to_have_count(0)


@pytest.mark.parametrize("scripts", [False])
def test_without_scripts_an_answer_has_seen_the_reply_that_its_screen_opened_at(
    visit: Visit, owner: Phone, demo: Demo, scripts: bool
) -> None:
    word = owner.passphrase.replace(" ", "")
    owner.json("send", "--to", demo["newsroom"], word)
    answer(demo, word, "May we print your name?")
    with owner.serving() as url:
        page = unlock(visit(url, viewport=SMALL, java_script_enabled=scripts), owner)
        until(lambda: "your name" in page.request.get(address(page, "live-1")).text())
        page.click("a.thread")
        page.fill("#text", "Gladly")
        press(page, "Send")
        until(lambda: found(demo, f"{word} Gladly"))
    assert b"before the source had" not in at_desk(demo, "export", found(demo, word)[0]["id"])


def test_sending_a_text_leaves_an_equal_draft_elsewhere(page: Page, demo: Demo) -> None:
    begin_conversation(page, demo, "Opening")
    page.fill("#text", "Said twice")
    page.get_by_label("Back").click()
    write(page, demo, "Said twice")
    press(page, "Send")
    expect(page.locator("article.mine .text")).to_have_text("Said twice")
    page.goto(address(page, "thread-1"))
    assert page.input_value("#text") == "Said twice"


def test_a_draft_with_no_room_is_not_called_saved(visit: Visit, owner: Phone, demo: Demo) -> None:
    with owner.serving() as url:
        page = unlock(visit(url), owner)
        write(page, demo, "The last that fitted")
        settle(page)
        page.fill("#text", "word " * 50_000)
        settle(page)
        assert "could not be saved" in page.inner_text("#trouble")
        press(page, "Lock")
        expect(unlock(page, owner).get_by_role("alert")).to_contain_text("no room")
    with owner.serving() as url:
        expect_draft(unlock(visit(url), owner), "The last that fitted")


def test_a_deletion_takes_no_draft_that_it_did_not_warn_of(page: Page, demo: Demo) -> None:
    begin_conversation(page, demo, "Asked about")
    press(page, "Delete")
    expect(page.get_by_text("Delete for good")).to_be_visible()
    other = second_tab(page, "thread-1")
    other.fill("#text", "Typed since")
    settle(other)
    press(page, "Delete for good")
    expect(page.get_by_role("alert")).to_contain_text("has changed")


def test_a_full_outbox_is_named_only_while_it_is_full(visit: Visit, own_demo: Demo) -> None:
    page = visit(own_demo["source_url"])
    start(page)
    send(page, own_demo, "Stored")
    with frozen(own_demo, "relay"):
        for number in range(8):
            page.fill("#text", f"Waiting {number}")
            press(page, "Send")
            expect(page.locator("article.mine")).to_have_count(number + 2)
        page.fill("#text", "One too many")
        press(page, "Send")
        expect(page.get_by_role("alert")).to_be_visible()
        expect(page.get_by_text("on their way")).to_be_visible()
    expect(page.get_by_text("on their way")).to_have_count(0)
    expect(page.locator("#text")).to_have_value("One too many")


@either_way
def test_a_wrong_passphrase_stays_in_its_form_once(locked: Page, owner: Phone) -> None:
    wrong = owner.passphrase + "s"
    type_phrase(locked, wrong)
    expect(locked.get_by_role("alert")).to_contain_text("opens nothing")
    assert locked.input_value("#phrase") == wrong
    locked.reload()
    assert locked.input_value("#phrase") == ""


def test_a_newsroom_that_is_reached_later_can_be_chosen_without_a_reload(
    visit: Visit, own_demo: Demo, tmp_path: Path
) -> None:
    with ExitStack() as stack:
        with frozen(own_demo, "witness"):
            owner = Phone(own_demo, tmp_path / "phone")
            page = unlock(visit(stack.enter_context(owner.serving())), owner)
            press(page, "Write to a newsroom")
            expect(page.locator("#newsroom")).to_contain_text("not reachable yet")
        expect(page.locator("#newsroom option")).to_have_text(["Choose one", own_demo["newsroom"]])


def test_every_kind_of_separator_keeps_two_numbers_apart(page: Page, demo: Demo) -> None:
    marks = "\v\f\x1c\x1d\x1e\x1f\x85\u2028\u2029\u2063"
    begin_conversation(page, demo, " ".join(f"12{mark}34" for mark in marks))
    drawn = page.locator("article .text").evaluate(
        """text => {
            const [walk, range, all] = [document.createTreeWalker(text, 4), new Range(), []];
            while (walk.nextNode()) for (const { index } of walk.currentNode.data.matchAll(/[23]/g)) {
                range.setStart(walk.currentNode, index);
                range.setEnd(walk.currentNode, index + 1);
                all.push(range.getBoundingClientRect().toJSON());
            }
            return all;
        }"""
    )
    shoot(page, "separators")
    for mark, two, three in zip(marks, drawn[::2], drawn[1::2], strict=True):
        assert three["top"] > two["top"] or three["left"] > two["right"] + 1, ascii(mark)


def test_a_double_tap_on_a_new_passphrase_opens_the_vault_though_its_first_answer_is_lost(
    locked: Page,
) -> None:
    press(locked, "Get a new passphrase")
    passphrase = words(locked)
    # A browser drops the answer to the first tap, and with it any cookie.
    first = Screens(address(locked))
    [cookie] = locked.context.cookies()
    first.browser.addheaders.append(("Cookie", f"session={cookie['value']}"))
    with locked.expect_navigation():
        first.post("start", phrase=passphrase)
    expect(locked.locator("h1")).to_have_text("Your messages", timeout=5000)


@pytest.mark.parametrize("scripts", [False])
def test_a_text_that_is_too_large_for_a_form_stays_in_it_until_a_lock(
    page: Page, owner: Phone, demo: Demo
) -> None:
    write(page, demo, "")
    field = page.locator("#text")
    # A form takes three bytes for each of these characters. Laying them out would take long.
    field.evaluate("it => { it.hidden = true; it.value = '?'.repeat(2_000_000) }")
    press(page, "Keep my text")
    expect(page.frame_locator("#refusal").get_by_role("alert")).to_contain_text("far too long")
    shoot(page, "too-large")
    assert field.evaluate("it => it.value.length") == 2_000_000
    press(page, "Lock")
    expect(unlock(page, owner).get_by_role("alert")).to_contain_text("neither sent nor kept")
