"""The settings page, while its facts change and its forms are refused."""

import re

import pytest
from playwright.sync_api import Page, expect

from newsroom import COLLEAGUE, Newsroom
from support import until

from .desk_steps import click, either_way, enter
from .steps import Visit

NEW = "five words that are new"


def test_open_settings_follow_the_desk_and_leave_what_is_being_typed(
    editor: Page, newsroom: Newsroom
) -> None:
    click(editor, "#to-settings")
    settings = editor.locator("#settings")
    editor.fill("#add [name=name]", "Half a na")
    newsroom.run("rotate", "--cut-off-backups")
    newsroom.run("set", "--retention-days", "45")
    newsroom.run("add-staff", "Late Comer", "--their-passphrase-file", newsroom.passphrase)
    expect(settings).to_contain_text(re.compile("Last backupNever.*Late Comer"))
    expect(settings).to_contain_text(f"Reading key {newsroom.run('status')['reading_key'] + 1}")
    expect(editor.locator("[name=retention_days]")).to_have_value("45")
    editor.fill("#backup [name=current]", newsroom.demo["desk_passphrase"])
    with editor.expect_download():
        editor.click("#backup button")
    expect(editor.locator("#backup")).not_to_contain_text("Never")
    assert editor.input_value("#backup [name=current]") == ""
    assert editor.input_value("#add [name=name]") == "Half a na"


@either_way
def test_a_wrong_passphrase_leaves_its_form_filled_in(
    editor: Page, newsroom: Newsroom, scripts: bool
) -> None:
    def add(**fields: str) -> None:
        for field, value in fields.items():
            editor.fill(f"#add [name={field}]", value)
        editor.click("#add button")

    name = f"Noor {scripts}"
    click(editor, "#to-settings")
    editor.check("#add [name=admin]")
    add(name=name, passphrase=NEW, again=NEW, current="a slip")
    expect(editor.locator("#flash")).to_contain_text("not your passphrase")
    assert editor.input_value("#add [name=name]") == name and NEW not in editor.content()
    again = {} if scripts else {"passphrase": NEW, "again": NEW}
    add(**again, current=newsroom.demo["desk_passphrase"])
    expect(editor.locator("#flash")).to_have_text("Added.")
    assert [name, True] in newsroom.run("status")["staff"]


def withdraw(page: Page, newsroom: Newsroom, right: str) -> None:
    """Fills in the colleague's form."""
    click(page, "#to-settings")
    page.locator("#staff summary", has_text=COLLEAGUE).click()
    page.check(f"details[open] [name=no-{right}]")
    page.fill("details[open] [name=current]", newsroom.demo["desk_passphrase"])


def test_saving_one_right_does_not_give_back_another(
    editor: Page, served: str, visit: Visit, newsroom: Newsroom
) -> None:
    other = enter(visit(served), newsroom)
    withdraw(editor, newsroom, "export")
    withdraw(other, newsroom, "erase")
    for page in (other, editor):
        click(page, "details[open] [value=permit]")
    assert "no export no erasure" in editor.inner_text("#staff")


def test_open_settings_follow_the_desk_though_a_colleague_has_a_restriction(
    editor: Page, newsroom: Newsroom
) -> None:
    theirs = ["--their-passphrase-file", str(newsroom.passphrase)]
    newsroom.run("add-staff", "Intern", "--no-export", *theirs)
    click(editor, "#to-settings")
    newsroom.run("add-staff", "Later Still", *theirs)
    expect(editor.locator("#staff")).to_contain_text("Later Still")


@either_way
def test_a_colleagues_hand_over_words_are_replaced_only_once_they_have_been_shown(
    editor: Page, newsroom: Newsroom, scripts: bool
) -> None:
    mine, theirs = f"Box 12 {scripts}", f"Box 12 is watched {scripts}"
    click(editor, "#to-settings")
    editor.fill("#hand-over", mine)
    newsroom.run("set", "--hand-over", theirs)
    editor.click("#publish")
    assert "not published yet" in editor.inner_text("#flash")
    assert theirs in editor.inner_text("#larger") and editor.input_value("#hand-over") == mine
    assert newsroom.run("status")["hand_over"] == theirs
    editor.mouse.move(0, 0)
    click(editor, "#publish")
    assert newsroom.run("status")["hand_over"] == mine


