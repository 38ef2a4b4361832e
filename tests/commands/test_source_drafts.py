"""The source's page, on a phone that has all the drafts that it may."""

from pathlib import Path

from screens import Screens
from terminal import Demo, Phone


def test_a_text_that_can_be_no_draft_is_sent_all_the_same(demo: Demo, tmp_path: Path) -> None:
    phone = Phone(demo, tmp_path / "phone")
    with phone.serving() as url:
        page = Screens(url)
        page.post("unlock", phrase=phone.passphrase)
        newsroom = page.newsroom()
        *tabs, refused, sent = [page.hidden("write") for _ in range(66)]
        for number, tab in enumerate(tabs):
            page.post("draft", text=f"Draft {number}", **tab)
        page.post("editor", text="For nobody", then="send", **refused)
        assert "neither sent nor kept" in page.get()
        page.post("editor", text="One too many", then="send", newsroom=newsroom, **sent)
        assert "neither sent nor kept" not in page.get()
    assert phone.texts() == ["One too many"]
