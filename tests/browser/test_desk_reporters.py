"""What is for some reporters alone."""

import subprocess
import time
from pathlib import Path

import requests
from playwright.sync_api import Page, expect

from newsroom import COLLEAGUE, Newsroom, new_word
from reverse_proxy import behind_nginx
from support import until
from terminal import Phone

from .desk_steps import (
    click,
    either_way,
    enter,
    key,
    open_thread,
    rows,
    search,
    set_up_factor,
    sign_in_with,
)
from .source_steps import expect_draft, unlock
from .steps import Visit, press, shoot


@either_way
def test_a_thread_is_named_labelled_and_restricted_and_leaves_a_colleagues_screen(
    editor: Page, colleague: Page, newsroom: Newsroom
) -> None:
    word, me = newsroom.spare_tip(), newsroom.demo["desk_name"]
    title, label = f"The <clerk> {word}", f"port {word[:4]}"
    open_thread(colleague, word)
    open_thread(editor, word).fill("#reply-text", "Half a reply")
    editor.click("#details")
    editor.fill("#title", title)
    editor.fill("#labels", f"{label}, Légal")
    editor.get_by_label(me, exact=True).check()
    shoot(editor, "desk-details")
    editor.focus("#labels")
    key(editor, "Enter")
    expect(editor.locator("#head h2")).to_contain_text(title)
    expect(editor.locator("#audience")).to_contain_text(f"Restricted to {me}")
    assert editor.input_value("#reply-text") == "Half a reply"
    shoot(editor, "desk-restricted")
    click(editor, f"#side a:has-text('{label}')")
    expect(rows(editor)).to_contain_text([title])
    assert "port" not in editor.url

    expect(colleague.locator("#messages")).to_contain_text("no longer here")
    search(colleague, word)
    expect(rows(colleague)).to_have_count(0)
    assert label not in colleague.content()
    theirs = newsroom.command("export", newsroom.find(word)[0], "--name", COLLEAGUE)
    refused = subprocess.run(theirs, check=False, capture_output=True)
    assert b"no thread has that name" in refused.stderr

    newsroom.run("restrict", title, COLLEAGUE)
    newsroom.run("rename", title, "Clerk")
    newsroom.run("label", "--undo", "legal", "clerk")
    (found,) = newsroom.run("list", "--label", label.upper(), "--name", COLLEAGUE)["threads"]
    assert (found["title"], found["labels"], found["restricted"]) == ("Clerk", [label], True)
    expect(rows(colleague)).to_contain_text(["Clerk"])
    newsroom.run("rename", "clerk")


def test_a_reporter_comes_in_through_nginx_only_with_a_second_factor(
    visit: Visit, newsroom: Newsroom, tmp_path: Path
) -> None:
    word, passphrase = newsroom.spare_tip(), newsroom.demo["desk_passphrase"]
    newsroom.run("add-staff", "Cy", "--their-passphrase-file", newsroom.passphrase)
    with behind_nginx(newsroom, tmp_path) as desk, requests.Session() as other:
        url, other.verify, other.trust_env = desk["https_url"], desk["root"], False
        origin = url.rsplit("/", 2)[0]
        assert newsroom.run("link", "--bookmark")["url"] == url

        def refusal(name: str, code: str, passphrase: str = passphrase) -> str:
            form = {"name": name, "passphrase": passphrase, "code": code}
            began = time.monotonic()
            said = other.post(url + "login", form, headers={"Origin": origin}).text
            assert "Too many" in said or time.monotonic() - began >= 1
            return said.split('role="alert">')[1].split("<")[0]

        alike = {refusal("Cy", ""), refusal("Cy", "", "wrong"), refusal("Nobody", "123456")}
        local = enter(visit(desk["url"]), newsroom)
        click(local, "#to-settings")
        local.click("#staff summary:has-text('Cy')")
        local.fill("details[open] [name=current]", passphrase)
        click(local, "details[open] [value=invite]")
        set_up_code, page = local.inner_text("#set-up-code"), visit(url, ignore_https_errors=True)
        shoot(local, "desk-set-up-code")
        shoot(page, "desk-remote")
        sign_in_with(page, newsroom, "Cy", set_up_code)
        alike.add(refusal("Cy", set_up_code))
        page.goto(url + "?folder=all")
        assert word not in page.content()
        app, _ = set_up_factor(page, newsroom)
        click(page, "#inbox-folder")
        open_thread(page, word).fill("#reply-text", "From home. " * 4000)
        click(page, "#send")
        expect(page.locator("article.newsroom")).to_contain_text("From home.")

        (cookie,), (own,) = page.context.cookies(), local.context.cookies()
        assert cookie["name"].startswith("__Host-") and cookie["secure"] and cookie["httpOnly"]
        session, inner = f"{cookie['name']}={cookie['value']}", f"http://{desk['proxy_listen']}"

        def status(address: str, method: str = "GET", **headers: str) -> int:
            headers = {"Cookie": session, **headers}
            return other.request(
                method, address, headers=headers, allow_redirects=False
            ).status_code

        assert status(url) == 200
        assert status(url, Cookie=f"session={own['value']}; __Host-session={own['value']}") == 303
        assert status(url, Host="elsewhere.example") == 421
        assert status(origin + "/login") == 403
        assert status(url + "lock", "POST", Origin=origin.replace("https", "http")) == 403
        assert status(url.replace(origin, inner), Host=origin.removeprefix("https://")) == 403

        click(page, "[data-lock='./logout']")
        sign_in_with(page, newsroom, "Cy", code := app.code())
        assert page.is_visible("#threads")
        alike |= {refusal("Cy", code), refusal("Cy", "000000")}
        assert len(alike) == 1 and "Too many" in refusal(" CY", "000001")
        local.click("[data-lock='./lock']")
        expect(page.locator("#login")).to_be_visible()
    newsroom.run("remove-staff", "Cy")