@either_way
def test_saving_one_card_leaves_what_is_typed_in_the_others(editor: Page) -> None:
    typed = {"#hand-over": "Half an addr", "#add [name=name]": "Half a na"}
    click(editor, "#to-settings")
    for field, text in typed.items():
        editor.fill(field, text)
    editor.check("#add [name=no-export]")
    editor.fill("#days", "120")
    click(editor, "#rules")
    assert {field: editor.input_value(field) for field in typed} == typed
    assert editor.is_checked("#add [name=no-export]")


@either_way
def test_a_card_that_outlasts_a_save_is_not_saved_by_it_and_undoes_no_colleagues_change(
    editor: Page, newsroom: Newsroom
) -> None:
    newsroom.run("set", "--retention-days", "90", "--work-bits", "0")
    click(editor, "#to-settings")
    editor.fill("#days", "121")
    editor.fill("#hand-over", "Box 7")
    newsroom.run("set", "--work-bits", "1")
    click(editor, "#publish")
    assert newsroom.run("status")["retention_days"] == 90
    click(editor, "#rules")
    now = newsroom.run("status")
    assert (now["retention_days"], now["work_bits"], now["hand_over"]) == (121, 1, "Box 7")


# The next download comes a byte at each `slow.drip()`, until `slow.open()` or `slow.cut()`.
SLOW_LINE = """() => {
  const direct = fetch;
  window.fetch = async (...request) => {
    const response = await direct(...request);
    if (window.slow || !response.headers.has("content-disposition")) return response;
    let bytes = new Uint8Array(await response.arrayBuffer());
    const slowed = new Response(new ReadableStream({ start(body) {
      request[1].signal.onabort = () => body.error();
      window.slow = {
        drip: () => (body.enqueue(bytes.slice(0, 1)), void (bytes = bytes.slice(1))),
        open: () => (body.enqueue(bytes), body.close()),
        cut: () => body.error(),
      };
    } }), response);
    return Object.defineProperty(slowed, "url", { value: response.url });
  };
}"""


@pytest.fixture
def downloading(editor: Page, newsroom: Newsroom) -> Page:
    """A desk with no backup, whose first has begun to come."""
    newsroom.run("rotate", "--cut-off-backups")
    click(editor, "#to-settings")
    editor.clock.install()
    editor.reload()
    editor.evaluate(SLOW_LINE)
    editor.fill("#backup [name=current]", newsroom.demo["desk_passphrase"])
    editor.click("#backup button")
    until(lambda: editor.evaluate("Boolean(window.slow)"))
    return editor


def test_a_backup_that_takes_minutes_to_come_is_saved(downloading: Page) -> None:
    for _ in range(3):
        downloading.evaluate("slow.drip()")
        downloading.clock.fast_forward("01:00")
    expect(downloading.locator("#flash")).to_contain_text("Downloading")
    with downloading.expect_download():
        downloading.evaluate("slow.open()")
    expect(downloading.locator("#last-backup")).not_to_contain_text("Never")


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_backup_that_is_cut_short_says_so_and_does_not_count(
    downloading: Page, newsroom: Newsroom, is_silent: bool
) -> None:
    downloading.evaluate("slow.drip()" if is_silent else "slow.cut()")
    downloading.clock.fast_forward("03:00")
    expect(downloading.locator("#flash.bad")).to_contain_text("cut short")
    assert newsroom.run("status")["backed_up"] is None


def test_nor_does_a_backup_count_that_is_cut_off_while_it_comes(
    downloading: Page, newsroom: Newsroom
) -> None:
    newsroom.run("rotate", "--cut-off-backups")
    downloading.evaluate("slow.open()")
    expect(downloading.locator("body[aria-busy]")).to_have_count(0)
    assert newsroom.run("status")["backed_up"] is None
    expect(downloading.locator("#flash.bad")).to_contain_text("Download another")


@pytest.mark.parametrize("line", ["opens", "is cut", "stalls"])
def test_a_lock_empties_the_page_and_says_how_its_download_ends(
    downloading: Page, line: str
) -> None:
    # As when its session has lapsed.
    downloading.context.clear_cookies()
    cover = downloading.locator("#cover")
    expect(cover).to_contain_text("Downloading")
    assert downloading.locator("#desk").count() == 0
    if line == "is cut":
        downloading.evaluate("slow.cut()")
    elif line == "stalls":
        downloading.clock.fast_forward("03:00")
    else:
        with downloading.expect_download():
            downloading.evaluate("slow.open()")
    expect(cover).to_contain_text("won't count it as a backup" if line == "opens" else "cut short")
    cover.get_by_role("button").click()
    expect(downloading.locator("#login")).to_be_visible()
