"""The command line. Each command prints JSON, which keeps others' text inert on a terminal."""

import asyncio
import base64
import json
import sys
import unicodedata
from argparse import ArgumentParser, ArgumentTypeError, Namespace
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

from .codec import VERSION, Invalid, encode, require
from .documents import read_checkpoint, read_genesis
from .files import ThreadFile
from .network import Network
from .phone import Phone, Thread, find_mailbox
from .verdicts import Exhibit, verify_exhibit

# A terminal drops whatever passes this many bytes of one line.
KERNELS_LINE = 4095


async def newsrooms(network: Network, arguments: Namespace) -> object:
    await network.refresh()
    listed = network.newest.newsroom_at.items()
    return [one.name for mailbox, one in listed if not network.newest.is_closed(mailbox)]


def read_text() -> str:
    data = sys.stdin.buffer.read()
    is_cut = sys.stdin.isatty() and max(map(len, data.split(b"\n"))) >= KERNELS_LINE
    require(not is_cut, "the terminal may have cut a long line; send it from a file, with < FILE")
    is_document = data.startswith((b"%PDF-", b"{\\rtf", b"PK\3\4", b"\x89PNG", b"\xff\xd8\xff"))
    require(not is_document, "that is a document or a picture, and only plain text can be sent")
    with suppress(UnicodeDecodeError):
        text = data.decode("utf-8-sig")
        # UTF-16 with no byte order mark decodes, with a NUL beside each ASCII letter.
        if "\0" not in text:
            return text
    raise Invalid("the text is not UTF-8; save it again as that")


def named_file(name: str) -> Path:
    if name == "-":
        raise ArgumentTypeError("this must be a file, and not standard input or output")
    return Path(name)


async def send(network: Network, arguments: Namespace) -> object:
    text = read_text()
    unseen = ("Cc", "Cf", "Me", "Mn")
    shows = any(not c.isspace() and unicodedata.category(c) not in unseen for c in text)
    require(shows, "the text is blank; write something first")
    await network.refresh()
    mailbox = find_mailbox(network, arguments.to)
    require(not network.newest.is_closed(mailbox), "the newsroom has closed")
    receipt = None
    with ThreadFile(arguments.thread) as file:
        # The key and the tip's number must be safe before any packet leaves.
        with file.changing(Thread(mailbox)) as stored:
            require(stored.mailbox == mailbox, "that conversation is with another newsroom")
            if not any(stored.root):
                stored.root = network.newest.newsroom_at[mailbox].root
            thread, number = replace(stored), stored.tips
            stored.tips += 1
        phone = Phone(network, thread)
        try:
            try:
                receipt = await phone.send(text)
            finally:
                with file.changing() as stored:
                    stored.take(phone)
                    stored.nonce = max(stored.nonce, thread.nonce)
                    # A tip that was never sealed gives its number back, unless another has followed.
                    if stored.tips == number + 1:
                        stored.tips = thread.tips
            if arguments.receipt:
                arguments.receipt.write_bytes(VERSION + encode(receipt, Exhibit))
        except OSError as error:
            require(receipt is None, f"the tip is stored, so don't send it again, but: {error}")
            raise
    return {"state": "stored"}


async def read(network: Network, arguments: Namespace) -> object:
    """It prints the replies itself, since only then may a tip name them as seen."""
    with ThreadFile(arguments.thread) as file:
        thread = file.load()

        def claim(tag: bytes) -> bool:
            if tag in thread.spent:
                return False
            with file.changing() as stored:
                is_new = tag not in stored.spent
                thread.spent = stored.spent = stored.spent + [tag] * is_new
            return is_new

        phone = Phone(network, thread)
        try:
            await phone.fetch(arguments.wait, claim)
        finally:
            with file.changing() as stored:
                stored.take(phone)
        said = listing(stored, arguments.all)
        print(json.dumps(said), flush=True)
        if printed := stored.unprinted:
            with file.changing() as stored:
                stored.unprinted = [name for name in stored.unprinted if name not in printed]
    return said


def listing(stored: Thread, has_tips: bool) -> object:
    arranged = stored.arranged()
    if has_tips:
        return [each if isinstance(each, int) else each.text for each in arranged]
    if stored.replies and isinstance(last := arranged[-1], int):
        print(f"No reply answers your message {last} yet. See --all.", file=sys.stderr)
    return [reply.text for reply in stored.replies]


async def verify(network: Network, arguments: Namespace) -> object:
    try:
        outcome = verify_exhibit(arguments.file.read_bytes(), network.genesis)
    except Invalid as error:
        raise Invalid(f"{arguments.file} does not hold: {error}") from None
    batch, named = outcome.batch, [relay.hex() for relay in outcome.named]
    place = {"epoch": batch.epoch, "cascade": batch.cascade, "round": batch.round}
    return {"kind": outcome.kind, "offence": outcome.offence, "batch": place, "named": named}


def parser() -> ArgumentParser:
    top = ArgumentParser("lanternwire-client", description="A Lanternwire client.")
    top.add_argument("--genesis", type=Path, required=True, help="the coalition's genesis file")
    top.add_argument("--timeout", type=float, default=3600, help="seconds (default: 3600)")
    commands = top.add_subparsers(required=True)
    commands.add_parser("newsrooms", help="list the newsrooms").set_defaults(run=newsrooms)

    command = commands.add_parser("send", help="send standard input, and wait until it is stored")
    command.add_argument("thread", type=named_file, help="the conversation's file, made if new")
    command.add_argument("text", nargs="?", choices=["-"], help="standard input, as without it")
    command.add_argument("--to", required=True, help="the newsroom's name")
    command.add_argument("--receipt", type=named_file, help="where to write the entry's receipt")
    command.set_defaults(run=send)

    command = commands.add_parser("read", help="fetch replies, and print them all")
    command.add_argument("thread", type=Path, help="the conversation's file")
    command.add_argument("--wait", action="store_true", help="go on until there is a new one")
    command.add_argument(
        "--all", action="store_true", help="put your messages among them, by number"
    )
    command.set_defaults(run=read)

    command = commands.add_parser("verify", help="check a receipt, verdict or proof offline")
    command.add_argument("file", type=Path)
    command.set_defaults(run=verify)
    return top


def open_network(file: Path) -> Network:
    data = file.read_bytes()
    with suppress(ValueError):
        data = base64.b64decode(b"".join(data.split()), validate=True)
    try:
        network = Network(read_genesis(data))
        if checkpoint := read_checkpoint(data):
            checkpoint.verified(network.genesis)
            network.held = [checkpoint]
        return network
    except Invalid as error:
        raise Invalid(f"{file} is not a valid genesis: {error}") from None


def main() -> None:
    # A dash after an option is left over, since argparse fills both positions at the first.
    arguments, rest = parser().parse_known_args()
    if rest and (rest != ["-"] or arguments.run is not send):
        parser().error(f"unrecognized arguments: {' '.join(rest)}")
    try:
        work = arguments.run(open_network(arguments.genesis), arguments)
        said = asyncio.run(asyncio.wait_for(work, arguments.timeout))
        if arguments.run is not read:
            print(json.dumps(said))
    except TimeoutError:
        sys.exit(f"error: not done after {arguments.timeout:g} s; is the network running?")
    except (Invalid, OSError) as error:
        sys.exit(f"error: {error}")
