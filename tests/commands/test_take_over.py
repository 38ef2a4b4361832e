"""`desk take-over` gives up no waiting tip and no recovery key unless it is told to."""

import os
import shutil
import subprocess
from pathlib import Path

from support import PROGRAM
from terminal import at_desk


def test_a_desk_that_lacks_the_present_key_asks_for_the_offline_keys(own_demo, tmp_path):
    root = Path(own_demo["folder"]) / "root.key"

    def copy(*arguments: str | Path) -> subprocess.CompletedProcess[str]:
        desk = [PROGRAM, "desk", "--home", tmp_path / "copy", "--name", own_demo["desk_name"]]
        environment = {**os.environ, "LANTERNWIRE_PASSPHRASE": own_demo["desk_passphrase"]}
        return subprocess.run(
            [*desk, *arguments], env=environment, check=False, capture_output=True, text=True
        )

    at_desk(own_demo, "take-over", "--key", str(root))
    at_desk(own_demo, "backup", str(tmp_path / "backup"))
    at_desk(own_demo, "rotate", "--cut-off-backups")
    assert copy("restore", tmp_path / "backup").returncode == 0
    for arguments, advice in [((), "--without-keys"), (("--timeout", "0"), "nothing was done")]:
        refused = copy("take-over", *arguments)
        assert refused.returncode == 1
        assert advice in refused.stderr
    assert copy("take-over", "--without-keys").returncode == 0

    # It has the present reading key now, so only the recovery key is at stake.
    alone, recovery = shutil.copy(root, tmp_path), tmp_path / "recovery.key"
    assert "needs the newsroom's recovery key" in copy("take-over", "--key", alone).stderr
    assert not recovery.exists()
    shutil.copy(root, recovery)
    assert "not the last desk's recovery key" in copy("take-over", "--key", alone).stderr
    assert recovery.exists()
    replaced = copy("take-over", "--key", alone, "--recovery-key", tmp_path / "new.key")
    assert replaced.returncode == 0
    assert "a new recovery key was made" in replaced.stderr
