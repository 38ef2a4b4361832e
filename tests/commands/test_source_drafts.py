"""The source's page, on a phone that has all the drafts that it may."""

import re
from pathlib import Path

import pytest

from screens import Screens
from support import until
from terminal import Demo, Phone


def two_more_forms(page: Screens, phone: Phone) -> list[dict[str, str]]:
    """Unlocks the page, and uses up its drafts."""
    page.post("unlock", phrase=phone.passphrase)
    forms = [page.hidden("write") for _ in range(66)]
    for number, form in enumerate(forms[2:]):
        page.post("draft", text=f"Draft {number}", **form)
    return forms[:2]


def test_a_text_that_can_be_no_draft_is_sent_all_the_same(demo: Demo, tmp_path: Path) -> None:
    phone = Phone(demo, tmp_path / "phone")
    with phone.serving() as url:
        page = Screens(url)
        refused, sent = two_more_forms(page, phone)
        newsroom = page.newsroom()
        page.post("editor", text="For nobody", then="send", **refused)
        assert "neither sent nor kept" in page.get()
        page.post("editor", text="One too many", then="send", newsroom=newsroom, **sent)
        assert "neither sent nor kept" not in page.get()
    assert phone.texts() == ["One too many"]


@pytest.mark.parametrize("then", ["stay", "home", "send"])
def test_and_is_shown_again_after_another_press(demo: Demo, tmp_path: Path, then: str) -> None:
    phone = Phone(demo, tmp_path / "phone")
    with phone.serving() as url:
        page = Screens(url)
        page.post("editor", text="One too many", then=then, **two_more_forms(page, phone)[0])
        shown = page.get("write")
        assert "One too many</textarea>" in shown and "neither sent nor kept" in shown
        assert "all the drafts that it can keep" in shown and "One too many" in page.get()

        other = "write?" + re.findall(r"draft=\d+", shown)[0]
        page.submit(other, "editor", text="", then="home")
        page.submit("write", "editor", text="One too many", then="home")
        assert "not kept" not in page.get() and page.get().count("One too many") == 1


def test_a_lock_keeps_it_for_the_next_unlock(demo: Demo, tmp_path: Path) -> None:
    phone = Phone(demo, tmp_path / "phone")
    with phone.serving() as url:
        page = Screens(url)
        page.post("editor", text="One too many", then="lock", **two_more_forms(page, phone)[0])
        page.post("unlock", phrase=phone.passphrase)
    with phone.serving() as url:
        page = Screens(url)
        page.post("unlock", phrase=phone.passphrase)
        assert "One too many" in page.get() and "Draft 63" in page.get()


def test_a_text_that_is_too_long_for_a_draft_is_shown_again(demo: Demo, tmp_path: Path) -> None:
    phone, text = Phone(demo, tmp_path / "phone"), "x" * (2**20 + 1)
    with phone.serving() as url:
        page = Screens(url)
        page.post("unlock", phrase=phone.passphrase)
        page.submit("write", "editor", text=text, then="home")
        assert text in page.get("write")


def test_nothing_that_was_done_in_the_vault_shows_on_the_lock_screen(
    demo: Demo, tmp_path: Path
) -> None:
    phone = Phone(demo, tmp_path / "phone")
    with phone.serving() as url:
        page = Screens(url)
        until(lambda: "Connecting" not in page.get())
        unused = page.get()
        for text, then, is_late, word in [
            ("x" * 200_000, "lock", False, "no room for your latest text"),
            ("x" * 2**20 * 5, "lock", False, "far too long"),
            ("Kept", "stay", False, "draft is kept"),
            ("Late", "send", True, "nothing was sent"),
        ]:
            page.post("unlock", phrase=phone.passphrase)
            form = page.hidden("write")
            if is_late:
                page.post("lock")
            page.post("editor?lock", text=text, then=then, **form)
            assert page.get() == unused
            page.post("unlock", phrase=phone.passphrase)
            assert word in page.get()
