#!/usr/bin/env python3
"""Takes each safety rule out of a copy of the code, and checks that a test then fails.

Arguments choose the rules whose names contain them. Those of "a phone's" take minutes each, and run
only if chosen. `--find` only looks for each rule's text.
"""

import argparse
import os
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
TARGET = ROOT / "target/without-guards"
COPY = TARGET / "copy"


@dataclass
class Guard:
    name: str
    edits: list[tuple[str, str, str]]
    """Each a file under crates/, some text in it, and what replaces that text."""
    test: str
    """Arguments for `cargo test`. With `--workspace`, all rules share one build of the libraries."""
    symptom: str
    """What the failing test, or the compiler, must say."""


LIVES = "-p lanternwire-source --lib lives::"

GUARDS = [
    Guard(
        "the sync before a receipt",
        [
            (
                "rules/signer/src/ledger.rs",
                "journal.sync(disk)",
                "Ok(())",
            )
        ],
        "--workspace --test sim crash_points::a_relay",
        "before syncing it",
    ),
    Guard(
        "the heeding of a receipt's failed sync",
        [("rules/signer/src/ledger.rs", "journal.sync(disk)", "journal.sync(disk).or(Ok(()))")],
        "-p lanternwire-signer --lib a_failed_sync",
        "Err(Unsigned::Disk(_))",
    ),
    Guard(
        "the journal's repair after a failed call",
        [
            (
                "base/store/src/journal.rs",
                "if std::mem::replace(&mut self.in_doubt, true) {",
                "if std::mem::replace(&mut self.in_doubt, true) && false {",
            )
        ],
        "--workspace --test store what_was_synced",
        "minimal failing input",
    ),
    Guard(
        "the rewriting of a journal's unsynced tail",
        [("base/store/src/segment.rs", "in tail.clone().step_by", "in (0..0).step_by")],
        "--workspace --test store what_was_synced",
        "minimal failing input",
    ),
    Guard(
        "a hold that outlasts every notice",
        [("rules/protocol/src/schedule.rs", "HOLD_ROUNDS: u64 = 16;", "HOLD_ROUNDS: u64 = 10;")],
        "--workspace --test sim --no-run",
        "every relay speaks before a witness reports it",
    ),
    Guard(
        "the mix key check",
        [
            (
                "rules/signer/src/keys.rs",
                ".find(|secret| secret.public() == listed).cloned()",
                ".find(|key| key.public() == listed).cloned().or(Some(MixSecret::from_bytes(listed.0)))",
            ),
            (
                "rules/protocol/src/packet/layer.rs",
                "assert_eq!(secret.public(), layer.mix_key,",
                "assert_eq!(layer.mix_key, layer.mix_key,",
            ),
        ],
        "--workspace --test sim lost_disks::a_relay",
        "honest relays expelled",
    ),
    Guard(
        "the removal of duplicates",
        [("roles/inbox/src/tips.rs", "!was_shown && !may_be", "!may_be")],
        "--workspace --test sim lost_disks::a_desk",
        "shown twice",
    ),
    Guard(
        "the quorum of six",
        [("rules/protocol/src/thresholds.rs", "(seats + liars) / 2", "seats / 2")],
        "--workspace --test authorities two_liars_that_back_both_sides",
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
        "--workspace --test authorities an_authority_that_forgot_its_votes",
        "two documents",
    ),
    Guard(
        "a phone's refresh on waking",
        [("roles/client/src/view.rs", "self.note_waking(now);", "")],
        LIVES,
        "short runs carry too few pieces",
    ),
    Guard(
        "a phone's refusal of old cards and dates",
        [
            (
                "roles/client/src/view.rs",
                "round - self.network.genesis().params.keep_rounds",
                "Round(0)",
            ),
            ("roles/client/src/mail/mod.rs", "era.plus(Tip::LIFE / 2)", "era.plus(Tip::LIFE << 9)"),
        ],
        LIVES,
        "it never arrived",
    ),
    Guard(
        "a phone's seven eras for a tip",
        [("roles/client/src/mail/tips.rs", "plus(Era::LIFE).start", "plus(1).start")],
        LIVES,
        "given up early",
    ),
    Guard(
        "a phone's note of a withdrawn tip",
        [
            (
                "roles/client/src/outbox/mod.rs",
                "if self.drop_where(is_it) {",
                "if self.queue.extract_if(.., |one| is_it(one)).count() > 0 {",
            )
        ],
        LIVES,
        "it never arrived",
    ),
    Guard(
        "a phone's spare vault",
        [("apps/source/src/vault.rs", "StorageFull | QuotaExceeded", "QuotaExceeded")],
        LIVES,
        "only full takes every change",
    ),
    Guard(
        "a phone's look for a tip that may have left",
        [("roles/client/src/mail/tips.rs", "self.is_opened || self.is_busy()", "false")],
        LIVES,
        "a look has missed the reply",
    ),
    Guard(
        "a phone's new key for each state of its outbox",
        [("roles/client/src/outbox/state.rs", "shuts_the_old && !self.may_be_old", "false")],
        LIVES,
        "its outbox proves a tip",
    ),
]


def lost_texts(guard: Guard) -> list[str]:
    """A line for each edit that no longer fits the code."""
    lines = []
    for name, old, _ in guard.edits:
        path = ROOT / "crates" / name
        count = path.read_text().count(old) if path.exists() else 0
        if count != 1:
            lines.append(
                f"Can't take out {guard.name}: crates/{name} holds {old!r} {count} times, not "
                "once. If the rule has moved, update its edit in tests/without_guards.py."
            )
    return lines


def copy_without(guard: Guard) -> None:
    """Writes only the files that differ, so that cargo rebuilds no more than it must."""
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(listing, cwd=ROOT, text=True).split("\0")
    files = {COPY / name: (ROOT / name).read_bytes() for name in names if (ROOT / name).is_file()}
    for name, old, new in guard.edits:
        path = COPY / "crates" / name
        files[path] = files[path].replace(old.encode(), new.encode())
    for path in sorted(COPY.rglob("*"), reverse=True):
        if path.is_file() and path not in files:
            path.unlink()
        elif path.is_dir() and not any(path.iterdir()):
            path.rmdir()
    for path, content in files.items():
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def is_caught(guard: Guard) -> bool:
    copy_without(guard)
    test = subprocess.run(
        ["cargo", "test", "--locked", "--quiet", *guard.test.split()],
        cwd=COPY,
        env={**os.environ, "CARGO_TARGET_DIR": str(TARGET)},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        check=False,
    )
    caught = test.returncode != 0 and guard.symptom in test.stdout
    if not caught:
        print(test.stdout[-4000:], file=sys.stderr)
    print(f"without {guard.name}:", f"caught ({guard.symptom})" if caught else "MISSED", flush=True)
    return caught


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="*")
    parser.add_argument("--find", action="store_true")
    args = parser.parse_args()
    guards = [one for one in GUARDS if any(word in one.name for word in args.words or [""])]
    if not guards:
        parser.error("no rule's name contains those words")
    if lost := [line for guard in guards for line in lost_texts(guard)]:
        sys.exit("\n".join(lost))
    guards = [one for one in guards if args.words or one.test != LIVES]
    missed = [] if args.find else [guard for guard in guards if not is_caught(guard)]
    return 1 if missed else 0


if __name__ == "__main__":
    sys.exit(main())
