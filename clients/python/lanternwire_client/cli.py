"""The command line. Each command prints JSON, which keeps others' text inert on a terminal."""

import argparse
import json
import sys
from pathlib import Path

from .codec import Invalid
from .documents import Genesis, read_genesis
from .verdicts import verify_exhibit


def verify(genesis: Genesis, arguments: argparse.Namespace) -> object:
    outcome = verify_exhibit(arguments.file.read_bytes(), genesis)
    batch, named = outcome.batch, [relay.hex() for relay in outcome.named]
    place = {"epoch": batch.epoch, "cascade": batch.cascade, "round": batch.round}
    return {"kind": outcome.kind, "offence": outcome.offence, "batch": place, "named": named}


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser("lanternwire-client", description="A Lanternwire client.")
    top.add_argument("--genesis", type=Path, required=True, help="the coalition's genesis file")
    commands = top.add_subparsers(required=True)
    command = commands.add_parser("verify", help="check a receipt, verdict or proof offline")
    command.add_argument("file", type=Path)
    command.set_defaults(run=verify)
    return top


def main() -> None:
    arguments = parser().parse_args()
    try:
        result = arguments.run(read_genesis(arguments.genesis.read_bytes()), arguments)
    except (Invalid, OSError) as error:
        sys.exit(f"error: {error}")
    print(json.dumps(result))
