"""Each role's metrics and the packaged alerts, as Prometheus's own tool judges them."""

import json
import re
import subprocess
import urllib.request
from contextlib import closing
from pathlib import Path

import pytest
from cryptography.hazmat.primitives.asymmetric import ec

from founders import Coalition
from gateways import PEM, certificate, private_pem
from support import ROOT, until

HOMES = ["relay-0", "mailbox-0-0", "witness-0", "authority-0"]
ALERTS = ROOT / "packaging/alerts.yml"


def scrape(demo: dict[str, str], home: str) -> str:
    announced = json.loads((Path(demo["genesis"]).parent / home / "run.json").read_text())
    address = announced["metrics"]
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        return str(response.read().decode())


@pytest.fixture(scope="module")
def served(demo: dict[str, str], tmp_path_factory: pytest.TempPathFactory) -> set[str]:
    """What the demo's servers serve, and a witness that has a certificate for the Web PKI."""
    key, folder = ec.generate_private_key(ec.SECP256R1()), tmp_path_factory.mktemp("lone")
    with closing(Coalition(folder, ["seat0"])) as lone:
        lone.found("Lone", {})
        lone.stop("seat0/witness")
        home = folder / "seat0/witness"
        (home / "chain.pem").write_bytes(certificate(key, "localhost", key).public_bytes(PEM))
        (home / "key.pem").write_bytes(private_pem(key))
        with (home / "node.toml").open("a") as settings:
            settings.write('certificate = "chain.pem"\nprivate_key = "key.pem"\n')
        lone.start("seat0/witness")
        lone.await_shown("Epoch")
        pages = [scrape({"genesis": str(folder / "genesis.bin")}, "seat0/witness")]
    pages += [scrape(demo, home) for home in HOMES]
    return set(re.findall(r"lanternwire_\w+", "".join(pages)))


@pytest.mark.parametrize("home", HOMES)
def test_promtool_finds_nothing_wrong_with_the_metrics(demo: dict[str, str], home: str) -> None:
    metrics = scrape(demo, home)
    assert "lanternwire_round " in metrics
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)


@pytest.mark.parametrize("home", HOMES)
def test_each_role_can_raise_the_alerts_for_its_clock_and_its_disk(
    demo: dict[str, str], home: str
) -> None:
    metrics = scrape(demo, home)
    assert re.search(r"^lanternwire_(wall|clock)_error_seconds ", metrics, re.MULTILINE)
    assert re.search(r"^lanternwire_disk_fail(ed|ing) 0$", metrics, re.MULTILINE)


def test_a_relay_reports_its_standing(demo: dict[str, str]) -> None:
    until(lambda: 'lanternwire_standing{standing="good"} 1\n' in scrape(demo, "relay-0"))
    alerted = re.findall(r"lanternwire_standing\{.*?\}", ALERTS.read_text())
    assert len(alerted) == 4 and all(f"{one} 0\n" in scrape(demo, "relay-0") for one in alerted)


def test_the_alerts_are_sound_and_name_only_metrics_that_are_served(served: set[str]) -> None:
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", ALERTS], check=True)
    names = re.compile(r"lanternwire_\w+").findall
    assert set(names(ALERTS.read_text())) <= served


def test_the_manual_names_only_metrics_that_are_served(served: set[str]) -> None:
    manual = "".join(page.read_text() for page in (ROOT / "docs").rglob("*.md"))
    named = set(re.findall(r"`(lanternwire_\w*[a-z])[`{]", manual))
    assert named and named <= served


def test_every_alert_fires_on_its_trouble_and_none_on_a_sound_server() -> None:
    cases = Path(__file__).with_name("alerts_test.yml")
    subprocess.run(["promtool", "test", "rules", cases], check=True)
