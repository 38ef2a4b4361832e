"""A desk behind a real nginx, with the settings that the newsroom's guide gives."""

import json
import socket
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cryptography.hazmat.primitives.asymmetric import ec

from gateways import PEM, certificate, private_pem
from newsroom import Newsroom
from support import until

GUIDE = Path(__file__).parent.parent / "docs/guides/newsroom.md"
BUFFERS = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]


@contextmanager
def behind_nginx(newsroom: Newsroom, folder: Path) -> Iterator[dict[str, str]]:
    """Gives what `serve` printed, and under `root` the file that vouches for the proxy."""
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    root, key = (ec.generate_private_key(ec.SECP256R1()) for _ in range(2))
    (folder / "root.pem").write_bytes(certificate(root, "root").public_bytes(PEM))
    (folder / "desk.pem").write_bytes(certificate(key, "localhost", root).public_bytes(PEM))
    (folder / "desk.key").write_bytes(private_pem(key))
    options = ["--json", "--https", f"https://localhost:{port}", "--proxy-listen", "127.0.0.1:0"]
    with newsroom.serving(*options) as line:
        desk = json.loads(line)
        server = GUIDE.read_text().split("```nginx")[1].split("```")[0]
        for shown, own in [
            ("10.8.0.1:443", f"127.0.0.1:{port}"),
            ("127.0.0.1:7411", desk["proxy_listen"]),
            ("/etc/ssl", str(folder)),
        ]:
            server = server.replace(shown, own)
        buffers = "".join(f"{kind}_temp_path {kind};" for kind in BUFFERS)
        (folder / "nginx.conf").write_text(
            "daemon off; master_process off; user root root; pid nginx.pid; events {}"
            f"http {{ access_log off; {buffers} {server} }}"
        )
        command = ["nginx", "-p", str(folder), "-c", "nginx.conf", "-e", "error.log"]
        with subprocess.Popen(command) as nginx:
            try:
                until((folder / "nginx.pid").exists)
                yield {**desk, "root": str(folder / "root.pem")}
            finally:
                nginx.terminate()
