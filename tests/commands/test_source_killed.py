"""The source's page is killed as soon as it has confirmed something, which must then be on disk."""

import re
import signal
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from screens import Screens
from support import dense, until
from terminal import Demo, Phone, answer, found


@pytest.fixture
def phone(demo: Demo, tmp_path: Path) -> Phone:
    return Phone(demo, tmp_path / "phone")


@contextmanager
def killed_after(phone: Phone) -> Iterator[Screens]:
    with phone.serving(end=signal.SIGKILL) as url:
        page = Screens(url)
        page.post("unlock", phrase=phone.passphrase)
        yield page


def test_a_new_passphrase_opens_the_vault(phone: Phone) -> None:
    with phone.serving(end=signal.SIGKILL) as url:
        page = Screens(url)
        page.post("begin")
        phone.passphrase = " ".join(re.findall(r"<li>(\w+)</li>", page.get("start")))
        page.post("start", phrase=phone.passphrase)
    assert phone.json("list") == []


@pytest.mark.parametrize(
    ("to", "then"), [("draft", "stay"), ("editor", "stay"), ("editor", "lock")]
)
def test_a_draft_is_kept_and_an_emptied_one_is_gone(phone: Phone, to: str, then: str) -> None:
    with killed_after(phone) as page:
        page.submit("write", to, text="Half a thought", then=then)
    with killed_after(phone) as page:
        assert "Half a thought" in page.get()
        page.submit("write", to, text="", then=then)
    with killed_after(phone) as page:
        assert "written to anyone yet" in page.get()


def test_a_tip_and_its_follow_up_are_kept_and_a_deleted_one_is_gone(phone: Phone) -> None:
    longest = "x" * 65536
    with killed_after(phone) as page:
        page.submit("write", "editor", text=longest, then="send", newsroom=page.newsroom())
    assert phone.texts() == [longest]
    with killed_after(phone) as page:
        page.newsroom()
        page.submit("thread-1", "editor", text="And more", then="send")
    assert phone.texts() == [longest, "And more"]
    with killed_after(phone) as page:
        page.submit("delete-1", "delete-1")
    assert phone.json("list") == []


def test_a_restoring_a_reading_a_clearing_and_a_wipe_all_hold(demo: Demo, phone: Phone) -> None:
    phone.json("send", "--to", demo["newsroom"], "unkillable")
    answer(demo, "unkillable", "Go on")
    phrase = phone.json("phrase", "1")["phrase"]
    phone.json("delete", "1")
    with killed_after(phone) as page:
        page.newsroom()
        page.post("restore", phrase=phrase)
    assert len(phone.json("list")) == 1
    with killed_after(phone) as page:
        until(lambda: "Go on" in page.get())
        page.submit("thread-2", "editor", text="", then="seen")
    assert (phone.texts(), phone.json("list")[0]["unseen"]) == (["Go on"], 0)
    with killed_after(phone) as page:
        page.submit("clear-2", "clear-2")
    assert phone.texts() == []
    with killed_after(phone) as page:
        page.post("wipe")
    assert "opens nothing" in phone.error("list")


def test_a_tip_whose_program_is_killed_after_send_leaves_with_no_passphrase(
    demo: Demo, phone: Phone
) -> None:
    text = dense("Unattended", 20_000)
    with killed_after(phone) as page:
        page.submit("write", "editor", newsroom=page.newsroom(), text=text, then="send")
    assert not found(demo, "Unattended")

    def short_runs_bring(done: Callable[[], object]) -> bool:
        for _ in range(30):
            if done():
                return True
            with phone.serving(end=signal.SIGKILL):
                time.sleep(4)
        return False

    assert short_runs_bring(lambda: found(demo, "Unattended"))
    # The last run may have been killed before the last piece's answer came.
    assert short_runs_bring(lambda: phone.json("list")[0]["messages"][0]["state"] == "stored")


@pytest.mark.parametrize("seconds", [0.1, 0.4, 0.8])
def test_a_kill_before_the_answer_leaves_one_whole_form_of_a_text(
    phone: Phone, seconds: float
) -> None:
    """It is the draft that was last confirmed, or else the tip. It is never both, or neither."""
    long = "".join(f"{number} " for number in range(12_000))
    with ThreadPoolExecutor() as browser, killed_after(phone) as page:
        page.submit("write", "editor", text="As confirmed", then="stay")
        form = {**page.hidden("write"), "newsroom": page.newsroom()}
        press = browser.submit(page.post, "editor", text=long, then="send", **form)
        time.sleep(seconds)
    with killed_after(phone) as page:
        has_draft = "As confirmed" in page.get()
    assert phone.texts() == ([] if has_draft else [long])
    assert press.exception() or not has_draft
