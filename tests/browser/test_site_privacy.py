"""What sets a source's browser apart from a reader's: on the wire, on its disk, and to the site."""

import json
import re
import sqlite3
from collections import Counter
from contextlib import AbstractContextManager, closing
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

from playwright.sync_api import BrowserType, Page, expect

from support import until
from terminal import Demo

from .site_steps import (
    attach,
    expect_stored,
    frame_of,
    open_screens,
    picture_file,
    press,
    reading,
    screens,
    start,
    stored_blocks,
    write,
)

SECRET = "Zanzibar quince ledger"

# Any phone asks these about a packet whose answer is late, as one can be on a busy machine.
AFTER_A_LATE_ANSWER = {"batch", "inquire"}

# All else that an origin can keep.
STORES = """async () => ({
  cookies: document.cookie,
  local: localStorage.length,
  session: sessionStorage.length,
  caches: await caches.keys(),
  databases: await indexedDB.databases(),
  workers: (await navigator.serviceWorker.getRegistrations()).length,
  files: await Array.fromAsync((await navigator.storage.getDirectory()).keys()),
  isPersisted: await navigator.storage.persisted(),
  history: history.length,
})"""

# What an advertisement could watch, for as long as the panel is open.
WATCH = """() => {
  const frame = document.querySelector("lanternwire-panel").shadowRoot.querySelector("iframe");
  const seen = (window.seen = new Set());
  addEventListener("message", ({ data }) => seen.add(`message ${data}`));
  for (const kind of ["focus", "blur", "keydown", "input", "click", "popstate"]) {
    addEventListener(kind, () => seen.add(kind), true);
  }
  frame.addEventListener("load", () => seen.add("load"));
  setInterval(() => {
    const { width, height } = frame.getBoundingClientRect();
    const requests = performance.getEntriesByType("resource").length;
    const [frames, focus] = [frame.contentWindow.length, document.activeElement.localName];
    const state = [width, height, frames, focus, requests, history.length, frame.contentDocument];
    seen.add(JSON.stringify(state));
  }, 5);
}"""


def send_a_picture(page: Page, demo: Demo, folder: Path) -> str:
    screen = screens(page)
    passphrase = start(screen)
    write(screen, demo, SECRET)
    attach(screen, picture_file(folder))
    expect(screen.locator("#picture img")).to_be_visible()
    press(screen, "Send")
    expect_stored(screen)
    return passphrase


def requests_in(log: Path) -> list[dict[str, Any]]:
    """From the browser's own record, which has those of its workers too."""
    whole = json.loads(log.read_text())
    sent = whole["constants"]["logEventTypes"]["HTTP_TRANSACTION_SEND_REQUEST_HEADERS"]
    requests = [event["params"] for event in whole["events"] if event["type"] == sent]
    return [one for one in requests if one["headers"][0].startswith("Host: 127.0.0.1")]


def traces(demo: Demo, folder: Path, package: str, secrets: list[str]) -> dict[str, Any]:
    """What a browser that has been closed has left in its profile and its log."""
    profile, log, found = folder / "profile", folder / "network.json", dict[str, Any]()
    for file in filter(Path.is_file, profile.rglob("*")):
        for secret in secrets:
            for encoding in ["utf-8", "utf-16-le"]:
                assert secret.encode(encoding) not in file.read_bytes(), file
    with closing(sqlite3.connect(profile / "Default/History")) as history:
        found["history"] = history.execute("select url, title, visit_count from urls").fetchall()

    found["to the site"], found["to gateways"] = Counter[str](), set[tuple[str, ...]]()
    for request in requests_in(log):
        headers = dict(line.split(": ", 1) for line in request["headers"])
        assert not {"Referer", "Cookie"} & headers.keys()
        if headers["Host"] in (package, urlsplit(demo["news_site"]).netloc):
            found["to the site"][request["line"]] += 1
        else:
            method, path, _ = request["line"].split()
            assert re.fullmatch(r"/v1/\w{16}/[-\w/]+", path)
            found["to gateways"].add((method, *sorted(headers)))
            if (kind := path.split("/")[3]) not in AFTER_A_LATE_ANSWER:
                found["to gateways"].add((method, kind))
    return found


def test_a_source_leaves_no_request_storage_or_history_that_a_reader_lacks(
    chromium: BrowserType, demo: Demo, tmp_path: Path
) -> None:
    def browse(name: str) -> AbstractContextManager[Page]:
        (tmp_path / name).mkdir()
        log = f"--log-net-log={tmp_path / name / 'network.json'}"
        return reading(chromium, tmp_path / name / "profile", demo, args=[log])

    # Side by side, since the directories and keys that they hold change with the epoch.
    with browse("source") as page, browse("reader") as other:
        ours, theirs = frame_of(page), frame_of(other)
        open_screens(page)
        secrets = [SECRET, "ledger.png", send_a_picture(page, demo, tmp_path)]
        page.keyboard.press("Escape")
        page.wait_for_timeout(10_000)
        assert ours.evaluate(STORES) == theirs.evaluate(STORES)
        until(lambda: stored_blocks(ours) == stored_blocks(theirs))
        assert 1_000_000 < sum(stored_blocks(ours).values()) < 2_000_000
        package = urlsplit(ours.url).netloc

    source = traces(demo, tmp_path / "source", package, secrets)
    reader = traces(demo, tmp_path / "reader", package, secrets)
    assert source == reader
    assert {"GET", "POST"} == {method for method, *_ in reader["to gateways"]}


def test_the_site_sees_that_the_panel_is_open_and_nothing_that_is_done_in_it(
    chromium: BrowserType, demo: Demo, tmp_path: Path
) -> None:
    with reading(chromium, tmp_path / "profile", demo) as page:
        expect(open_screens(page).locator("#site-sees")).to_be_visible()
        page.evaluate(WATCH)
        send_a_picture(page, demo, tmp_path)
        seen = page.evaluate("[...seen]")
        assert len(seen) == 1 and seen[0].endswith(",null]"), seen
        assert page.evaluate("indexedDB.databases()") == []
