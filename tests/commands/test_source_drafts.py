"""The source's page, on a phone that has all the drafts that it may."""

from pathlib import Path

import pytest

from screens import Screens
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the page has nowhere for it")
def test_and_is_shown_again_after_another_press(demo: Demo, tmp_path: Path) -> None:
    phone = Phone(demo, tmp_path / "phone")
    with phone.serving() as url:
        page = Screens(url)
        page.post("editor", text="One too many", **two_more_forms(page, phone)[0])
        if "One too many" not in page.get("write"):
            pytest.fail("the text is gone")
