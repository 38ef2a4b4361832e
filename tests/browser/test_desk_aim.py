"""A tick, a key and a dialog mean what they showed, whatever has come since."""

from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from newsroom import Newsroom, new_word
from support import until
from terminal import Phone

from .desk_steps import await_turns, click, either_way, key, open_thread, search


def marked(newsroom: Newsroom, word: str, mark: str) -> list[bool]:
    return [row[mark] for row in newsroom.run("list", word)["threads"]]


@either_way
def test_a_ticked_group_is_muted_without_the_copy_whose_source_has_written_again(
    editor: Page, newsroom: Newsroom, tmp_path: Path, scripts: bool
) -> None:
    word, news, newest = newsroom.tips(5), new_word(), Phone(newsroom.demo, tmp_path / "phone")
    newest.json("send", "--to", newsroom.demo["newsroom"], word)
    until(lambda: len(newsroom.find(word)) == 6)
    click(editor, "#inbox-folder")
    editor.check(f"#threads li:has-text('{word}') input")
    newest.json("reply", "1", news)
    until(lambda: newsroom.find(news))
    newsroom.receive([word])
    if scripts:
        expect(editor.locator("#threads")).to_contain_text(news)
    click(editor, "#threads [value=mute]")
    assert marked(newsroom, word, "muted") == [False] * 2 + [True] * 5
    assert "left out 1 thread" in editor.inner_text("#flash")


@pytest.mark.parametrize("keys", [["a", "e", "Enter"], ["e", "Escape"], ["e", "Enter"]])
def test_a_menu_that_a_key_opened_on_one_row_draws_no_later_key_to_it(
    editor: Page, newsroom: Newsroom, keys: list[str]
) -> None:
    word = new_word()
    for _ in range(2):
        newsroom.run("note", *newsroom.find(newsroom.spare_tip()), word)
    search(editor, word)
    for name in ["j", *keys, "j"]:
        editor.keyboard.press(name)
        await_turns(editor)
    key(editor, "s")
    assert marked(newsroom, word, "starred") == [False, True]
    assert [*map(bool, marked(newsroom, word, "assignee"))] == ["a" in keys, False]


def test_typing_goes_on_in_its_box_after_a_click_on_a_tool(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.spare_tip()
    open_thread(editor, word).fill("#reply-text", "She ")
    click(editor, "#star")
    editor.keyboard.type("must ")
    await_turns(editor)
    assert marked(newsroom, word, "muted") == [False]
    editor.click("#assign")
    click(editor, "#assign-menu button >> nth=0")
    editor.keyboard.type("hush")
    await_turns(editor)
    assert editor.input_value("#reply-text") == "She must hush"
    assert marked(newsroom, word, "starred") == [True]


@either_way
def test_the_question_promises_no_undo_and_no_delivery_once_erasing_is_ticked(
    editor: Page, newsroom: Newsroom
) -> None:
    open_thread(editor, newsroom.spare_tip()).fill("#reply-text", "Thank you")
    click(editor, "#send")
    click(editor, "#delete")
    for erase in (False, True, False):
        editor.set_checked("#question [name=erase]", erase)
        said = editor.inner_text("#question p")
        assert ["can undo" in said, "still sent" in said] == [not erase] * 2
        assert ["can't be undone" in said, "withdrawn" in said] == [erase] * 2
