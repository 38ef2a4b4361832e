"""Each role's metrics and the packaged alerts, as Prometheus's own tool judges them."""

import json
import re
import subprocess
import urllib.request
from pathlib import Path

import pytest

from support import ROOT, until

HOMES = ["relay-0", "mailbox-0-0", "witness-0", "authority-0"]
ALERTS = ROOT / "packaging/alerts.yml"


def scrape(demo: dict[str, str], home: str) -> str:
    announced = json.loads((Path(demo["genesis"]).parent / home / "run.json").read_text())
    address = announced["metrics"]
    with urllib.request.urlopen(f"http://{address}/metrics") as response:
        return str(response.read().decode())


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


def test_the_alerts_are_sound_and_name_only_metrics_that_are_served(demo: dict[str, str]) -> None:
    subprocess.run(["promtool", "check", "rules", "--lint-fatal", ALERTS], check=True)
    names = re.compile(r"lanternwire_\w+").findall
    served = {name for home in HOMES for name in names(scrape(demo, home))}
    assert set(names(ALERTS.read_text())) <= served


def test_the_manual_names_only_metrics_that_are_served(demo: dict[str, str]) -> None:
    served = {name for home in HOMES for name in re.findall(r"lanternwire_\w+", scrape(demo, home))}
    manual = "".join(page.read_text() for page in (ROOT / "docs").rglob("*.md"))
    named = set(re.findall(r"`(lanternwire_\w*[a-z])[`{]", manual))
    assert named and named <= served


def test_every_alert_fires_on_its_trouble_and_none_on_a_sound_server() -> None:
    cases = Path(__file__).with_name("alerts_test.yml")
    subprocess.run(["promtool", "test", "rules", cases], check=True)
