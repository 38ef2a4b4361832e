"""Each role's dashboard, asked of a real Prometheus that scrapes `listen_metrics`."""

import json
import os
import re
import subprocess
import urllib.error
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from founders import free_ports
from gateways import PEM, certificate, private_pem
from support import PROGRAM, ROOT, until

HOMES = {
    "relay": "relay-0",
    "mailbox": "mailbox-0-0",
    "authority": "authority-0",
    "witness": "witness-0",
    "gateway": "gateway",
}
PORTS = free_ports()
Query = Callable[[str], list[Any]]


def variables(**settings: object) -> dict[str, str]:
    return os.environ | {f"LANTERNWIRE_NODE_{k.upper()}": str(v) for k, v in settings.items()}


def health(home: Path, *options: str) -> subprocess.CompletedProcess[str]:
    command = [PROGRAM, "health", "--home", str(home), *options]
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.fixture(scope="module")
def targets(demo: dict[str, str]) -> Iterator[dict[str, str]]:
    """Restarts a server of each role with `listen_metrics`, and gives its address."""
    folder, key = Path(demo["folder"]), ec.generate_private_key(ec.SECP256R1())
    new = f"coalition new-gateway --home authority-0 --out gateway --listen 127.0.0.1:{next(PORTS)}"
    subprocess.run([PROGRAM, *new.split()], cwd=folder, check=True)
    (folder / "gateway/chain.pem").write_bytes(certificate(key, "localhost", key).public_bytes(PEM))
    (folder / "gateway/key.pem").write_bytes(private_pem(key))
    addresses = {role: f"127.0.0.1:{next(PORTS)}" for role in HOMES}
    with ExitStack() as running:
        for role, name in HOMES.items():
            home, tls = folder / name, {"certificate": "chain.pem", "private_key": "key.pem"}
            if role != "gateway":
                subprocess.run([PROGRAM, "drain", "--home", home], check=True)
                tls = {}
            assert "no server is running" in health(home).stderr
            settings = variables(listen_metrics=addresses[role], **tls)
            server = subprocess.Popen([PROGRAM, "run", "--home", home], env=settings)
            running.enter_context(server)
            running.callback(server.kill)
            until(lambda home=home: health(home, "--ready").returncode == 0)  # type: ignore[misc]
        yield addresses


@pytest.fixture(scope="module")
def query(targets: dict[str, str], tmp_path_factory: pytest.TempPathFactory) -> Iterator[Query]:
    def ask(expression: str) -> list[Any]:
        form = urllib.parse.urlencode({"query": expression})
        with urllib.request.urlopen(f"http://{address}/api/v1/query?{form}") as response:
            return list(json.load(response)["data"]["result"])

    def has_scraped_all() -> bool:
        with suppress(OSError):
            return len(ask("up == 1")) == len(targets)
        return False

    folder, address = tmp_path_factory.mktemp("prometheus"), f"127.0.0.1:{next(PORTS)}"
    job = {"job_name": "lanternwire", "static_configs": [{"targets": list(targets.values())}]}
    config = {"global": {"scrape_interval": "1s"}, "scrape_configs": [job]}
    (folder / "prometheus.yml").write_text(json.dumps(config))
    command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
    with subprocess.Popen([*command, f"--web.listen-address={address}"], cwd=folder) as server:
        try:
            until(has_scraped_all)
            yield ask
        finally:
            server.kill()


@pytest.mark.parametrize("role", HOMES)
def test_every_query_of_a_dashboard_draws_its_own_server(
    query: Query, targets: dict[str, str], role: str
) -> None:
    def drawn(expression: str) -> list[str]:
        filled = expression.replace("$instance", targets[role]).replace("$__rate_interval", "1m")
        return [one["metric"]["instance"] for one in query(filled) if one["value"][1] != "NaN"]

    dashboard = json.loads((ROOT / f"packaging/grafana/{role}.json").read_text())
    servers = dashboard["templating"]["list"][1]["query"]
    expressions = re.findall(r"^label_values\((.*), instance\)$", servers)
    expressions += [target["expr"] for panel in dashboard["panels"] for target in panel["targets"]]
    with suppress(TimeoutError):
        until(lambda: all(map(drawn, expressions)))
    assert [one for one in expressions if drawn(one) != [targets[role]]] == []


def test_the_open_address_serves_the_metrics_to_any_name_and_nothing_else(
    targets: dict[str, str],
) -> None:
    url = f"http://{targets['relay']}"
    with urllib.request.urlopen(
        urllib.request.Request(f"{url}/metrics", None, {"Host": "r"})
    ) as it:
        assert b'lanternwire_info{role="relay"' in it.read()
    for path in ("/", "/status"):
        with pytest.raises(urllib.error.HTTPError, match="404"):
            urllib.request.urlopen(url + path)


def test_an_address_that_is_taken_is_named(demo: dict[str, str], targets: dict[str, str]) -> None:
    home = Path(demo["folder"]) / "second"
    new = f"coalition new-gateway --home authority-0 --out second --listen 127.0.0.1:{next(PORTS)}"
    subprocess.run([PROGRAM, *new.split()], cwd=home.parent, check=True)
    settings = variables(listen_metrics=targets["relay"])
    done = subprocess.run(
        [PROGRAM, "run", "--home", home], env=settings, capture_output=True, check=False
    )
    assert done.returncode == 1
    assert f"listen_metrics: can't listen on {targets['relay']}" in done.stderr.decode()
