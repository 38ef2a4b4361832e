"""The wheel, and the samples. `.ci/phones` builds the other packages."""

import os
import re
import subprocess
import sys
from pathlib import Path

from lanternwire import Source, new_passphrase

from support import ROOT, until
from terminal import found

SAMPLES = ROOT / "bindings/samples"


def test_the_installed_wheels_sample_sends_a_tip_with_no_passphrase(demo, tmp_path):
    building = {**os.environ, "CARGO_TARGET_DIR": "target/app", "PROFILE": "dev"}
    subprocess.run([ROOT / "bindings/build-wheel", tmp_path], env=building, check=True)
    subprocess.run([sys.executable, "-m", "venv", tmp_path / "fresh"], check=True)
    python, [wheel] = tmp_path / "fresh/bin/python", tmp_path.glob("*.whl")
    subprocess.run([python, "-m", "pip", "install", "--quiet", "--no-index", wheel], check=True)

    folder = str(tmp_path / "phone")
    source = Source.open(folder, Path(demo["genesis"]).read_bytes())
    until(lambda: source.newsrooms()[0].open)
    source.suspend()
    source.create(new_passphrase())
    source.send(source.newsrooms()[0].id, "Sent by a wheelwright")
    source = None

    def run():
        sample = [python, "-I", SAMPLES / "background.py", demo["genesis"], folder, "4"]
        subprocess.run(sample, check=True)
        return found(demo, "wheelwright")

    until(run)


def test_the_swift_samples_make_only_calls_that_exist():
    """With their first arguments' labels. This is for machines that can't run `.ci/phones swift`."""
    bindings = (ROOT / "target/bindings/swift/Lanternwire.swift").read_text()
    samples = "".join(sample.read_text() for sample in SAMPLES.glob("*.swift"))
    calls = set(re.findall(r"\b[sS]ource\.(\w+\((?:\w+:|\))?)", samples))
    assert len(calls) >= 14
    assert [call for call in calls if f"func {call}" not in bindings] == []
