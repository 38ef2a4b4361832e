"""A command at a real terminal."""

import fcntl
import os
import pty
import select
import signal
import subprocess
import termios
import time
from collections.abc import Sequence
from pathlib import Path

CTRL_D = "\x04"


def pasted(text: str) -> str:
    """As a terminal that marks its pastes gives it."""
    return f"\x1b[200~{text}\x1b[201~"


def as_in_the_foreground() -> None:
    """Tests that run in a shell's background would pass on an ignored Ctrl-C."""
    fcntl.ioctl(0, termios.TIOCSCTTY, 0)
    signal.signal(signal.SIGINT, signal.SIG_DFL)


def at_terminal(
    command: Sequence[str | Path], *steps: tuple[str, str], passphrase: str | None = None
) -> tuple[int, str]:
    """For each step, waits for its words and types its keys. Returns the exit code and the screen.

    The command must leave the terminal as it found it.
    """
    ours, its = pty.openpty()
    os.set_blocking(ours, False)
    usual, screen, seen = termios.tcgetattr(its), b"", 0
    left = [(words.encode(), keys.replace("\n", "\r").encode()) for words, keys in steps]
    given = {} if passphrase is None else {"LANTERNWIRE_PASSPHRASE": passphrase}
    process = subprocess.Popen(
        command,
        env=os.environ | given,
        stdin=its,
        stdout=its,
        stderr=its,
        start_new_session=True,
        preexec_fn=as_in_the_foreground,  # noqa: PLW1509
    )
    keys, end = b"", time.monotonic() + 120
    try:
        while time.monotonic() < end:
            if left and not keys and left[0][0] in screen[seen:]:
                keys, seen = left.pop(0)[1], len(screen)
            has_ended = process.poll() is not None
            readable, writable, _ = select.select([ours], [ours] * bool(keys), [], 0.02)
            if readable:
                screen += os.read(ours, 1 << 16)
            elif has_ended:
                assert termios.tcgetattr(its) == usual
                return process.returncode, screen.decode(errors="replace")
            if writable:
                keys = keys[os.write(ours, keys[:1000]) :]
        raise TimeoutError(screen[-500:])
    finally:
        process.kill()
        os.close(ours)
        os.close(its)
