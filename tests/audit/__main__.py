"""Audits one run. Exits 1 if a promise broke."""

import argparse
import sys
from pathlib import Path

from .lab import observe
from .promises import Audit
from .users import Users

parser = argparse.ArgumentParser(prog="python3 -m audit", description=__doc__)
kinds = parser.add_subparsers(dest="kind", required=True)
lab = kinds.add_parser("lab", help="join a scenario of the lab's")
lab.add_argument("program", help="lanternwire-lab")
lab.add_argument("scenario", type=Path)
lab.add_argument("--per-batch", type=int, default=2, help="the audit's packets in each batch")
users = kinds.add_parser("users", help="use the shipped program while its processes fail")
users.add_argument("program", help="lanternwire")
users.add_argument("--seconds", type=float, default=90)
users.add_argument("--seed", type=int, default=1, help="draws the faults")
for kind in (lab, users):
    kind.add_argument("--out", type=Path, required=True, help="a new folder for the run's files")
given = parser.parse_args()

if given.kind == "lab":
    run = observe(given.program, given.scenario, given.out, given.per_batch)
else:
    run = Users(given.program, given.out.absolute(), given.seconds, given.seed).observe()
audit = Audit(run)
print(run.summary, "The audit's own record:", sep="\n")
for what, count in sorted(audit.counts.items()):
    print(f"{count:>9,} {what}")
for promise, cases in audit.broken.items():
    print(
        f"BROKEN {promise}, {len(cases)} times:", *(f"{one:.100}" for one in cases[:8]), sep="\n  "
    )
sys.exit(1 if audit.broken else 0)
