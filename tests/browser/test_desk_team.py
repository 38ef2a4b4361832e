"""A desk that several people share, on its pages."""

from urllib.parse import urlsplit

from playwright.sync_api import Page, expect

from newsroom import COLLEAGUE, Newsroom

from .desk_steps import click, either_way, enter, key, open_thread, set_up_factor, sign_in_with
from .steps import Visit


@either_way
def test_a_second_factor_is_set_up_ends_other_sessions_and_is_asked_for(
    editor: Page, served: str, visit: Visit, newsroom: Newsroom
) -> None:
    name, thief = newsroom.demo["desk_name"], enter(visit(served), newsroom)
    editor.click("#to-settings")
    editor.click("#to-factor")
    app, spares = set_up_factor(editor, newsroom)
    expect(thief.locator("#login")).to_be_visible()
    ticket = newsroom.run("second-factor", "ticket", "--code", spares[0])["ticket"]
    for code, why in [("", "give the code"), (spares[0], "is wrong"), (ticket, "is wrong")]:
        sign_in_with(thief, newsroom, name, code)
        assert why in thief.inner_text("#login .notice")
    sign_in_with(thief, newsroom, name, app.code())
    assert thief.is_visible("#threads")
    editor.click("#to-factor")
    expect(editor.locator("#factor")).to_contain_text("7 recovery codes")
    editor.fill("#factor [name=current]", newsroom.demo["desk_passphrase"])
    editor.fill("#factor [name=code]", spares[1])
    editor.click("#off")
    expect(editor.locator("#access")).to_contain_text("Off.")


def test_where_it_is_required_a_member_without_one_sees_nothing_else(
    editor: Page, colleague: Page, newsroom: Newsroom
) -> None:
    click(editor, "#to-settings")
    editor.fill("#requirement [name=current]", newsroom.demo["desk_passphrase"])
    click(editor, "#requirement button")
    colleague.click("#inbox-folder")
    for page in (editor, colleague):
        expect(page.locator("#desk.bare")).to_contain_text("requires a second factor")
    _, spares = set_up_factor(editor, newsroom)
    newsroom.run("second-factor", "require", "--undo", "--code", spares[0])
    newsroom.run("second-factor", "off", "--code", spares[1])


def test_a_right_that_is_taken_away_leaves_an_open_page_and_the_log_names_who_exported(
    editor: Page, colleague: Page, newsroom: Newsroom
) -> None:
    name = open_thread(colleague, newsroom.spare_tip()).inner_text("#head h2")
    colleague.click("#export")
    with colleague.expect_download():
        colleague.click("#export-menu [value=txt]")
    click(editor, "#to-settings")
    hers = editor.locator("#staff details", has_text=COLLEAGUE)
    hers.locator("summary").click()
    for right in ("no-export", "no-erase"):
        hers.locator(f"[name={right}]").check()
    hers.locator("[name=current]").fill(newsroom.demo["desk_passphrase"])
    hers.locator("[name=current]").press("Enter")
    expect(hers.locator("summary")).to_contain_text("no export")
    expect(colleague.locator("#export, #delete")).to_have_count(0)
    click(editor, "#to-log")
    assert f"{COLLEAGUE} exported 1 thread\n{name}" in editor.inner_text("#log")


def test_a_bookmark_outlasts_a_restart_and_opens_nothing_without_signing_in(
    visit: Visit, newsroom: Newsroom
) -> None:
    with newsroom.serving() as first:
        page = enter(visit(first), newsroom)
        click(page, "#to-settings")
        bookmark = page.inner_text("#bookmark")
        assert newsroom.run("link", "--bookmark") == {"url": bookmark}
        page.goto("about:blank")
    with newsroom.serving() as second:
        # Each start here has another port.
        bookmark = urlsplit(second)._replace(path=urlsplit(bookmark).path).geturl()
        page = visit(bookmark)
        assert urlsplit(second).path.strip("/") not in page.content() + page.url
        assert enter(page, newsroom).url.startswith(second) and page.is_visible("#threads")
        [cookie] = page.context.cookies()
        assert cookie["path"] == urlsplit(second).path
        stolen = page.request.get(bookmark, headers={"cookie": f"session={cookie['value']}"})
        assert stolen.url == bookmark + "login"


def test_identical_tips_are_one_row_that_opens_out_and_is_deleted_whole(
    editor: Page, newsroom: Newsroom
) -> None:
    word = newsroom.tips(6)
    click(editor, "#inbox-folder")
    group = editor.locator("#threads li", has_text=word)
    assert "6 identical tips" in group.inner_text()
    click(editor, f"#threads li:has-text('{word}') a")
    assert group.count() == 6 and editor.inner_text("#sweep") == "Delete all 6…"
    assert all(row["unread"] for row in newsroom.run("list", word)["threads"])
    starred = newsroom.find(word)[0]
    newsroom.run("mark", "star", starred)
    click(editor, "#inbox-folder")
    group.filter(has_text="5 identical tips").locator("input").check()
    key(editor, "#")
    click(editor, "#question .primary")
    assert newsroom.find(word) == [starred]
