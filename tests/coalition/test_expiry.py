"""A phone by whose date the charter has expired."""

from pathlib import Path

from support import until
from terminal import Demo, Phone, found

[LIBRARY] = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
SETTINGS = ["FAKETIME=+3y", "FAKETIME_DONT_FAKE_MONOTONIC=1", "FAKETIME_DISABLE_SHM=1"]
YEARS_ON = ["env", f"LD_PRELOAD={LIBRARY}", *SETTINGS]


def test_it_says_to_check_the_date_and_keeps_the_tip(demo: Demo, tmp_path: Path) -> None:
    phone = Phone(demo, tmp_path / "phone")
    send = ["send", "--timeout", "8", "--to", demo["newsroom"], "Lighthouse"]
    refused = phone.run(*send, under=YEARS_ON)
    assert refused.returncode == 1 and "Check the date" in refused.stderr
    assert not found(demo, "Lighthouse")

    phone.json("read")
    until(lambda: found(demo, "Lighthouse"))
