"""Demo networks."""

import json
import signal
import subprocess
from collections.abc import Iterator

import pytest

from support import PROGRAM


def run_demo() -> Iterator[dict[str, str]]:
    """What `lanternwire demo --json` prints, while it runs."""
    with subprocess.Popen([PROGRAM, "demo", "--json"], stdout=subprocess.PIPE) as process:
        assert process.stdout is not None
        try:
            yield json.loads(process.stdout.readline())
        finally:
            process.send_signal(signal.SIGINT)


@pytest.fixture(scope="session")
def demo() -> Iterator[dict[str, str]]:
    """One network that the tests share."""
    yield from run_demo()


@pytest.fixture
def own_demo() -> Iterator[dict[str, str]]:
    """A network that a test may break."""
    yield from run_demo()
