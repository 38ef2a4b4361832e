"""What the tests share: the program, an awkward text, waiting, and freezing servers."""

import json
import os
import random
import signal
import string
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

ROOT = Path(__file__).parent.parent
PROGRAM = os.environ.get("LANTERNWIRE", str(ROOT / "target/debug/lanternwire"))
LAB = os.environ.get("LANTERNWIRE_LAB", f"{PROGRAM}-lab")

AWKWARD = (
    '=HYPERLINK("#x")&1+1\n'
    "</textarea><script>window.ran = 1</script><img src=x onerror='window.ran = 1'> &amp;\n"
    "\x1b[2J\x1b]0;title\x07 \u202eright to left\n"
    "وثائق الميناء موجودة\n"
    "合同在招标前已签署  👩\u200d👩\u200d👧\u200d👦 e\u0301"
)


def dense(words: str, length: int) -> str:
    """A text that begins with these words, and is still about this long once it is compressed."""
    letters = random.Random(length).choices(
        string.ascii_letters + string.digits + " ", k=length * 4 // 3
    )
    return f"{words} {''.join(letters)}."


def until(done: Callable[[], object], seconds: float = 60) -> None:
    """Waits for `done` to give something true."""
    end = time.monotonic() + seconds
    while not done():
        if time.monotonic() > end:
            raise TimeoutError(f"not within {seconds} s")
        time.sleep(0.05)


@contextmanager
def frozen(demo: dict[str, str], homes: str) -> Iterator[int]:
    """Stops a demo's servers whose folders match a pattern, and gives their number."""
    runs = Path(demo["folder"]).glob(f"{homes}/run.json")
    servers = [json.loads(run.read_text())["pid"] for run in runs]
    for server in servers:
        os.kill(server, signal.SIGSTOP)
    try:
        yield len(servers)
    finally:
        for server in servers:
            os.kill(server, signal.SIGCONT)
