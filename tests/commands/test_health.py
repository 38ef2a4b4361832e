"""`lanternwire health`, and a stop within a container's time."""

import os
import subprocess
import time
from contextlib import closing
from pathlib import Path

from founders import Coalition
from support import PROGRAM, until


def test_a_relay_that_hears_no_witness_is_alive_but_not_ready_and_stops_in_its_time(
    tmp_path: Path,
) -> None:
    def health() -> str:
        command = [PROGRAM, "health", "--home", str(tmp_path / "relay")]
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout

    with closing(Coalition(tmp_path, ["seat0"])) as it:
        it.found("Health", {"round_ms": 4000})
        it.step("invite --home seat0/authority --operator relay --out ticket")
        it.run(f"init ticket --address {it.address()} --home relay")
        assert "no server is running" in it.run("health --home relay", refused=True)
        it.stop("seat0/witness")
        settings = os.environ | {"LANTERNWIRE_NODE_STOP_SECONDS": "3"}
        command = [PROGRAM, "run", "--exit-with-stdin", "--home", str(tmp_path / "relay")]
        with subprocess.Popen(command, env=settings, stdin=subprocess.PIPE) as relay:
            until(lambda: "Alive, but not ready: no witness answers it" in health())
            assert "not ready" in it.run("health --ready --home relay", refused=True)
            it.start("seat0/witness")
            until(lambda: "Alive and ready" in health())
            # Any whole drain takes 10 s or more.
            began = time.monotonic()
            relay.terminate()
            assert relay.wait() == 0 and time.monotonic() - began < 9
