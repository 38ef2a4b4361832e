"""Copies of one desk, each served with a fault at one of its writes."""

import os
import re
import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from copy import copy
from enum import Enum
from pathlib import Path
from signal import SIGKILL

from mechanicalsoup import StatefulBrowser

from newsroom import COLLEAGUE, Newsroom, new_word


class Fault(Enum):
    """What strace does to the desk, from one of its writes on."""

    KILL = "signal=KILL"
    FAILURE = "error=EIO"


class Trial:
    def __init__(self, original: Newsroom) -> None:
        self.newsroom, self.url, self.was_struck = copy(original), "", False
        self.folder = original.folder / new_word()
        self.newsroom.home = self.folder / "desk"
        shutil.copytree(original.home, self.newsroom.home)

    @contextmanager
    def serving(self) -> Iterator[int]:
        """Gives the server's process id, and ends with a kill."""
        command = self.newsroom.command("serve", "--listen", "127.0.0.1:0")
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
            assert server.stdout is not None
            try:
                self.url = server.stdout.readline().strip()
                yield server.pid
            finally:
                server.send_signal(SIGKILL)

    @contextmanager
    def striking(self, server: int, fault: Fault, write: int) -> Iterator[None]:
        """Ends with a kill of the server."""
        log, injection = self.folder / "writes", f"--inject=pwrite64:{fault.value}:when={write}+"
        command = ["strace", "-f", f"-p{server}", f"-o{log}", "--trace=pwrite64", injection]
        for file in (self.newsroom.home / "data").iterdir():
            if re.match("staff|settings|owed|threads|page", file.name):
                command += [f"-P{file}", f"-P{file}.new"]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
            assert tracer.stderr is not None and "attached" in tracer.stderr.readline()
            try:
                yield
            finally:
                # First, since a desk whose disk is well again rightly saves a draft that it refused.
                os.kill(server, SIGKILL)
                # If it is only asked to end, it can wait for ever for a server that is dying.
                tracer.kill()
        self.was_struck = log.read_text().count("pwrite64(") >= write

    def run(self, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
        command = self.newsroom.command("--timeout", "0", *arguments)
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def sign_in(self, name: str | None = None) -> StatefulBrowser:
        """In a browser without scripts."""
        browser, demo = StatefulBrowser(), self.newsroom.demo
        browser.session.trust_env = False
        browser.session.headers["Origin"] = self.url.rsplit("/", 2)[0]
        browser.open(self.url)
        browser.select_form("form:has([name=passphrase])")
        browser["name"], browser["passphrase"] = name or demo["desk_name"], demo["desk_passphrase"]
        browser.submit_selected()
        return browser

    def shows(self, tries_colleague: bool = False) -> dict[str, list[str]]:
        """The threads, the staff, the settings and the log after a restart, without their days."""
        with self.serving():
            browser = self.sign_in()

            def read(path: str, selector: str) -> list[str]:
                browser.open(self.url + path)
                return [
                    f"{one.get_text(' ')} {one.get('value')} {one.get('class')}"
                    for one in browser.page.select(selector)
                ]

            seen, threads = {}, []
            for folder in ("all", "deleted"):
                seen[folder] = read(f"?folder={folder}", "#threads .name, .unread .preview")
                threads += [one["value"] for one in browser.page.select("#threads li input")]
            for thread in threads:
                parts = "#head :is(h2, bdi, button), article > :not(header), textarea, #notes-state"
                seen[thread] = read(f"?thread={thread}", parts)
            seen["log"] = read("log", "#log td + td")
            seen["settings"] = read("settings", "summary, #days, #bits, #hand-over, #access td")
            seen["has no backup"] = re.findall("Never", str(browser.page.select("#last-backup")))
            if tries_colleague:
                seen["colleague signs in"] = [
                    str(bool(self.sign_in(COLLEAGUE).page.select("#desk")))
                ]
            return seen
