"""The source's page is locked while it works on a Send."""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from screens import Screens
from support import PROGRAM, until
from terminal import Demo, Phone


def lists(page: Screens, text: str) -> bool:
    """A press first keeps its text as a draft, so this shows that it has begun."""
    return text in page.get("live")


def test_a_lock_during_the_newsrooms_work_drops_no_tip(own_demo: Demo, tmp_path: Path) -> None:
    home = Path(own_demo["folder"]) / "lanternwire-desk"
    desk = [PROGRAM, "desk", "--home", str(home), "--name", own_demo["desk_name"]]
    environment = {**os.environ, "LANTERNWIRE_PASSPHRASE": own_demo["desk_passphrase"]}
    subprocess.run([*desk, "set", "--work-bits", "22"], env=environment, check=True)
    # The work takes a random time, so one tip could be through before its lock.
    phone, texts = Phone(own_demo, tmp_path / "phone"), ["Quarry", "Harbour", "Tunnel", "Bridge"]
    with phone.serving() as url, ThreadPoolExecutor(1) as other_tab:
        page = Screens(url)
        for text in texts:
            page.post("unlock", phrase=phone.passphrase)
            fields = {"text": text, "then": "send", "newsroom": page.newsroom()}
            sending = other_tab.submit(page.submit, "write", "editor", **fields)
            until(partial(lists, page, text))
            page.post("lock")
            assert "Unlock" in page.get()
            sending.result()
    assert phone.texts() == texts


def test_a_press_after_a_lock_is_called_unsent_only_if_it_is(demo: Demo, tmp_path: Path) -> None:
    phone = Phone(demo, tmp_path / "phone")
    with phone.serving() as url:
        page = Screens(url)
        page.post("unlock", phrase=phone.passphrase)
        form = {"then": "send", "newsroom": page.newsroom(), **page.hidden("write")}
        page.post("editor", text="Pressed twice", **form)
        for text, is_unsent in [("Pressed twice", False), ("Pressed twice, and added to", True)]:
            page.post("lock")
            page.post("editor", text=text, **form)
            page.post("unlock", phrase=phone.passphrase)
            assert ("nothing was sent" in page.get()) == is_unsent
    assert phone.texts() == ["Pressed twice"]
