#!/usr/bin/env python3
"""Takes each safety rule out of a copy of the code, and checks that a test then fails.

It rebuilds much of the workspace once for each rule, so CI doesn't run it.
"""

import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent


@dataclass
class Guard:
    name: str
    edits: list[tuple[str, str, str]]
    """Each a file under crates/, some text in it, and what replaces that text."""
    test: str
    """Arguments for `cargo test`."""
    symptom: str
    """What the failing test must say."""


GUARDS = [
    Guard(
        "the sync before a receipt",
        [
            (
                "rules/signer/src/ledger.rs",
                "journal.append(disk, &record)?;\n        journal.sync(disk)?;",
                "journal.append(disk, &record)?;",
            )
        ],
        "-p lanternwire-sim --test crash-points a_relay",
        "before syncing it",
    ),
    Guard(
        "the mix key check",
        [
            (
                "rules/signer/src/keys.rs",
                ".filter(|secret| secret.public() == listed).cloned()",
                ".cloned().or(Some(MixSecret::from_bytes(listed.0)))",
            ),
            (
                "rules/protocol/src/packet/layer.rs",
                "assert_eq!(secret.public(), layer.mix_key,",
                "assert_eq!(layer.mix_key, layer.mix_key,",
            ),
        ],
        "-p lanternwire-sim --test lost-disks a_relay",
        "honest relays expelled",
    ),
    Guard(
        "the removal of duplicates",
        [("roles/inbox/src/sync.rs", "!marked(Mark::Shown)", "true")],
        "-p lanternwire-sim --test lost-disks a_desk",
        "shown twice",
    ),
    Guard(
        "the quorum of six",
        [
            (
                "rules/protocol/src/genesis.rs",
                "(self.seats.len() + self.liars()) / 2",
                "self.seats.len() / 2",
            )
        ],
        "-p lanternwire-directory --test authorities two_liars_that_back_both_sides",
        "two documents",
    ),
    Guard(
        "the recovery of votes",
        [
            (
                "roles/directory/src/agreement/recovery.rs",
                "Self { remembered, ",
                "Self { stage: Stage::Done, remembered, ",
            )
        ],
        "-p lanternwire-directory --test authorities an_authority_that_forgot_its_votes",
        "two documents",
    ),
]


def is_caught(guard: Guard, copy: Path) -> bool:
    for name, old, new in guard.edits:
        path = copy / "crates" / name
        text = path.read_text()
        if text.count(old) != 1:
            sys.exit(f"{name} has changed; update the edit for {guard.name}")
        path.write_text(text.replace(old, new))
    test = subprocess.run(
        ["cargo", "test", "--quiet", *guard.test.split()],
        cwd=copy,
        env={**os.environ, "CARGO_TARGET_DIR": str(ROOT / "target" / "without-guards")},
        capture_output=True,
        text=True,
        check=False,
    )
    subprocess.run(["git", "checkout", "--quiet", "."], cwd=copy, check=True)
    caught = test.returncode != 0 and guard.symptom in test.stdout
    if not caught:
        print(test.stdout[-2000:], test.stderr[-2000:], file=sys.stderr)
    print(f"without {guard.name}:", f"caught ({guard.symptom})" if caught else "MISSED", flush=True)
    return caught


def main() -> int:
    with tempfile.TemporaryDirectory() as copy:
        subprocess.run(["git", "clone", "--quiet", ROOT, copy], check=True)
        results = [is_caught(guard, Path(copy)) for guard in GUARDS]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