@either_way
def test_a_source_writes_to_a_team_from_the_cards_list_and_only_its_staff_see_that(
    editor: Page, colleague: Page, visit: Visit, newsroom: Newsroom, tmp_path: Path, scripts: bool
) -> None:
    team, word, paper = "Courts & <police>", new_word(), newsroom.demo["newsroom"]
    click(editor, "#to-settings")
    editor.fill("#recipient [name=name]", team)
    editor.fill("#recipient [name=about]", "Trials and prisons")
    editor.check(f'#recipient [value="{COLLEAGUE}"]')
    editor.fill("#recipient [name=current]", newsroom.demo["desk_passphrase"])
    click(editor, "#list-recipient")
    newsroom.run("recipient", "add", "Sport", "--staff", newsroom.demo["desk_name"])
    editor.reload()
    editor.locator("#recipient").scroll_into_view_if_needed()
    shoot(editor, "desk-recipients")

    owner = Phone(newsroom.demo, tmp_path / "phone")
    until(lambda: "Sport" in owner.run("newsrooms").stdout)
    assert '"Cy"' in owner.error("send", "--to", paper, "--recipient", "Cy", word)
    with owner.serving() as url:
        page = visit(url, viewport={"width": 390, "height": 780}, java_script_enabled=scripts)
        press(unlock(page, owner), "Write to a newsroom")
        until(lambda: team in page.inner_text("#newsroom") or not page.reload())
        page.wait_for_load_state()
        page.select_option("#newsroom", label=f"{paper} › {team} · Trials and prisons")
        page.fill("#text", word)
        shoot(page, "write-to-a-team")
        press(page, "Lock")
        unlock(page, owner)
        expect_draft(page, word)
        expect(page.locator("#recipient-advice")).to_be_visible()
        press(page, "Send")
        expect(page.locator(".recipient")).to_have_text(f"To {team}")
        shoot(page, "written-to-a-team")
        until(lambda: newsroom.run("list", word, "--name", COLLEAGUE)["total"])
    expect(open_thread(colleague, word).locator("#audience")).to_contain_text(f"Written to {team}")
    shoot(colleague, "desk-written-to")
    assert newsroom.find(word) == []

    # Its next message names the team too, after a restart.
    newsroom.run("delete", "--for-good", "--name", COLLEAGUE, colleague.inner_text("#head h2"))
    owner.json("reply", "1", word + " again")
    owner.json("send", "--to", paper, "--recipient", "sport", word + " football")
    theirs = ("list", word, "--name", COLLEAGUE)
    until(lambda: newsroom.run(*theirs)["total"] and newsroom.find(word))
    assert [one["written_to"] for one in newsroom.run(*theirs)["threads"]] == [team]
    assert [one["written_to"] for one in newsroom.run("list", word)["threads"]] == ["Sport"]
    click(editor, "#listed [value='unlist Sport']")
    assert newsroom.run("recipient", "remove", team) == {"recipients": []}
