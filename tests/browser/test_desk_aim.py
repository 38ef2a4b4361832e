"""A tick, a key and a dialog mean what they showed, whatever has come since."""

from pathlib import Path

import pytest
from playwright.sync_api import Page, expect

from newsroom import COLLEAGUE, Newsroom, new_word
from support import until
from terminal import Phone

from .desk_steps import await_turns, click, either_way, key, loading, open_thread, rows, search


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


def tops(page: Page, threads: list[str]) -> list[float]:
    top = "it => Math.round(it.getBoundingClientRect().top)"
    return [page.locator(f"#row-{thread}").evaluate(top) for thread in threads]


@pytest.mark.parametrize("aim", ["hover", "tick"])
def test_no_row_moves_while_the_list_is_aimed_at(
    editor: Page, newsroom: Newsroom, aim: str
) -> None:
    word, late = new_word(), new_word()
    for _ in range(3):
        newsroom.run("note", *newsroom.find(newsroom.spare_tip()), word)
    newsroom.receive([late])
    muted, assigned, aimed = threads = newsroom.find(word)
    [newest] = newsroom.find(late)
    search(editor, word)
    editor.hover(f"#row-{aimed}")
    if aim == "tick":
        editor.check(f"#tick-{aimed}")
        editor.mouse.move(0, 0)
    before = tops(editor, threads)
    newsroom.run("delete", muted)
    newsroom.run("assign", assigned, COLLEAGUE)
    newsroom.run("note", newest, word)
    expect(editor.locator(f"#row-{newest}")).to_be_visible()
    assert tops(editor, threads) == before
    with loading(editor):
        editor.click(f"#row-{assigned}")
    assert tops(editor, threads) == before
    assert editor.is_checked(f"#tick-{aimed}") == (aim == "tick")

    editor.click("#reorder") if aim == "tick" else editor.mouse.move(0, 0)
    expect(rows(editor).first.locator("a")).to_have_id(f"row-{newest}")
    assert rows(editor).count() == 3


# Runs as the page changes, so that the machine's speed doesn't decide whether the row has just moved.
HIT_AS_IT_MOVES = """(id) => void new MutationObserver((_, observer) => {
  if (document.getElementById(id)) return;
  observer.disconnect();
  const { x, y } = document.querySelector("#threads li a").getBoundingClientRect();
  window.hit = [document.elementFromPoint(x + 10, y + 10).closest("a") !== null];
}).observe(document.body, { childList: true, subtree: true })"""


def test_a_row_that_has_just_moved_takes_no_click(editor: Page, newsroom: Newsroom) -> None:
    word = newsroom.tips(2)
    first, second = newsroom.find(word)
    search(editor, word)
    editor.evaluate(HIT_AS_IT_MOVES, f"row-{first}")
    newsroom.run("delete", first)
    assert editor.wait_for_function("() => window.hit").json_value() == [False]
    click(editor, f"#row-{second}")


def test_opening_and_starring_keep_the_lists_place_and_a_search_that_is_half_typed(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(7)
    editor.set_viewport_size({"width": 1280, "height": 400})
    search(editor, word)
    editor.locator("#threads ul").evaluate("it => it.scrollTop = it.scrollHeight")
    thread = newsroom.find(word)[-3]
    before = tops(editor, [thread])
    editor.fill("#words", "half typ")
    click(editor, f"#row-{thread}")
    click(editor, "#star")
    assert (tops(editor, [thread]), editor.input_value("#words")) == (before, "half typ")


def test_a_colleague_called_nobody_is_not_taken_for_no_one(
    editor: Page, newsroom: Newsroom
) -> None:
    newsroom.run("add-staff", "Nobody", "--their-passphrase-file", newsroom.passphrase)
    word = newsroom.spare_tip()
    open_thread(editor, word)
    for label, assignee in [("Nobody", "Nobody"), ("Unassign", None)]:
        editor.click("#assign")
        with loading(editor):
            editor.get_by_role("button", name=label, exact=True).click()
        assert marked(newsroom, word, "assignee") == [assignee]
