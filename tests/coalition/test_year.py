"""A year in a coalition's life (docs/guides/coalition.md), on real processes, as tips flow."""

import asyncio
import json
import threading
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

import pytest
from lanternwire_client.cli import open_network

from audit import claims, formats
from founders import GENESIS, Coalition
from support import until

FOUNDERS = [f"seat{number}" for number in range(9)]
PARAMS = {"round_ms": 1000, "epoch_rounds": 12, "lead_rounds": 4, "slot_rounds": 2, "lanes": 3}


@pytest.fixture
def it(tmp_path: Path) -> Iterator[Coalition]:
    with closing(Coalition(tmp_path, FOUNDERS)) as coalition:
        yield coalition


def found(it: Coalition) -> None:
    it.found("Year", PARAMS)
    for name in ("Gazette", "Post"):
        it.admit(name, sponsors=3)
        for number in (1, 2, 3):
            it.start(f"{name}/mailbox-{number}")
    for number in range(7):
        it.run(it.invite(f"relay{number}"))
        it.start(f"relay{number}")
    it.await_shown("Cascades: 1")
    for name in ("Gazette", "Post"):
        desk = f"desk --home {name}-desk --name editor"
        it.run(f"{desk} init {GENESIS} --key {name}/root.key --work-bits 0")
        it.run(f"{desk} status")


def lose_members(it: Coalition) -> None:
    redeem = it.invite("leaked")
    it.step("withdraw leaked.ticket --out leaked.end")
    it.step("retire --home relay0 --out relay0.end")
    it.step(f"close Gazette --root Gazette/root.key {GENESIS} --out gazette.end")
    for file in ("leaked.end", "gazette.end"):
        it.step(f"submit {GENESIS} {file}")
    it.submit("relay0.end")
    it.stop("relay0")
    assert "has been withdrawn" in it.run(redeem, refused=True)


def change_seats(it: Coalition) -> None:
    it.seats.remove("seat0")
    options = f"--remove-seat seat0 {it.newcomer('heir')}"
    it.submit(
        it.propose("heir.charter", options, 'REMOVES the seat "seat0"', 'ADDS the seat "heir"')
    )
    it.stop("seat0")
    it.step("rekey --keys keys-seat0 --out usurper")
    usurp = f"coalition submit {GENESIS} usurper/seat.petition"
    assert "holds no seat" in it.run(usurp, refused=True)

    it.step(
        f"gateways https://127.0.0.1:{it.port()}/tips --home seat8/authority --out seat8.gateways"
    )
    it.submit("seat8.gateways")
    it.submit(it.propose("tenth.charter", it.newcomer("tenth"), "from 6 of 9 to 7 of 10"))
    it.step("rekey --keys keys-tenth --out moved")
    it.step(f"amend {GENESIS} --out stale.charter --renew-seed-key")
    endorse = "coalition endorse --keys keys-tenth stale.charter"
    assert "you have replaced since" in it.run(endorse, refused=True)
    it.submit("moved/seat.petition")
    it.stop("tenth")
    it.start("moved/authority")
    it.start("moved/witness")
    # The inviting server knows that ten seats take four sponsors.
    assert "3 more" in it.step("invite --home seat1/authority --operator late --out late.ticket")


def change_parameters(it: Coalition) -> None:
    for setting, cause in [
        ("round_ms=500", "can't change"),
        ("lanes=0", "between 1 and"),
        ("lane=1", "lanes"),
    ]:
        amend = f"coalition amend {GENESIS} --out bad --set {setting}"
        assert cause in it.run(amend, refused=True)
    options = "--set lanes=1 --set slot_rounds=1 --set stored_share=0.5"
    it.submit(it.propose("lanes.charter", options, "lanes from 3 to 1", "stored_share from"))


def restart(it: Coalition) -> None:
    for home in reversed(list(it.servers)):
        it.stop(home)
        it.start(home)
        it.await_shown("Charter 3")
    it.submit(it.propose("renewal.charter", "--days 400", "It lasts until"))


def test_a_coalition_changes_all_that_it_can_and_loses_no_tip(it: Coalition) -> None:
    def write_tips() -> None:
        while not is_over.wait(2):
            it.phone("busy", f"reply 1 {(text := f'tip-{len(it.stored)}')}")
            it.stored.append(text)

    found(it)
    for name in ("sleeper", "busy", "unused"):
        it.new_phone(name)
    it.tip("sleeper", "before-my-sleep")
    until(it.threads, 180)
    it.desk(f"reply {it.threads()[0]} while-you-slept")
    it.stored.append("while-you-slept")
    it.tip("busy", "first")

    is_over = threading.Event()
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write_tips)
        try:
            for season in (lose_members, change_seats, change_parameters, restart):
                season(it)
                await_tip(it)
        finally:
            is_over.set()
            writer.result()

    # Seven are a quorum of ten, so both newcomers must vote, and give their shares of the seed.
    for name in FOUNDERS[1:4]:
        it.stop(name)
    epoch = json.loads(it.run(f"audit {GENESIS} --json"))["epoch"]
    until((it.folder / f"heir/witness/data/document-{epoch + 2:010}").exists, 180)

    it.step(f"export {GENESIS} --out shipped.bin")
    it.new_phone("new", "--genesis shipped.bin")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: it.tip(name, f"from-{name}"), ["sleeper", "unused", "new"]))
    until(lambda: "while-you-slept" in it.phone("sleeper", "read"), 300)
    until(lambda: it.tips().keys() >= set(it.stored), 180)
    assert it.tips() == Counter(it.stored)
    check_from_outside(it)


def await_tip(it: Coalition) -> None:
    before = len(it.stored)
    until(lambda: len(it.stored) > before, 180)


def check_from_outside(it: Coalition) -> None:
    audited = json.loads(it.run(f"audit {GENESIS} --json --save archive"))
    assert (len(audited["charters"]), audited["expulsions"]) == (4, [])

    network = claims.Network((it.folder / "genesis.bin").read_bytes())
    for file in sorted((it.folder / "archive").glob("document-*")):
        directory = network.check(formats.CERTIFIED(formats.Reader(file.read_bytes()[8:])))
    assert len(directory.seats) == 10
    assert [site.path for one in directory.gateways if one for site in one.sites] == [b"/tips"]

    for genesis in ("genesis.bin", "shipped.bin"):
        client = open_network(it.folder / genesis)
        asyncio.run(client.refresh())
        assert client.newest.epoch >= audited["epoch"] - 1
        assert (len(client.newest.seats), client.params.lanes, client.newest.version) == (10, 1, 3)
        paths = {one.body.name: client.newest.sites_of(one)[0].path for one in client.newest.seats}
        assert (paths["seat8"], paths["seat7"]) == ("/tips", "")
