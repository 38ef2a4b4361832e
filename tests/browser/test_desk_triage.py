"""Deleting, the keyboard, and what an open page says of the line."""

import re
from pathlib import Path

from playwright.sync_api import Page, expect

from newsroom import COLLEAGUE, Newsroom

from .desk_steps import click, either_way, enter, key, open_thread, rows, search, second_tab
from .steps import Visit, shoot


@either_way
def test_a_deletion_takes_what_its_own_tab_listed_and_can_be_undone(
    editor: Page, newsroom: Newsroom
) -> None:
    spam, real = newsroom.tips(3), newsroom.tips(2)
    search(editor, spam)
    search(second_tab(editor), real)
    editor.check("#all")
    click(editor, "#threads [value=delete]")
    expect(editor.locator("#question h1")).to_have_text("Delete 3 threads?")
    expect(editor.locator("#question .preview")).to_have_text([spam] * 3)
    assert len(newsroom.find(spam)) == 3
    shoot(editor, "desk-question")
    click(editor, "#question button")
    assert (len(newsroom.find(spam)), len(newsroom.find(real))) == (0, 2)

    click(editor, "#undo")
    expect(rows(editor)).to_have_count(3)
    for _ in range(2):
        editor.go_back()
        expect(editor.locator("#threads")).to_be_visible()
    assert len(newsroom.find(spam)) == 3


def test_a_cancelled_deletion_does_not_make_the_next_one_take_the_spared_thread(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(3)
    spared, doomed, last = newsroom.find(word)
    search(editor, word)
    editor.keyboard.press("j")
    key(editor, "#")
    key(editor, "Escape")
    expect(editor.locator(f"#row-{spared}")).to_be_focused()
    editor.keyboard.press("j")
    key(editor, "#")
    key(editor, "Enter")
    assert newsroom.find(word) == [spared, last]
    expect(editor.locator(f"#row-{last}")).to_be_focused()
    key(editor, "z")
    assert newsroom.find(word) == [spared, doomed, last]


def test_s_stars_and_unstars_a_row_a_selection_and_an_open_thread_and_keeps_the_focus(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(2)
    second = editor.locator(f"#row-{newsroom.find(word)[1]}")
    search(editor, word)
    editor.keyboard.type("jj")

    def star_and_unstar(count: int) -> None:
        for starred in (count, 0):
            key(editor, "s")
            expect(editor.locator("#threads .star")).to_have_count(starred)
            expect(second).to_be_focused()

    star_and_unstar(1)
    editor.keyboard.type("*")
    star_and_unstar(2)
    editor.keyboard.type("*")
    key(editor, "Enter")
    star_and_unstar(1)


def test_typing_a_name_after_a_assigns_the_thread_and_does_nothing_else(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.spare_tip()
    open_thread(editor, word).keyboard.type("aMuhammad")
    editor.keyboard.press("Enter")
    editor.keyboard.press("Escape")
    editor.keyboard.type("asiobhan o")
    shoot(editor, "desk-assign")
    key(editor, "Enter")
    [row] = newsroom.run("list", word)["threads"]
    assert row["assignee"] == COLLEAGUE
    assert not (row["held"] or row["muted"] or row["starred"] or row["unread"])


def test_the_export_menu_opens_closes_and_downloads_from_the_keyboard(
    editor: Page, newsroom: Newsroom
) -> None:
    word, menu = newsroom.spare_tip(), editor.locator("#export-menu")
    open_thread(editor, word).keyboard.press("e")
    expect(menu).to_be_visible()
    editor.keyboard.press("Escape")
    expect(menu).to_be_hidden()
    with editor.expect_download() as download:
        for name in ("e", "ArrowUp", "ArrowUp", "Enter"):
            editor.keyboard.press(name)
    name = editor.inner_text("#head h2").lower().replace(" ", "-")
    assert re.fullmatch(rf"{name}-\d{{4}}-\d\d-\d\d\.csv", download.value.suggested_filename)
    assert word in Path(download.value.path()).read_text()
    expect(menu).to_be_hidden()


def test_a_ticked_box_stops_no_update_and_stays_ticked(editor: Page, newsroom: Newsroom) -> None:
    [ticked] = newsroom.find(newsroom.spare_tip())
    editor.check(f"#tick-{ticked}")
    expect(rows(editor).filter(has_text=newsroom.tips(1))).to_be_visible()
    expect(editor.locator("#threads :checked")).to_have_id(f"tick-{ticked}")


def test_an_override_reverses_nothing(editor: Page, newsroom: Newsroom) -> None:
    newsroom.receive(["invoice\u202egnp.exe"])
    open_thread(editor, "invoice")
    reads_forward = """text => {
        const [range, end] = [new Range(), text.lastChild];
        const left = (at) => (range.setStart(end, at), range.setEnd(end, at + 1),
            range.getBoundingClientRect().left);
        return left(end.length - 3) < left(end.length - 1);
    }"""
    shoot(editor, "desk-override")
    for text in ("article .text", "#threads .preview"):
        assert editor.locator(text).evaluate(reads_forward), text


def test_an_outage_is_reported_whether_it_began_before_the_unlock_or_after(
    visit: Visit, newsroom: Newsroom
) -> None:
    def expect_outage(page: Page) -> None:
        expect(page.locator("#health b")).to_have_text("Mailbox unreachable")
        expect(page.locator("#warnings")).to_contain_text("0 of 3")
        assert "arrived" not in page.inner_text("#health")

    word = newsroom.spare_tip()
    with newsroom.serving() as url:
        with newsroom.outage():
            page = open_thread(enter(visit(url), newsroom), word)
            expect_outage(page)
            page.fill("#reply-text", "Held up")
            click(page, "#send")
            click(page, "#delete")
            expect(page.locator("#question")).to_contain_text("Reply still leaving")
            click(page, "#cancel")
        expect(page.locator("article.newsroom .badge")).to_have_text("waiting for the source")
        expect(page.locator("#health")).to_contain_text(re.compile("open.*arrived"))
        rows(page).locator("input").check()
        with newsroom.outage():
            expect_outage(page)
            shoot(page, "desk-outage")


def test_cancel_keeps_the_ticks(editor: Page, newsroom: Newsroom) -> None:
    search(editor, newsroom.spare_tip())
    rows(editor).locator("input").check()
    key(editor, "#")
    click(editor, "#cancel")
    assert rows(editor).locator("input").is_checked()
