"""The source's page in each of its languages."""

import re

import pytest
from playwright.sync_api import Page, expect

from support import ROOT, until
from terminal import Demo, Phone, answer

from .source_steps import address
from .steps import Visit, shoot, type_phrase, words


def catalogue(tag: str) -> dict[str, str]:
    files = (ROOT / f"crates/apps/{crate}/locales/{tag}.ftl" for crate in ("web", "source"))
    return dict(
        re.findall(r"^([\w-]+) = (.*)$", "".join(file.read_text() for file in files), re.MULTILINE)
    )


def expect_no_english(page: Page, tag: str, screen: str) -> None:
    page.wait_for_load_state()
    shoot(page, f"{tag}-{screen}")
    own, shown = catalogue(tag), page.inner_text("main")
    english = [text for key, text in catalogue("en").items() if text != own[key] and " " in text]
    assert [text for text in english if text in shown] == []
    assert own["machine-translated"] in shown and "{" not in shown
    assert page.locator("bdi[lang=en]").count() == 0
    assert page.evaluate("document.documentElement.scrollWidth <= innerWidth")


@pytest.mark.parametrize("locale", ["es-MX", "fr-CA", "ru", "ar-EG"])
def test_a_source_gets_from_a_new_passphrase_to_a_reply_in_the_browsers_language(
    visit: Visit, owner: Phone, demo: Demo, locale: str
) -> None:
    tag = locale[:2]
    said = catalogue(tag)

    def go(message: str, screen: str) -> None:
        with page.expect_navigation():
            page.locator(f'main :is(a, button):text-is("{said[message]}")').click()
        expect_no_english(page, tag, screen)

    with owner.serving() as url:
        page = visit(url, locale=locale, viewport={"width": 340, "height": 700})
        expect(page.locator("html")).to_have_attribute("lang", tag)
        type_phrase(page, "not the words")
        expect(page.get_by_role("alert")).to_have_text(said["said-wrong-passphrase"])
        expect_no_english(page, tag, "locked")
        go("begin", "words")
        page.fill("#phrase", words(page))
        go("passphrase-use", "home")
        go("write", "write")
        until(lambda: said["unreachable"] not in page.inner_text("#newsroom"))
        page.select_option("#newsroom", label=demo["newsroom"])
        page.fill("#text", f"{said['welcome']} polyglot{tag}")
        expect(page.locator("#length")).to_contain_text(said["script-length"].split("}")[2][:5])
        go("send", "sent")
        answer(demo, f"polyglot{tag}", said["cover"])
        go("look", "look")
        expect(page.locator("article.theirs .text")).to_have_text(said["cover"])
        expect_no_english(page, tag, "reply")

        mine, theirs = (page.locator(f"article.{who}").bounding_box() for who in ("mine", "theirs"))
        assert mine and theirs and (mine["x"] < theirs["x"]) == (tag == "ar")
        go("receipts", "ask")
        go("receipts-fetch", "receipts")
        page.goto(address(page, "thread-1"))
        go("picture-add", "choose")
        for file, screen in (("LICENSE", "refused"), ("docs/images/source.png", "picture")):
            page.set_input_files("#file", ROOT / file)
            go("picture-preview", screen)
        expect(page.locator("#picture-risk")).to_have_text(said["picture-risk"])
        go("hand-over", "hand-over")
        for screen in ("clear-1", "phrase-1", "restore", "wipe", "nowhere", "", "delete-1"):
            page.goto(address(page, screen))
            expect_no_english(page, tag, screen or "list")
    expect(page.locator("#trouble")).to_have_text(said["script-cut-off"])


@pytest.mark.parametrize("scripts", [False])
def test_a_chosen_language_overrides_the_browsers_and_needs_no_script(
    locked: Page, owner: Phone
) -> None:
    assert locked.locator("#machine-translated").count() == 0
    locked.get_by_role("button", name="العربية").click()
    expect(locked.locator("html")).to_have_attribute("dir", "rtl")
    type_phrase(locked, owner.passphrase)
    expect(locked.locator("h1")).to_have_text(catalogue("ar")["home"])
    assert (
        catalogue("ar")["curtain-advice"] in locked.request.get(address(locked, "curtain?0")).text()
    )
    locked.get_by_role("button", name="English").click()
    expect(locked.locator("h1")).to_have_text("Your messages")
