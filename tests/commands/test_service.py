"""A relay under a service manager."""

import os
import socket
import subprocess
from pathlib import Path

from support import PROGRAM, ROOT


def test_a_draining_relay_keeps_asking_its_service_manager_for_time(
    own_demo: dict[str, str], tmp_path: Path
) -> None:
    assert "Type=notify" in (ROOT / "packaging/lanternwire.service").read_text()
    home = Path(own_demo["folder"]) / "relay-0"
    subprocess.run([PROGRAM, "drain", "--home", home], check=True)
    with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as manager:
        manager.bind(str(tmp_path / "notify"))
        manager.settimeout(30)
        service = os.environ | {"NOTIFY_SOCKET": manager.getsockname()}
        with subprocess.Popen([PROGRAM, "run", "--home", home], env=service) as relay:
            try:
                assert manager.recv(99) == b"READY=1\n"
                relay.terminate()
                assert manager.recv(99) == b"EXTEND_TIMEOUT_USEC=120000000\n"
            finally:
                relay.kill()
