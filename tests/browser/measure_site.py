"""Measures the package for browsers against its aims, on a demo with default timing.

Usage, in tests/: python -m browser.measure_site [TIPS]
"""

import json
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from playwright.sync_api import BrowserType, expect, sync_playwright

from support import PROGRAM, ROOT
from terminal import Demo

from .site_steps import (
    attach,
    expect_stored,
    frame_of,
    open_screens,
    picture_file,
    press,
    reading,
    start,
    stored_blocks,
    write,
)

# A top page hears of its frames' long tasks too.
LONG_TASKS = """window.longTasks = [];
new PerformanceObserver((list) => longTasks.push(...list.getEntries().map((it) => it.duration)))
  .observe({ type: "longtask" });"""

SIZES = """const files = fs.readdirSync(".").map((name) => fs.readFileSync(name));
const all = (pack) => files.reduce((sum, file) => sum + pack(file).length, 0);
`${all(zlib.brotliCompressSync)} with Brotli, ${all((it) => zlib.gzipSync(it))} with gzip`"""


def summary(seconds: list[float]) -> str:
    p95 = statistics.quantiles(seconds, n=20, method="inclusive")[-1]
    return f"median {statistics.median(seconds):.1f} s, p95 {p95:.1f} s, of {len(seconds)}"


def measure(chromium: BrowserType, demo: Demo, folder: Path, tips: int) -> None:
    with reading(chromium, folder / "profile", demo) as page:
        page.add_init_script(LONG_TASKS)
        began = time.monotonic()
        page.reload()
        frame = frame_of(page)
        print(f"From a page's load to its lock screen: {time.monotonic() - began:.1f} s")
        screen = open_screens(page)
        start(screen)
        confirmed, stored = [], []
        for number in range(tips):
            write(screen, demo, f"Tip {number}: the contract was signed before the tender opened.")
            # So that Send falls anywhere between two slots.
            page.wait_for_timeout(random.uniform(0, 16_000))
            began = time.monotonic()
            press(screen, "Send")
            screen.locator("article.mine").wait_for()
            confirmed.append(time.monotonic() - began)
            expect_stored(screen, 300)
            stored.append(time.monotonic() - began)
            print(f"confirmed in {confirmed[-1]:.1f} s, stored in {stored[-1]:.1f} s", flush=True)
            screen.get_by_label("Back").click()
        print(f"From Send to its confirmation: {summary(confirmed)}")
        print(f"From Send to stored: {summary(stored)}")

        write(screen, demo, "With a picture")
        attach(screen, picture_file(folder))
        expect(screen.locator("#picture img")).to_be_visible()
        print("Main-thread tasks over 50 ms:", page.evaluate("longTasks"))
        print("Bytes stored:", sum(stored_blocks(frame).values()))
        print("By the browser's count:", frame.evaluate("navigator.storage.estimate()")["usage"])


def main(tips: int) -> None:
    public = ROOT / "target/web/package/public"
    sizes = subprocess.check_output(["node", "--print", SIZES], cwd=public, text=True)
    print("Bytes to download:", sizes.strip())
    command = [PROGRAM, "demo", "--json", "--default-timing"]
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE) as demo,
        tempfile.TemporaryDirectory() as folder,
        sync_playwright() as playwright,
    ):
        assert demo.stdout is not None
        try:
            measure(playwright.chromium, json.loads(demo.stdout.readline()), Path(folder), tips)
        finally:
            demo.send_signal(signal.SIGINT)


if __name__ == "__main__":
    expect.set_options(timeout=60_000)
    main(int(sys.argv[1]) if sys.argv[1:] else 20)
