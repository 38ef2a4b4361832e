"""Time as a test gives it, so that no result depends on how fast the machine is."""

import os
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from pathlib import Path
from unittest.mock import patch

from playwright.sync_api import Locator, Page

from support import until

IDLE_LIMIT = 600


class Calendar:
    """The date as one program sees it. A session lapses by that as it does by the steady clock."""

    def __init__(self, folder: Path) -> None:
        self.file, self.ahead = folder / "date", 0
        self.advance(0)

    def advance(self, seconds: int) -> None:
        self.ahead += seconds
        self.file.with_suffix(".new").write_text(f"+{self.ahead}\n")
        self.file.with_suffix(".new").replace(self.file)

    @contextmanager
    def of(self, serving: AbstractContextManager[str]) -> Iterator[str]:
        """Starts a program that goes by it."""
        [library] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
        environment = {
            "LD_PRELOAD": str(library),
            "FAKETIME_TIMESTAMP_FILE": str(self.file),
            "FAKETIME_NO_CACHE": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_DISABLE_SHM": "1",
            "NO_FAKE_STAT": "1",
        }
        with ExitStack() as stack:
            with patch.dict(os.environ, environment):
                url = stack.enter_context(serving)
            yield url

    def type_over_twice_the_limit(self, box: Locator) -> str:
        """Returns the text, once the program has heard of its last key."""
        words = ["Typed ", "over ", "twice ", "that."]
        for number, word in enumerate(words):
            self.advance(IDLE_LIMIT * 2 // 3 if number else 0)
            box.press_sequentially(word)
            await_quiet_pulse(box.page)
        assert box.input_value() == "".join(words)
        return "".join(words)

    def leave_idle(self, page: Page) -> None:
        """In two halves, so that anything that the page asks by itself has a turn in between."""
        await_quiet_pulse(page)
        self.advance(IDLE_LIMIT // 2)
        for _ in range(3):
            await_quiet_pulse(page)
        self.advance(IDLE_LIMIT // 2)


def await_quiet_pulse(page: Page) -> None:
    """Pulses go one at a time, and one only asks when all use before it has been reported."""
    page.evaluate("0")
    page.wait_for_event("request", lambda it: it.url.endswith("/session") and it.method == "GET")


@contextmanager
def slow_answers(page: Page, *addresses: str) -> Iterator[Callable[[], None]]:
    """Requests for these reach the program, and their answers wait until the block has ended.

    What it gives waits until the program has answered one.
    """
    link, waiting = page.context.new_cdp_session(page), list[object]()
    link.on("Fetch.requestPaused", lambda event: waiting.append(event))
    patterns = [{"urlPattern": address, "requestStage": "Response"} for address in addresses]
    link.send("Fetch.enable", {"patterns": patterns})
    # The browser answers before the page knows, and a busy page takes keys ahead of that news.
    page.evaluate("0")

    def await_first() -> None:
        # Any call lets the browser's events in.
        until(lambda: (page.context.cookies(), waiting)[1])

    yield await_first
    await_first()
    link.send("Fetch.disable")


def click_over_and_over(page: Page, button: str, address: str) -> None:
    """The form has reached the program before the second click, and no answer before the last."""
    page.hover(button)
    with slow_answers(page, address) as await_first:
        for _ in range(10):
            page.mouse.down()
            page.mouse.up()
            await_first()


def type_without_a_pause(page: Page, keys: list[str]) -> None:
    """The page is told that the keys were 50 ms apart, whenever they reach it."""
    link, start = page.context.new_cdp_session(page), time.time()
    for number, key in enumerate(keys):
        press = {"key": key, "text": key * (len(key) == 1), "timestamp": start + number / 20}
        for kind in ("keyDown", "keyUp"):
            link.send("Input.dispatchKeyEvent", {**press, "type": kind})
