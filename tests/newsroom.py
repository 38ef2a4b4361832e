"""A desk that a test may lock, restart and cut off."""

import json
import secrets
import signal
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any
from urllib.parse import urlencode
from urllib.request import HTTPCookieProcessor, ProxyHandler, Request, build_opener

from support import PROGRAM, frozen, until
from terminal import Demo, Phone

COLLEAGUE = "Siobhán O'Brien"


def new_word() -> str:
    return secrets.token_hex(6)


class Newsroom:
    """The demo's desk, restored into `folder` and given a colleague with the same passphrase."""

    def __init__(self, demo: Demo, folder: Path) -> None:
        self.demo, self.folder, self.home = demo, folder, Path(demo["folder"]) / "lanternwire-desk"
        self.spare: list[str] = []
        self.passphrase = folder / "passphrase"
        self.passphrase.write_text(demo["desk_passphrase"])
        self.run("set", "--work-bits", "0")
        self.run("add-staff", COLLEAGUE, "--their-passphrase-file", self.passphrase)
        self.run("backup", folder / "backup")
        self.home = folder / "desk"
        self.run("restore", folder / "backup")
        self.lock_the_original()

    def lock_the_original(self) -> None:
        url, browser = self.demo["desk_url"], build_opener(ProxyHandler({}), HTTPCookieProcessor())
        form = {"name": self.demo["desk_name"], "passphrase": self.demo["desk_passphrase"]}
        origin = {"Origin": url.rsplit("/", 2)[0]}
        for route in ("login", "lock"):
            browser.open(Request(url + route, urlencode(form).encode(), origin)).close()

    def command(self, *arguments: str | Path) -> list[str | Path]:
        who: list[str | Path] = ["--name", self.demo["desk_name"], "--home", self.home]
        return [PROGRAM, "desk", *who, "--passphrase-file", self.passphrase, *arguments]

    def run(self, *arguments: str | Path) -> Any:
        return json.loads(subprocess.check_output(self.command("--json", *arguments)) or "null")

    def find(self, words: str) -> list[str]:
        return [thread["id"] for thread in self.run("list", words)["threads"]]

    def receive(self, texts: list[str]) -> None:
        """Has a new source send each, all at once, and waits until the desk has them."""

        def write(text: str) -> None:
            phone = Phone(self.demo, self.folder / new_word())
            phone.json("send", "--to", self.demo["newsroom"], text)

        expected = self.count() + len(texts)
        with ThreadPoolExecutor(len(texts)) as pool:
            list(pool.map(write, texts))
        until(lambda: self.count() >= expected)

    def count(self) -> int:
        return int(self.run("list")["total"])

    def tips(self, count: int) -> str:
        """Has that many new sources write. Returns a word that is in their tips alone."""
        word = new_word()
        self.receive([word] * count)
        return word

    def spare_tip(self) -> str:
        """The word of a tip that no test has used. A batch arrives as soon as one would."""
        if not self.spare:
            self.spare = [new_word() for _ in range(7)]
            self.receive(self.spare)
        return self.spare.pop()

    @contextmanager
    def serving(self, *options: str, end: int = signal.SIGTERM) -> Iterator[str]:
        """Gives the pages' address, and afterwards sends the desk the signal `end`."""
        command = self.command("serve", "--listen", "127.0.0.1:0", *options)
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout is not None
            try:
                yield process.stdout.readline().strip()
            finally:
                process.send_signal(end)

    @contextmanager
    def outage(self) -> Iterator[None]:
        """Freezes every replica of the mailbox."""
        with frozen(self.demo, "mailbox-*") as replicas:
            assert replicas == 3
            yield
