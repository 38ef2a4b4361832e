"""Second factors, while other pages are open and buttons are pressed twice."""

from collections.abc import Iterator
from contextlib import contextmanager

from playwright.sync_api import Page

from authenticator import Authenticator
from newsroom import COLLEAGUE, Newsroom

from .desk_steps import await_turns, click, either_way, enter, loading, open_thread, second_tab
from .steps import Visit
from .timing import click_over_and_over, slow_answers

ASK_IF_KEPT = """async () => {
  const body = new URLSearchParams(new FormData(document.querySelector("#reader")));
  await fetch("./kept", { method: "POST", body });
}"""


@contextmanager
def factor(newsroom: Newsroom) -> Iterator[list[str]]:
    """The editor has one for a while. It gives the recovery codes."""
    app = Authenticator(newsroom.run("second-factor", "begin")["secret"])
    last, *spares = newsroom.run("second-factor", "confirm", app.code())["recovery_codes"]
    try:
        yield spares
    finally:
        newsroom.run("second-factor", "off", "--code", last)


@either_way
def test_a_reply_that_is_being_written_when_a_factor_is_required_is_kept(
    served: str, visit: Visit, newsroom: Newsroom, scripts: bool
) -> None:
    word = newsroom.tips(1)
    page = open_thread(enter(visit(served, java_script_enabled=scripts), newsroom, COLLEAGUE), word)
    thread = page.url
    with factor(newsroom) as spares:
        newsroom.run("second-factor", "require", "--code", spares[0])
        page.fill("#reply-text", "An hour's work")
        # The page asks after its draft every ten seconds. Here that falls just before the answer.
        if scripts:
            with loading(page), slow_answers(page, "*/act*") as await_first:
                page.click("#send")
                await_first()
                page.evaluate(ASK_IF_KEPT)
        else:
            click(page, "#send")
        said = page.inner_text("#desk.bare")
        newsroom.run("second-factor", "require", "--undo", "--code", spares[1])
    page.goto(thread)
    assert page.input_value("#reply-text") == "An hour's work"
    assert "kept as a draft" in said and page.locator("article").count() == 1


def test_a_session_that_a_new_factor_has_ended_stays_ended_when_that_is_removed(
    editor: Page, served: str, newsroom: Newsroom
) -> None:
    editor.goto("about:blank")
    with factor(newsroom):
        pass
    editor.goto(served)
    assert editor.is_visible("#login") and enter(editor, newsroom).is_visible("#threads")


def test_a_double_click_on_unlock_signs_in_and_its_code_opens_no_other_page(
    served: str, visit: Visit, newsroom: Newsroom
) -> None:
    owner, thief = visit(served), visit(served)
    with factor(newsroom) as spares:
        for page in (owner, thief):
            page.fill("[name=name]", newsroom.demo["desk_name"])
            page.fill("[name=passphrase]", newsroom.demo["desk_passphrase"])
            page.fill("[name=code]", spares[0])
        click_over_and_over(owner, "#login button", "*/login")
        owner.wait_for_selector("#desk, #login .bad")
        assert owner.is_visible("#threads")
        thief.click("#login button")
        assert "is wrong" in thief.inner_text("#login .bad")


def test_recovery_codes_are_shown_once_and_changing_the_factor_takes_a_code(
    editor: Page, newsroom: Newsroom
) -> None:
    def press(form: str, verb: str) -> None:
        editor.fill(f"{form} [name=current]", newsroom.demo["desk_passphrase"])
        editor.click(f"{form} [value={verb}]")
        await_turns(editor)

    click(editor, "#to-settings")
    click(editor, "#to-factor")
    press("#factor", "begin")
    editor.fill("#code", Authenticator(editor.inner_text("#secret")).code())
    click(editor, "#confirm")
    spares = editor.inner_text("#recovery").split()
    assert spares[0] not in second_tab(editor).content()
    for verb in ("begin", "off"):
        editor.reload()
        press("#factor", verb)
        assert "give the code" in editor.inner_text("main")
    click(editor, "#to-settings")
    editor.click("#staff summary:has-text('second factor')")
    press("details[open]", "reset")
    assert "give the code" in editor.inner_text("main")
    newsroom.run("second-factor", "off", "--code", spares[0])


def test_whoever_signs_in_with_the_last_recovery_code_can_change_the_factor(
    served: str, visit: Visit, newsroom: Newsroom
) -> None:
    app = Authenticator(newsroom.run("second-factor", "begin")["secret"])
    last, *others = newsroom.run("second-factor", "confirm", app.code())["recovery_codes"]
    for spare in others:
        newsroom.run("second-factor", "ticket", "--code", spare)
    page = visit(served)
    page.fill("[name=code]", last)
    enter(page, newsroom).goto(served + "factor")
    page.fill("#factor [name=current]", newsroom.demo["desk_passphrase"])
    click(page, "#off")
    assert "Off." in page.inner_text("#access")
