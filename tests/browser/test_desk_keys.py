"""A shortcut reaches the thread that was meant, and typing reaches its box, however fast."""

import json
from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from newsroom import Newsroom

from .desk_steps import await_turns, click, delay, key, loading, open_thread, rows, search
from .steps import settle
from .timing import slow_answers, type_without_a_pause

REPLY, NOTES = "#reply-text", "#notes-text"
SENTENCE = "Thanks, she must hear us"


def marks(newsroom: Newsroom, word: str) -> list[set[str]]:
    threads = newsroom.run("list", word)["threads"]
    return [{mark for mark in ("starred", "held", "muted") if one[mark]} for one in threads]


def test_a_second_shortcut_acts_on_the_open_thread_though_it_has_left_the_list(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    first, second = newsroom.find(word)
    click(editor, "#unread-folder")
    click(editor, f"#row-{first}")
    key(editor, "h")
    key(editor, "m")
    assert marks(newsroom, word) == [{"held", "muted"}, set()]
    editor.keyboard.press("j")
    expect(editor.locator(f"#row-{second}")).to_be_focused()


def test_a_row_that_leaves_the_list_does_not_pass_the_next_shortcut_to_its_neighbour(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    first, second = newsroom.find(word)
    editor.reload()
    editor.focus(f"#row-{first}")
    key(editor, "m")
    editor.keyboard.type("sj")
    expect(editor.locator(f"#row-{second}")).to_be_focused()
    assert marks(newsroom, word) == [{"muted"}, set()]


def test_keys_typed_while_pages_load_do_what_they_would_have_done_slowly(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.spare_tip()
    search(editor, word)
    delay(editor, 300)
    editor.keyboard.type(f"j\nsr{SENTENCE}\nsoon!", delay=30)
    editor.keyboard.press("Backspace")
    editor.keyboard.press("Control+Enter")
    editor.keyboard.insert_text("谢谢 ")
    editor.keyboard.type(SENTENCE, delay=60)
    sent = editor.locator("article.newsroom .text")
    expect(sent).to_have_count(1)
    expect(editor.locator(REPLY)).to_have_value(f"谢谢 {SENTENCE}")
    assert sent.text_content() == f"{SENTENCE}\nsoon"
    assert marks(newsroom, word) == [{"starred"}]


def test_typing_goes_on_in_its_box_after_a_click_on_send_and_after_a_reload(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.spare_tip()
    open_thread(editor, word).fill(REPLY, "First")
    click(editor, "#send")
    editor.keyboard.type("she must")
    expect(editor.locator("#threads .badge")).to_have_text("Draft")
    settle(editor)
    editor.reload()
    editor.keyboard.type(" hush")
    assert editor.input_value(REPLY) == "she must hush"
    assert marks(newsroom, word) == [set()]


def test_a_sentence_with_no_box_to_go_to_runs_no_shortcut(editor: Page, newsroom: Newsroom) -> None:
    word = newsroom.spare_tip()
    search(editor, word)
    type_without_a_pause(editor, [*f"j{SENTENCE}", "Backspace", *"must hush"])
    editor.keyboard.press("Escape")
    editor.keyboard.press("x")
    expect(rows(editor).locator("input")).to_be_checked()
    assert marks(newsroom, word) == [set()]


def test_a_shortcut_that_does_not_apply_leaves_the_next_keys_alone(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.spare_tip()
    search(editor, word)
    type_without_a_pause(editor, [*"rnzjzs"])
    await_turns(editor)
    assert marks(newsroom, word) == [{"starred"}]


def test_keys_act_on_the_outlined_row_and_not_on_the_open_thread(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(3)
    opened, _, last = newsroom.find(word)
    click(editor, "#inbox-folder")
    click(editor, f"#row-{opened}")
    # The muted row leaves the inbox, and the key after that has no thread.
    type_without_a_pause(editor, [*"jumhjs"])
    await_turns(editor)
    assert editor.input_value("#reader [name=thread]") == opened
    type_without_a_pause(editor, [*f"r{SENTENCE}"])
    await_turns(editor)
    assert marks(newsroom, word) == [set(), {"muted"}, {"starred"}]
    assert editor.input_value("#reader [name=thread]") == last
    assert editor.input_value(REPLY) == SENTENCE


def test_back_and_forward_on_a_slow_link_never_move_the_address_by_themselves(
    editor: Page, newsroom: Newsroom
) -> None:
    thread, visited = open_thread(editor, newsroom.spare_tip()).url, list[str]()
    editor.on("framenavigated", lambda frame: visited.append(frame.url))
    with loading(editor), slow_answers(editor, "*folder=*"):
        editor.go_back()
        editor.go_forward()
    await_turns(editor)
    expect(editor.locator("#reader")).to_be_visible()
    assert visited[1:] == [thread]


def test_what_is_pasted_and_edited_while_a_page_loads_comes_out_as_typed(
    editor: Page, newsroom: Newsroom
) -> None:
    search(editor, newsroom.spare_tip())
    editor.fill("#words", "pasted")
    with slow_answers(editor, "*thread=*"):
        keys = ["Control+a", "Control+c", "Escape", "j", "Enter", "r", "a", "Control+v", "c"]
        for name in [*keys, "ArrowLeft", "b", "Home", "Delete", "A", "End", "!"]:
            editor.keyboard.press(name)
    await_turns(editor)
    assert editor.input_value(REPLY) == "Apastedbc!"


def test_the_menus_act_on_the_ticked_threads_and_not_on_the_open_one(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(3)
    opened, *ticked = newsroom.find(word)
    search(editor, word)
    click(editor, f"#row-{opened}")
    for thread in ticked:
        editor.check(f"#tick-{thread}")
    with editor.expect_download() as download:
        for name in ("e", "ArrowDown", "Enter"):
            editor.keyboard.press(name)
    exported = json.loads(Path(download.value.path()).read_text())
    assert {thread["id"] for thread in exported} == set(ticked)
    await_turns(editor)
    editor.keyboard.type("aeditor")
    key(editor, "Enter")
    assert {row["id"] for row in newsroom.run("list", word)["threads"] if row["assignee"]} == {
        *ticked
    }


def test_enter_on_a_tick_box_opens_its_thread_and_a_hidden_list_takes_no_key(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    search(editor, word)
    for row in reversed(rows(editor).all()):
        row.locator("input").check()
    key(editor, "Enter")
    assert editor.is_visible("#reader") and marks(newsroom, word) == [set(), set()]
    editor.set_viewport_size({"width": 960, "height": 700})
    editor.keyboard.press("x")
    assert editor.locator("#threads :checked").count() == 2
    key(editor, "s")
    assert marks(newsroom, word) == [{"starred"}, set()]


def test_keys_stay_in_their_box_though_another_is_clicked_before_the_page_comes(
    editor: Page, newsroom: Newsroom
) -> None:
    open_thread(editor, newsroom.spare_tip()).fill(NOTES, "Doubtful.")
    settle(editor)
    with slow_answers(editor, "*/act*"):
        editor.keyboard.press("Control+Enter")
        editor.keyboard.type(" Liar?")
        editor.click(REPLY)
        editor.keyboard.type("Thanks")
    await_turns(editor)
    assert [editor.input_value(box) for box in (NOTES, REPLY)] == ["Doubtful. Liar?", "Thanks"]


def test_a_click_on_send_before_the_page_comes_puts_no_note_into_an_empty_reply(
    editor: Page, newsroom: Newsroom
) -> None:
    open_thread(editor, newsroom.spare_tip()).fill(NOTES, "Checked.")
    settle(editor)
    with slow_answers(editor, "*/act*"):
        editor.keyboard.press("Control+Enter")
        editor.keyboard.type(" Our other source.")
        editor.keyboard.press("Escape")
        editor.keyboard.type("rThanks")
        editor.click("#send")
    expect(editor.get_by_role("alert")).to_contain_text("page changed")
    boxes = [editor.input_value(box) for box in (NOTES, REPLY)]
    assert boxes == ["Checked. Our other source.", "Thanks"]


def test_keys_stay_in_their_thread_though_another_is_opened_before_the_page_comes(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    first, second = newsroom.find(word)
    search(editor, word)
    click(editor, f"#row-{first}")
    editor.fill(REPLY, "Thank you.")
    settle(editor)
    with slow_answers(editor, "*/act*"):
        editor.keyboard.press("Control+Enter")
        editor.keyboard.type("hush")
        editor.click(f"#row-{second}")
        editor.click(REPLY)
        editor.keyboard.type(" now")
    expect(editor.get_by_role("alert")).to_contain_text("page changed")
    assert editor.input_value(REPLY) == "" and marks(newsroom, word) == [set(), set()]
    click(editor, f"#row-{first}")
    assert editor.input_value(REPLY) == "hush"


@pytest.mark.parametrize("first", ["", "Yes. "])
def test_typing_goes_on_in_its_box_though_send_is_clicked_again_before_the_page_comes(
    editor: Page, newsroom: Newsroom, first: str
) -> None:
    word = newsroom.spare_tip()
    open_thread(editor, word).fill(REPLY, "Thank you.")
    settle(editor)
    with slow_answers(editor, "*/act*"):
        editor.keyboard.press("Control+Enter")
        editor.keyboard.type(first)
        editor.click("#send")
        editor.keyboard.type("hush")
    await_turns(editor)
    assert editor.input_value(REPLY) == f"{first}hush" and marks(newsroom, word) == [set()]


def test_a_click_outside_the_box_while_a_page_loads_leaves_it_in_its_turn(
    editor: Page, newsroom: Newsroom
) -> None:
    open_thread(editor, newsroom.spare_tip()).fill(REPLY, "Thank you.")
    settle(editor)
    with slow_answers(editor, "*/act*"):
        editor.keyboard.press("Control+Enter")
        editor.keyboard.type("PS")
        editor.click("#messages .text")
    await_turns(editor)
    editor.keyboard.type("nThe deputy")
    assert (editor.input_value(REPLY), editor.input_value("#notes-text")) == ("PS", "The deputy")


def test_a_menu_that_is_opened_while_a_page_loads_gets_the_name_that_follows(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.spare_tip()
    open_thread(editor, word)
    with slow_answers(editor, "*/act*"):
        editor.click("#star")
        editor.click("#assign")
        editor.keyboard.type("hugo")
    await_turns(editor)
    assert editor.is_visible("#assign-menu") and marks(newsroom, word) == [{"starred"}]


def test_a_reply_that_has_gone_is_not_called_undone_after_a_second_click(
    editor: Page, newsroom: Newsroom
) -> None:
    open_thread(editor, newsroom.spare_tip()).fill(REPLY, "Thank you.")
    settle(editor)
    with slow_answers(editor, "*/act*"):
        editor.click("#send")
        editor.keyboard.press("End")
        editor.mouse.move(0, 0)
        editor.click("#send")
    await_turns(editor)
    assert "Thank you." in editor.inner_text("#messages")
    assert "nothing was" not in editor.inner_text("#desk")


def test_a_tick_that_is_made_while_a_page_loads_takes_the_next_shortcut(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    first, second = newsroom.find(word)
    search(editor, word)
    with slow_answers(editor, "*thread=*"):
        editor.click(f"#row-{first}")
        editor.click(f"#tick-{second}")
        editor.keyboard.press("h")
    await_turns(editor)
    assert marks(newsroom, word) == [set(), {"held"}]


def test_a_key_pressed_on_a_busy_page_sends_once_and_the_next_keys_wait(
    editor: Page, newsroom: Newsroom
) -> None:
    open_thread(editor, newsroom.spare_tip()).fill(REPLY, "Thank you.")
    settle(editor)
    editor.focus("#send")
    with editor.expect_console_message():
        editor.evaluate(
            "setTimeout(() => { console.log('busy'); "
            "for (const end = Date.now() + 1000; Date.now() < end; ); })"
        )
    with slow_answers(editor, "*/act*"):
        editor.keyboard.press("Enter")
        editor.keyboard.type("hush")
    await_turns(editor)
    expect(editor.locator("article.newsroom .text")).to_have_text(["Thank you."])
    assert editor.input_value(REPLY) == "hush"
